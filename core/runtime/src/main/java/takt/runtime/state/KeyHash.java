package takt.runtime.state;

import takt.runtime.codec.Hashes;

/** How a store hashes its keys, which decides their key groups. Part of the stored format. */
enum KeyHash {
  /** A key as it is shuffled. */
  WHOLE,

  /** A shuffled key and then a time. It lies in the key group of the shuffled key. */
  WITH_TIME,

  /** A shuffled key, any words, and last the size of the key. It lies in that key's group. */
  WITH_SUFFIX,

  /** A source partition's number. It lies in the key group that reads the partition. */
  PARTITION;

  private static final int GROUP_SHIFT = 48;

  /** A key's entries whose last words differ only in these bits have one tag. */
  private static final int NEIGHBOUR_BITS = 4;

  /**
   * The tag under which an entry goes to disk. A key has the same in all stores, so one read brings
   * its value, its list's head and the list's first pages. A very long list has many tags.
   */
  int tagOf(long[] words, int start, int count) {
    if (this != WITH_TIME) {
      return tagOf(Hashes.ofKey(words, start, count));
    }
    long range = Hashes.step(0, words[start + count - 1] >>> NEIGHBOUR_BITS);
    return tagOf(Hashes.ofKey(words, start, count - 1) + Hashes.finish(range));
  }

  /** The same from an entry's hash, unless its key is {@link #WITH_TIME}. */
  static int tagOf(long hash) {
    return (int) (hash << (Long.SIZE - GROUP_SHIFT) >>> (Long.SIZE - BundleIndex.TAG_BITS));
  }

  long of(long[] words, int start, int count) {
    if (this == WITH_TIME) {
      long state = Hashes.unfinishedKey(words, start, count - 1);
      long whole = Hashes.finish(Hashes.step(state, words[start + count - 1]));
      return inGroup(Hashes.finish(state) >>> GROUP_SHIFT, whole);
    }
    long whole = Hashes.ofKey(words, start, count);
    if (this == WHOLE) {
      return whole;
    }
    return inGroup(
        this == PARTITION
            ? words[start]
            : Hashes.ofKey(words, start, (int) words[start + count - 1]) >>> GROUP_SHIFT,
        whole);
  }

  private static long inGroup(long group, long hash) {
    return group << GROUP_SHIFT | (hash & ((1L << GROUP_SHIFT) - 1));
  }
}
