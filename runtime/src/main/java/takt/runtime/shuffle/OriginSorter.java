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
  private long[] leastOffsets = {};

  void sort(Arrivals records) {
    int count = records.count;
    if (isRising(records.partitions, records.offsets, count)) {
      return;
    }
    keys.clearAndTrim();
    spare.clearAndTrim();
    keys.extend(count);
    spare.extend(count);
    if (count < MIN_FOR_RADIX || !radixSort(records)) {
      mergeSort(records.words(), records.starts, 0, count);
    }
  }

  private static boolean isRising(int[] partitions, long[] offsets, int count) {
    int i = 1;
    while (i < count
        && Origin.isBelow(partitions[i - 1], offsets[i - 1], partitions[i], offsets[i])) {
      i++;
    }
    return i >= count;
  }

  /** Returns false if a key and a start do not fit in one word. */
  private boolean radixSort(Arrivals records) {
    int count = records.count;
    int[] partitions = records.partitions;
    long[] offsets = records.offsets;
    int[] starts = records.starts;
    int partitionBits = findLeastOffsets(partitions, offsets, count);
    long distances = 0;
    for (int i = 0; i < count; i++) {
      distances |= offsets[i] - leastOffsets[partitions[i]];
    }
    int startBits = bits(starts[count - 1]);
    int distanceBits = bits(distances);
    if (partitionBits + distanceBits + startBits >= Long.SIZE) {
      return false;
    }
    long[] from = keys.array;
    long[] to = spare.array;
    for (int i = 0; i < count; i++) {
      long key = (long) partitions[i] << distanceBits | (offsets[i] - leastOffsets[partitions[i]]);
      from[i] = key << startBits | starts[i];
    }
    int keyBits = partitionBits + distanceBits;
    int widest = Math.min(MAX_DIGIT_BITS, bits(count));
    int passes = (keyBits + widest - 1) / widest;
    for (int pass = 0; pass < passes; pass++) {
      int digitBits = (keyBits + passes - 1) / passes;
      distribute(from, to, count, startBits + pass * digitBits, digitBits);
      long[] filled = to;
      to = from;
      from = filled;
    }
    if (unpack(from, starts, count, startBits)) {
      sortTies(records, from, startBits);
    }
    return true;
  }

  /** Returns the bits that a partition takes. */
  private int findLeastOffsets(int[] partitions, long[] offsets, int count) {
    int all = 0;
    for (int i = 0; i < count; i++) {
      all |= partitions[i];
    }
    if (leastOffsets.length <= all) {
      leastOffsets = new long[all + 1];
    }
    long[] least = leastOffsets;
    for (int i = 0; i < count; i++) {
      least[partitions[i]] = offsets[i];
    }
    for (int i = 0; i < count; i++) {
      least[partitions[i]] = Math.min(least[partitions[i]], offsets[i]);
    }
    return bits(all);
  }

  private void distribute(long[] from, long[] to, int count, int shift, int digitBits) {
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
    for (int i = 0; i < count; i++) {
      to[next[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
  }

  /** Returns whether any two keys are equal. */
  private static boolean unpack(long[] sorted, int[] starts, int count, int startBits) {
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

  private void sortTies(Arrivals records, long[] sorted, int startBits) {
    int first = 0;
    for (int i = 1; i <= records.count; i++) {
      if (i == records.count || sorted[i] >>> startBits != sorted[first] >>> startBits) {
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
    if (compare(words, starts[middle - 1], starts[middle]) <= 0) {
      return;
    }
    long[] left = spare.array;
    for (int i = from; i < middle; i++) {
      left[i] = starts[i];
    }
    int right = middle;
    for (int i = from, out = from; i < middle; out++) {
      boolean takeRight = right < to && compare(words, starts[right], (int) left[i]) < 0;
      starts[out] = takeRight ? starts[right++] : (int) left[i++];
    }
  }

  private static int compare(long[] words, int a, int b) {
    long headerA = words[a + 1];
    long headerB = words[b + 1];
    if (Envelope.partition(headerA) != Envelope.partition(headerB)) {
      return Envelope.partition(headerA) - Envelope.partition(headerB);
    }
    if (words[a] != words[b]) {
      return Long.compare(words[a], words[b]);
    }
    int pathA = a + Envelope.HEADER_WORDS;
    int pathB = b + Envelope.HEADER_WORDS;
    int endA = pathA + Envelope.pathWords(headerA);
    int byPath =
        Arrays.compare(words, pathA, endA, words, pathB, pathB + Envelope.pathWords(headerB));
    return byPath != 0 ? byPath : Envelope.edge(headerA) - Envelope.edge(headerB);
  }

  private static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
