package takt.server.publish;

import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.engine.publish.ShardOwner;

/**
 * What a claim has found in a shard, and what that says about rivals: jobs from one export, and the
 * same job on a copy of the cluster.
 *
 * @param writer see {@link ShardWriter#lastWriter}; zero if it is unknown
 */
record ShardClaim(ShardProgress found, long writer) {
  static ShardClaim of(ShardWriter claimed) {
    return new ShardClaim(claimed.claimedAt(), claimed.lastWriter().orElse(0));
  }

  /**
   * Another writer than the owner may only have filled the shard up to where the owner found it,
   * and not short of the export from which this job starts.
   */
  boolean isOfRival(ShardOwner owner, long firstBatch) {
    return writer != 0
        && writer != owner.writer()
        && (found.nextBatch() > owner.fromBatch() || found.nextBatch() < firstBatch);
  }

  /** The owner once this claim may write, with that id. */
  ShardOwner ownedBy(long id, long firstBatch) {
    return new ShardOwner(id, Math.max(firstBatch, found.nextBatch()));
  }

  /** Whether shard 0 is ahead of the others. No export lies there, so its writer has won. */
  boolean isPastExports() {
    return found.nextWhole() < found.nextBatch();
  }
}
