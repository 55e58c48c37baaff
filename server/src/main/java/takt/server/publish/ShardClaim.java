package takt.server.publish;

import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;

/**
 * What a claim has found in a shard, and what that says about the jobs from one export.
 *
 * @param writer see {@link ShardWriter#lastWriter}; zero if it is unknown
 */
record ShardClaim(ShardProgress found, long writer) {
  static ShardClaim of(ShardWriter claimed) {
    return new ShardClaim(claimed.claimedAt(), claimed.lastWriter().orElse(0));
  }

  /** Another writer may only have filled the shard up to the export from which this job starts. */
  boolean isOfRival(long jobId, long firstBatch) {
    return writer != 0 && writer != jobId && found.nextBatch() != firstBatch;
  }

  /** Whether shard 0 is ahead of the others. No export lies there, so its writer has won. */
  boolean isPastExports() {
    return found.nextWhole() < found.nextBatch();
  }
}
