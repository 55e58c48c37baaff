package takt.runtime.scan;

import java.util.Arrays;
import takt.runtime.Splitting;
import takt.runtime.Step;
import takt.runtime.codec.Words;

/**
 * Guesses, from a sample of what one sender sends, which keys are too much for their owners. No
 * result depends on the guess.
 */
final class HotKeys {
  private static final int SAMPLE = 512;
  private static final int SLOTS = 2 * SAMPLE;

  /** A hot key has this many times a lane's even share of the records, or else most of them. */
  private static final double EVEN_SHARES = 2.5;

  private static final double MOST = 0.6;

  /** A replay runs flat out, so a key's owner gets its records about this many times as fast. */
  private static final int PACE_OF_A_REPLAY = 8;

  private final long[] hashes = new long[SLOTS];
  private final int[] counts = new int[SLOTS];
  private final Words found = new Words();

  /** Has the bit that the low six bits of each found hash name. */
  private long filter;

  private long sentBefore;
  private long sent;

  void nextBatch() {
    sentBefore = sent;
    sent = 0;
  }

  /**
   * Looks at some records' key hashes, and returns whether any is hot.
   *
   * @param part the part of all senders' records that this one is likely to have
   */
  boolean find(long[] keyHashes, int count, Splitting splitting, double part, Step step) {
    sent += count;
    found.clear();
    filter = 0;
    int sample = Math.min(count, SAMPLE);
    int pace = step.purpose() == Step.Purpose.REPLAY ? PACE_OF_A_REPLAY : 1;
    double hotRecords = part * splitting.hotRecordsPerMs() * step.intervalMs() / pace;
    double share =
        Math.max(
            Math.min(MOST, EVEN_SHARES / splitting.helpers().length),
            hotRecords / Math.max(sent, sentBefore));
    // Any one of hundreds of senders can start a split, so chance must seldom be enough.
    double hits = share * sample + 2 * Math.sqrt(share * sample * Math.max(0, 1 - share)) + 2;
    int needed = splitting.hotRecordsPerMs() == Splitting.EAGER ? 2 : (int) hits;
    if (needed <= sample) {
      count(keyHashes, count / sample, sample, needed);
    }
    return found.size > 0;
  }

  private void count(long[] keyHashes, int step, int sample, int needed) {
    Arrays.fill(counts, 0);
    for (int i = 0; i < sample; i++) {
      // An uneven step, so that keys which take turns are all seen.
      long hash =
          keyHashes[i * step + (int) ((Integer.toUnsignedLong(i * 0x9E3779B9) * step) >>> 32)];
      int slot = (int) hash & (SLOTS - 1);
      while (counts[slot] != 0 && hashes[slot] != hash) {
        slot = (slot + 1) & (SLOTS - 1);
      }
      hashes[slot] = hash;
      if (++counts[slot] == needed) {
        found.add(hash);
        filter |= 1L << hash;
      }
    }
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
