package takt.runtime.codec;

/**
 * Sorts numbers into buckets, and keeps their order within each. Only the buckets that get any are
 * counted, and the others cost next to nothing. For one thread.
 */
public final class Buckets {
  /** First a key's numbers, then the place of its next one. All zero between calls. */
  private int[] cursors = {};

  private long[] used = {};
  private int[] keys = {};
  private int[] ends = {};
  private int[] numbers = {};
  private int size;

  /** Puts each number in the bucket of the key at the same index, which is below the limit. */
  public void sort(int[] keyOf, int[] given, int count, int keyLimit) {
    prepare(count, keyLimit);
    int[] next = cursors;
    long[] bits = used;
    for (int i = 0; i < count; i++) {
      if (next[keyOf[i]]++ == 0) {
        bits[keyOf[i] / Long.SIZE] |= 1L << keyOf[i];
      }
    }
    layOut();
    int[] sorted = numbers;
    for (int i = 0; i < count; i++) {
      sorted[next[keyOf[i]]++] = given[i];
    }
    for (int bucket = 0; bucket < size; bucket++) {
      next[keys[bucket]] = 0;
    }
  }

  private void prepare(int count, int keyLimit) {
    if (cursors.length < keyLimit) {
      cursors = new int[keyLimit];
      used = new long[keyLimit / Long.SIZE + 1];
    }
    if (numbers.length < count) {
      numbers = new int[count + count / 2];
    }
    if (keys.length < Math.min(count, keyLimit)) {
      keys = new int[Math.min(numbers.length, cursors.length)];
      ends = new int[keys.length];
    }
  }

  private void layOut() {
    size = 0;
    int total = 0;
    for (int word = 0; word < used.length; word++) {
      for (long bits = used[word]; bits != 0; bits &= bits - 1) {
        int key = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int count = cursors[key];
        cursors[key] = total;
        total += count;
        keys[size] = key;
        ends[size++] = total;
      }
      used[word] = 0;
    }
  }

  /** How many buckets have numbers. They are in the order of their keys. */
  public int size() {
    return size;
  }

  public int key(int bucket) {
    return keys[bucket];
  }

  /** Where a bucket starts in {@link #numbers}. */
  public int start(int bucket) {
    return bucket == 0 ? 0 : ends[bucket - 1];
  }

  public int end(int bucket) {
    return ends[bucket];
  }

  public int[] numbers() {
    return numbers;
  }
}
