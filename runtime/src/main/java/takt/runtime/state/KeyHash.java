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
