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
    tightCount(keyOf, count);
    layOut();
    tightPlace(keyOf, given, count);
    for (int bucket = 0; bucket < size; bucket++) {
      cursors[keys[bucket]] = 0;
    }
  }

  /** Like the next, it reads for four numbers before it writes for any. */
  private void tightCount(int[] keyOf, int count) {
    int[] next = cursors;
    int i = 0;
    for (; i < count - 3; i += 4) {
      int a = keyOf[i];
      int b = keyOf[i + 1];
      int c = keyOf[i + 2];
      int d = keyOf[i + 3];
      count(next, a);
      count(next, b);
      count(next, c);
      count(next, d);
    }
    for (; i < count; i++) {
      count(next, keyOf[i]);
    }
  }

  private void count(int[] counts, int key) {
    if (counts[key]++ == 0) {
      used[key / Long.SIZE] |= 1L << key;
    }
  }

  private void tightPlace(int[] keyOf, int[] given, int count) {
    int[] next = cursors;
    int[] sorted = numbers;
    int i = 0;
    for (; i < count - 3; i += 4) {
      int a = keyOf[i];
      int b = keyOf[i + 1];
      int c = keyOf[i + 2];
      int d = keyOf[i + 3];
      a = next[a]++;
      b = next[b]++;
      c = next[c]++;
      d = next[d]++;
      sorted[a] = given[i];
      sorted[b] = given[i + 1];
      sorted[c] = given[i + 2];
      sorted[d] = given[i + 3];
    }
    for (; i < count; i++) {
      sorted[next[keyOf[i]]++] = given[i];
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
