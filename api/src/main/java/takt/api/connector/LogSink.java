package takt.api.connector;

import java.io.IOException;
import java.util.List;

/**
 * A sink that is made of append-only {@link Logs}, such as Kafka's partitions. It needs no
 * transactions and no fencing: Takt gives each row a fixed index in one log, and a log takes only
 * the index that is next. Takt keeps the progress, and spreads the logs over the workers.
 *
 * <p>It can have up to about 24,000 logs, and fewer with a long plan.
 */
public interface LogSink extends Sink {
  /**
   * Where a job's publishing starts. Takt stores one opening for a job, and uses no other.
   *
   * @param plan all that {@link #open} needs; it must carry a format version
   * @param firstBatch the first batch that is not whole in the sink. The job fails if that passes
   *     over batches which neither an exported job nor an earlier release has committed.
   * @param tips one for each log, with no entries
   * @param firstUnwritten the first batch from which on the sink has no rows. The job fails by the
   *     same rule.
   */
  record Opening(String plan, long firstBatch, List<Logs.Tip> tips, long firstUnwritten) {
    /** For a sink that has rows only of whole batches. */
    public Opening(String plan, long firstBatch, List<Logs.Tip> tips) {
      this(plan, firstBatch, tips, firstBatch);
    }
  }

  /** Decides the logs of a job. Blocks, and may be called again if the result is not stored. */
  Opening begin() throws IOException;

  /**
   * Like {@link #begin}, for a job with this first batch. Earlier batches are an exported job's.
   */
  default Opening beginAt(long firstBatch) throws IOException {
    return begin();
  }

  /** Does not wait for the network. */
  Logs open(String plan) throws IOException;

  /** Returns if this machine reaches all of the sink by itself. Blocks. */
  void reach() throws IOException;

  /** How far earlier jobs with the same {@link SinkContext#jobId} have filled the sink. Blocks. */
  ShardProgress filled() throws IOException;

  @Override
  default ShardWriter claim(int shard) {
    throw new UnsupportedOperationException("a sink of logs has no shards to claim");
  }
}
