package takt.kafka.sink;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Makes an lz4 block of records that differ in a few digits, as most of a job's rows do. Lz4
 * searches for every match, which is a third of a sink's work. This compares each record only with
 * the last one of its length, byte for byte. Any records give a sound block, and unlike ones a
 * large one. See journal/decisions/kafka-at-4-million.md. For one thread.
 */
final class AlikeRecords {
  /** It reads and writes whole words, up to so far beyond the end of its input and output. */
  static final int SLACK_BYTES = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;
  private static final int LEAST_MATCH = 4;

  /** A token's half has this if the length goes on in further bytes. */
  private static final int LONG_LENGTH = 15;

  /** The format lets no match begin so near a block's end, and ends it with so many literals. */
  private static final int LAST_MATCH_BYTES = 12;

  private static final int LAST_LITERALS = 5;
  private static final int KINDS = 1 << 10;

  /** Where the last record began that had such a length, and such a length after it. */
  private final int[] byTwoLengths = new int[KINDS];

  private final int[] byLength = new int[KINDS];

  /**
   * Returns the block's size.
   *
   * @param sizeBytes 64 KiB at most, which is as far as a match can reach
   * @param starts where records begin, in rising order. Each is best taken from its offset's delta
   *     on, which always differs, so that its end and the next one's start make one match.
   */
  int compress(byte[] raw, int sizeBytes, int[] starts, int count, byte[] out) {
    Arrays.fill(byTwoLengths, -1);
    Arrays.fill(byLength, -1);
    int written = 0;
    int literals = 0;
    for (int record = 0; record < count; record++) {
      int start = starts[record];
      int end = record + 1 < count ? starts[record + 1] : sizeBytes;
      int distance = start - modelFor(start, end, record + 2 < count ? starts[record + 2] : end);
      int stop = distance > start ? 0 : Math.min(end, sizeBytes - LAST_MATCH_BYTES - LEAST_MATCH);
      for (int at = Math.max(start, literals); at < stop; ) {
        long runs = runsIn(difference(raw, at, distance));
        if (runs == 0) {
          at += Long.BYTES - LEAST_MATCH + 1;
        } else {
          int from = at + (Long.numberOfTrailingZeros(runs) >>> 3);
          at = endOfMatch(raw, from + LEAST_MATCH, distance, sizeBytes - LAST_LITERALS);
          int length = at - from - LEAST_MATCH;
          written = putLiterals(raw, literals, from, Math.min(length, LONG_LENGTH), out, written);
          out[written] = (byte) distance;
          out[written + 1] = (byte) (distance >>> Byte.SIZE);
          written = putRestOfLength(length, out, written + 2);
          literals = at;
        }
      }
    }
    return putLiterals(raw, literals, sizeBytes, 0, out, written);
  }

  /** Where an earlier record begins that is likely to have its fields in the same places, or -1. */
  private int modelFor(int start, int end, int nextEnd) {
    int kind = (end - start) % KINDS;
    int pair = (31 * kind + nextEnd - end) % KINDS;
    int model = byTwoLengths[pair] >= 0 ? byTwoLengths[pair] : byLength[kind];
    byTwoLengths[pair] = start;
    byLength[kind] = start;
    return model;
  }

  private static long difference(byte[] raw, int at, int distance) {
    return (long) WORDS.get(raw, at) ^ (long) WORDS.get(raw, at - distance);
  }

  /** Has the top bit of each byte from which on four are zero. */
  private static long runsIn(long word) {
    long zeros = ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
    long pairs = zeros & (zeros >>> Byte.SIZE);
    return pairs & (pairs >>> (2 * Byte.SIZE));
  }

  private static int endOfMatch(byte[] raw, int from, int distance, int limit) {
    int at = from;
    long word = difference(raw, at, distance);
    while (word == 0 && at < limit) {
      at += Long.BYTES;
      word = difference(raw, at, distance);
    }
    return Math.min(limit, at + (Long.numberOfTrailingZeros(word) >>> 3));
  }

  /** Begins a sequence. Returns the position after what it has put, as the next method does. */
  private static int putLiterals(byte[] raw, int from, int to, int match, byte[] out, int start) {
    int length = to - from;
    out[start] = (byte) (Math.min(length, LONG_LENGTH) << 4 | match);
    if (length <= Long.BYTES) {
      WORDS.set(out, start + 1, (long) WORDS.get(raw, from));
      return start + 1 + length;
    }
    int at = putRestOfLength(length, out, start + 1);
    System.arraycopy(raw, from, out, at, length);
    return at + length;
  }

  private static int putRestOfLength(int length, byte[] out, int start) {
    int at = start;
    int rest = length - LONG_LENGTH;
    for (; rest >= 0xFF; rest -= 0xFF) {
      out[at++] = (byte) 0xFF;
    }
    out[at] = (byte) rest;
    return rest < 0 ? at : at + 1;
  }
}
