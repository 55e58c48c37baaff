package takt.engine.publish;

import takt.base.StoredFormat;

/**
 * Who may have filled a shard of a {@code Sink}, as of the last claim that went on to write. Each
 * opening of the sink has a random id, so a running copy of the cluster has others.
 *
 * @param writer of that claim
 * @param fromBatch where that claim found the shard, as users count batches. The batches before are
 *     this job's, whichever id they have.
 */
public record ShardOwner(long writer, long fromBatch) {
  public static final StoredFormat<ShardOwner> FORMAT =
      new StoredFormat<>("owner of a shard", 1, ShardOwner.class);
}
