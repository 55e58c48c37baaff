package takt.runtime.scan;

import java.util.Arrays;
import takt.runtime.Splitting;
import takt.runtime.Step;
import takt.runtime.codec.Words;

/**
 * Guesses, from a sample of what one sender sends in a batch, which keys are too much for their
 * owners. No result depends on the guess.
 *
 * <p>Each record has a <em>lot</em>, which is a hash of its origin and key. The sample has the
 * records whose lots begin with the fewest zeros that leave it small enough. So it does not depend
 * on their order, and two lanes that send the same records guess alike.
 */
final class HotKeys {
  private static final int MOST_SAMPLED = 4096;

  /** A hot key has this many times a lane's even share of the records, or else most of them. */
  private static final double EVEN_SHARES = 2.5;

  private static final double MOST = 0.6;

  /** If its owner gains by a split, this part of what is too much for a lane is enough. */
  private static final double GAINFUL_PART = 0.2;

  /** A sum costs its owner about what a record does, so it must stand for more than one. */
  private static final double RECORDS_A_SUM = 2;

  /** A replay runs flat out, so a key's owner gets its records about this many times as fast. */
  private static final int PACE_OF_A_REPLAY = 8;

  // The sample.
  private final long[] lots = new long[MOST_SAMPLED + 1];
  private final long[] keys = new long[MOST_SAMPLED + 1];
  private int sampled;

  /** The leading bits that are zero in the sample's lots. */
  private long zeros;

  private long[] hashes = {};
  private int[] counts = {};

  /** The hashes of the hot keys. */
  final Words found = new Words();

  /** Has the bit that the low six bits of each found hash name. */
  private long filter;

  /** The lot of the record that starts here. It is odd, so that enough zeros leave none. */
  static long lotOf(long keyHash, long[] words, int start) {
    return (keyHash + words[start] + words[start + 1] + Long.rotateLeft(words[start + 2], 32))
            * 0x9E3779B97F4A7C15L
        | 1;
  }

  void nextBatch() {
    sampled = 0;
    zeros = 0;
  }

  boolean wants(long lot) {
    return (lot & zeros) == 0;
  }

  /** Takes a record that it {@link #wants}. */
  void add(long lot, long keyHash) {
    lots[sampled] = lot;
    keys[sampled++] = keyHash;
    while (sampled > MOST_SAMPLED) {
      halve();
    }
  }

  private void halve() {
    zeros = zeros >> 1 | Long.MIN_VALUE;
    int kept = 0;
    for (int i = 0; i < sampled; i++) {
      lots[kept] = lots[i];
      keys[kept] = keys[i];
      kept += wants(lots[i]) ? 1 : 0;
    }
    sampled = kept;
  }

  /**
   * Looks at the batch's sample, and returns whether any key is hot. Such a key's owner sets the
   * pace of all, long before it is too much for warm code on a quick core. Once one key is hot, the
   * second round is paid for, and so all keys are split whose owners gain by it.
   *
   * @param part the part of all senders' records that this one is likely to have
   */
  boolean find(Splitting splitting, Ranges ranges, double part, Step step) {
    forget();
    if (sampled < 2) {
      return false;
    } else if (splitting.hotRecordsPerMs() == Splitting.EAGER) {
      return collect(2, 2);
    }
    // All of these are parts of the sender's records.
    double sent = Math.scalb((double) sampled, Long.bitCount(zeros));
    int pace = step.purpose() == Step.Purpose.REPLAY ? PACE_OF_A_REPLAY : 1;
    double tooMuch = part * splitting.hotRecordsPerMs() * step.intervalMs() / sent;
    double uneven = Math.min(MOST, EVEN_SHARES / splitting.helpers().length);
    int sums = ranges.count(splitting.partitions().size());
    double gainful = Math.max(uneven, RECORDS_A_SUM * sums / sent);
    double share =
        Math.min(Math.max(uneven, tooMuch / pace), Math.max(gainful, GAINFUL_PART * tooMuch));
    // Any one of hundreds of senders can start a split, so chance must seldom be enough.
    double hits = share * sampled + 2 * Math.sqrt(share * sampled * Math.max(0, 1 - share)) + 2;
    return hits < sampled + 1 && collect((int) hits, (int) Math.min(hits, gainful * sampled + 2));
  }

  /** Finds the keys that were sampled {@code enough} times, if any was {@code needed} times. */
  private boolean collect(int needed, int enough) {
    int mask = 4 * Integer.highestOneBit(sampled - 1) - 1;
    if (counts.length <= mask) {
      hashes = new long[mask + 1];
      counts = new int[mask + 1];
    }
    Arrays.fill(counts, 0, mask + 1, 0);
    int most = 0;
    for (int i = 0; i < sampled; i++) {
      long hash = keys[i];
      int slot = (int) hash & mask;
      while (counts[slot] != 0 && hashes[slot] != hash) {
        slot = (slot + 1) & mask;
      }
      hashes[slot] = hash;
      most = Math.max(most, ++counts[slot]);
      if (counts[slot] == enough) {
        name(hash);
      }
    }
    if (most < needed) {
      forget();
    }
    return most >= needed;
  }

  void forget() {
    found.clear();
    filter = 0;
  }

  /** Takes a key for hot. */
  void name(long keyHash) {
    found.add(keyHash);
    filter |= 1L << keyHash;
  }

  boolean has(long keyHash) {
    if ((filter >>> keyHash & 1) != 0) {
      for (int i = 0; i < found.size; i++) {
        if (found.array[i] == keyHash) {
          return true;
        }
      }
    }
    return false;
  }
}
