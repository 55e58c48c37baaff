package takt.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Writes one shard in transactions, each of one or more batches. One thread calls it, and is
 * interrupted when the shard moves. After any exception the writer is closed and the shard claimed
 * anew, so a commit whose outcome is unknown need only throw.
 */
public interface ShardWriter extends Closeable {
  /** What the shard's last commit stored, as found by {@link Sink#claim}. */
  ShardProgress claimedAt();

  /**
   * The {@link SinkContext#writer} that was stored with {@link #claimedAt}, or zero if none was.
   * Jobs from one export, or on two copies of a cluster, share their progress, and only this tells
   * whose it is. So {@code submit --from} refuses a sink that leaves it empty.
   */
  default OptionalLong lastWriter() {
    return OptionalLong.empty();
  }

  /**
   * Adds rows to the open transaction, or to a new one. Batches come in order, each in any number
   * of calls. An output's rows of one batch come in the order in which a keyed step would see them.
   *
   * @param output an index into {@link SinkContext#outputs}
   * @param rows valid only during the call
   */
  void write(long batch, int output, Rows rows) throws IOException;

  /**
   * Tells shard 0, in order and without gaps, of batches that are whole once its open transaction
   * commits.
   */
  default void whole(WholeBatch batch) throws IOException {}

  /**
   * Asked several times a second while there is something to commit. A sink of one shard may say
   * false to gather more batches, as for larger files: the job keeps their rows meanwhile. A job
   * that ends or waits for its sink commits without asking. Must not block.
   */
  default boolean wantsCommit() {
    return true;
  }

  /**
   * Stores all that was written since the last commit, with this progress and the {@link
   * SinkContext#writer}, or none of it.
   */
  void commit(ShardProgress progress) throws IOException;

  /**
   * The lowest {@link ShardProgress#nextBatch} that the sink's other shards have committed. A sink
   * with several shards must implement this.
   *
   * @param wanted while the answer is lower, the call should wait for a change, for up to 100 ms
   */
  default long othersNextBatch(long wanted) throws IOException {
    return Long.MAX_VALUE;
  }

  /** Drops what was not committed. */
  @Override
  default void close() throws IOException {}
}
