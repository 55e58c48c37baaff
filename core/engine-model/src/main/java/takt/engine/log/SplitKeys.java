package takt.engine.log;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Reads and joins a batch's {@linkplain Manifest#splitKeys split keys}. They may be led by a mark
 * and a digest, which say that the batch is <em>replayed by sums</em>: its only second round was in
 * the last stage, and so made nothing that any state needs. A replay leaves that round out. The
 * owners of those keys merge their sums, and digest the states that they reach.
 */
public final class SplitKeys {
  /** No cuts of ranges have this name. */
  private static final long MARK = -1;

  private static final int LEAD = 2;

  private SplitKeys() {}

  /**
   * A worker's share in a batch that is replayed by sums.
   *
   * @param leftOut by how much its digest of the last stage exceeds the one for a replay
   */
  public static long[] bySums(long[] keys, long leftOut) {
    return keys.length == 0 && leftOut == 0 ? keys : concat(new long[] {MARK, leftOut}, keys);
  }

  public static boolean areBySums(long[] splitKeys) {
    return splitKeys.length >= LEAD && splitKeys[0] == MARK;
  }

  public static long[] join(long[] some, long[] more) {
    if (more.length == 0) {
      return some;
    }
    long[] keys = concat(keysOf(some), keysOf(more));
    return areBySums(some) || areBySums(more) ? bySums(keys, leftOut(some) + leftOut(more)) : keys;
  }

  /** Without the mark and the digest. */
  public static long[] keysOf(long[] splitKeys) {
    return areBySums(splitKeys) ? Arrays.copyOfRange(splitKeys, LEAD, splitKeys.length) : splitKeys;
  }

  /** What a rebuild of the batch must reproduce. */
  public static Digests ofRebuild(Manifest batch) {
    if (!areBySums(batch.splitKeys())) {
      return batch.replay();
    }
    long[] work = batch.replay().work().clone();
    work[work.length - 1] -= leftOut(batch.splitKeys());
    return new Digests(batch.replay().input(), work);
  }

  private static long leftOut(long[] splitKeys) {
    return areBySums(splitKeys) ? splitKeys[1] : 0;
  }

  private static long[] concat(long[] some, long[] more) {
    return LongStream.concat(LongStream.of(some), LongStream.of(more)).toArray();
  }
}
