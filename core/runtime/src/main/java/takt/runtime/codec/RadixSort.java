package takt.runtime.codec;

import java.util.Arrays;

/** Sorts words that are not negative. It takes no branch on them, and so mispredicts none. */
public final class RadixSort {
  private static final int DIGIT_BITS = 9;
  private static final int DIGITS = 1 << DIGIT_BITS;
  private static final int FEW = 128;

  private RadixSort() {}

  /**
   * @param sortedBits how many low bits need no sorting, since they rise already or do not matter
   */
  public static void sort(long[] words, int count, int sortedBits) {
    if (count < FEW) {
      Arrays.sort(words, 0, count);
      return;
    }
    long varying = 0;
    for (int i = 0; i < count; i++) {
      varying |= words[i] ^ words[0];
    }
    varying &= -1L << sortedBits;
    long[] from = words;
    long[] to = new long[varying == 0 ? 0 : count];
    while (varying != 0) {
      int shift = Long.numberOfTrailingZeros(varying);
      varying &= ~((DIGITS - 1L) << shift);
      deal(from, to, count, shift);
      long[] emptied = from;
      from = to;
      to = emptied;
    }
    System.arraycopy(from, 0, words, 0, count);
  }

  private static void deal(long[] from, long[] to, int count, int shift) {
    int[] next = new int[DIGITS];
    for (int i = 0; i < count; i++) {
      next[(int) (from[i] >>> shift) & (DIGITS - 1)]++;
    }
    for (int digit = 0, start = 0; digit < DIGITS; digit++) {
      int size = next[digit];
      next[digit] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      to[next[(int) (from[i] >>> shift) & (DIGITS - 1)]++] = from[i];
    }
  }
}
