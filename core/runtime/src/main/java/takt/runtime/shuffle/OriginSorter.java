package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.codec.Words;

/**
 * Orders records by (partition, offset, path, edge).
 *
 * <p>A batch holds a narrow range of each partition's offsets. So the partition and the distance
 * from its least offset make a key of some twenty bits, which a radix sort orders in two passes.
 * Only records with equal keys are compared.
 */
final class OriginSorter {
  private static final int MIN_FOR_RADIX = 48;
  private static final int MAX_DIGIT_BITS = 11;

  private final Words keys = new Words();
  private final Words spare = new Words();
  private final int[] buckets = new int[1 << MAX_DIGIT_BITS];
  private long sorts;

  // For each partition. The first counts only if the second has the number of this sort.
  private long[] leastOffsets = {};
  private long[] seenInSort = {};

  void sort(Arrivals records) {
    int count = records.count;
    if (records.rising) {
      return;
    }
    keys.clearAndTrim();
    spare.clearAndTrim();
    keys.extend(count);
    spare.extend(count);
    if (count < MIN_FOR_RADIX || !(radixSort(records, count) || sortAfterLeast(records))) {
      mergeSort(records.words(), records.starts, 0, count);
    }
  }

  /**
   * The notices of split keys have the least origin of all, which is too far from the others for a
   * radix sort. This sorts the others without them, and returns false if that does not help.
   */
  private boolean sortAfterLeast(Arrivals records) {
    long[] words = records.words();
    int[] starts = records.starts;
    Words least = new Words();
    int others = 0;
    for (int i = 0; i < records.count; i++) {
      if (words[starts[i]] == Long.MIN_VALUE && Envelope.partition(words[starts[i] + 1]) == 0) {
        least.add(starts[i]);
      } else {
        starts[others++] = starts[i];
      }
    }
    boolean isSorted = least.size > 0 && others >= MIN_FOR_RADIX && radixSort(records, others);
    System.arraycopy(starts, 0, starts, least.size, others);
    for (int i = 0; i < least.size; i++) {
      starts[i] = (int) least.array[i];
    }
    mergeSort(words, starts, 0, least.size);
    return isSorted;
  }

  /** Returns false if a key and a start do not fit in one word. */
  private boolean radixSort(Arrivals records, int count) {
    long[] words = records.words();
    int[] starts = records.starts;
    int partitionBits = tightLeastOffsets(words, starts, count);
    long[] least = leastOffsets;
    long distances = 0;
    for (int i = 0; i < count; i++) {
      distances |= words[starts[i]] - least[Envelope.partition(words[starts[i] + 1])];
    }
    int startBits = bits(starts[count - 1]);
    int distanceBits = bits(distances);
    if (partitionBits + distanceBits + startBits >= Long.SIZE) {
      return false;
    }
    long[] from = keys.array;
    long[] to = spare.array;
    for (int i = 0; i < count; i++) {
      int partition = Envelope.partition(words[starts[i] + 1]);
      long key = (long) partition << distanceBits | (words[starts[i]] - least[partition]);
      from[i] = key << startBits | starts[i];
    }
    int keyBits = partitionBits + distanceBits;
    int widest = Math.min(MAX_DIGIT_BITS, bits(count));
    int passes = (keyBits + widest - 1) / widest;
    for (int pass = 0; pass < passes; pass++) {
      int digitBits = (keyBits + passes - 1) / passes;
      tightDistribute(from, to, count, startBits + pass * digitBits, digitBits);
      long[] filled = to;
      to = from;
      from = filled;
    }
    if (tightUnpack(from, starts, count, startBits)) {
      sortTies(records, count, from, startBits);
    }
    return true;
  }

  /** Returns the bits that a partition takes. */
  private int tightLeastOffsets(long[] words, int[] starts, int count) {
    long headers = 0;
    for (int i = 0; i < count; i++) {
      headers |= words[starts[i] + 1];
    }
    int all = Envelope.partition(headers);
    if (leastOffsets.length <= all) {
      leastOffsets = new long[all + 1];
      seenInSort = new long[all + 1];
    }
    long[] least = leastOffsets;
    long[] seen = seenInSort;
    long sort = ++sorts;
    for (int i = 0; i < count; i++) {
      int partition = Envelope.partition(words[starts[i] + 1]);
      if (seen[partition] != sort || words[starts[i]] < least[partition]) {
        seen[partition] = sort;
        least[partition] = words[starts[i]];
      }
    }
    return bits(all);
  }

  private void tightDistribute(long[] from, long[] to, int count, int shift, int digitBits) {
    int[] next = buckets;
    int mask = (1 << digitBits) - 1;
    Arrays.fill(next, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      next[(int) (from[i] >>> shift) & mask]++;
    }
    int total = 0;
    for (int digit = 0; digit <= mask; digit++) {
      int size = next[digit];
      next[digit] = total;
      total += size;
    }
    int i = 0;
    // It finds four places before it writes to any.
    for (; i < count - 3; i += 4) {
      long a = from[i];
      long b = from[i + 1];
      long c = from[i + 2];
      long d = from[i + 3];
      int placeOfA = next[(int) (a >>> shift) & mask]++;
      int placeOfB = next[(int) (b >>> shift) & mask]++;
      int placeOfC = next[(int) (c >>> shift) & mask]++;
      int placeOfD = next[(int) (d >>> shift) & mask]++;
      to[placeOfA] = a;
      to[placeOfB] = b;
      to[placeOfC] = c;
      to[placeOfD] = d;
    }
    for (; i < count; i++) {
      to[next[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
  }

  /** Returns whether any two keys are equal. */
  private static boolean tightUnpack(long[] sorted, int[] starts, int count, int startBits) {
    long mask = (1L << startBits) - 1;
    long previous = -1;
    boolean ties = false;
    for (int i = 0; i < count; i++) {
      starts[i] = (int) (sorted[i] & mask);
      ties |= sorted[i] >>> startBits == previous;
      previous = sorted[i] >>> startBits;
    }
    return ties;
  }

  private void sortTies(Arrivals records, int count, long[] sorted, int startBits) {
    int first = 0;
    for (int i = 1; i <= count; i++) {
      if (i == count || sorted[i] >>> startBits != sorted[first] >>> startBits) {
        mergeSort(records.words(), records.starts, first, i);
        first = i;
      }
    }
  }

  /** Overwrites {@link #spare} in the same range. */
  private void mergeSort(long[] words, int[] starts, int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    mergeSort(words, starts, from, middle);
    mergeSort(words, starts, middle, to);
    if (Envelope.compare(words, starts[middle - 1], words, starts[middle]) <= 0) {
      return;
    }
    long[] left = spare.array;
    for (int i = from; i < middle; i++) {
      left[i] = starts[i];
    }
    int right = middle;
    for (int i = from, out = from; i < middle; out++) {
      boolean takeRight =
          right < to && Envelope.compare(words, starts[right], words, (int) left[i]) < 0;
      starts[out] = takeRight ? starts[right++] : (int) left[i++];
    }
  }

  private static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
