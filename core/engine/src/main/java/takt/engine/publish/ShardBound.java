package takt.engine.publish;

import takt.base.StoredFormat;

/**
 * How far a job can have filled a shard of a {@code Sink}. It is stored before the shard commits.
 * What the job has committed says less, since a restored job soon commits the forgotten batches
 * again, and they may differ.
 *
 * @param nextBatch the first that the job has not written there, as users count them
 */
public record ShardBound(long nextBatch) {
  public static final StoredFormat<ShardBound> FORMAT =
      new StoredFormat<>("bound of a shard", 1, ShardBound.class);
}
