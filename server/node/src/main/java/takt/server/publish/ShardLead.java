package takt.server.publish;

import java.io.IOException;

/**
 * How far shard 0 of a sink has been committed by this cluster. No other shard commits beyond that.
 * Only one copy of a cluster can win shard 0, so all that the sink holds is from that copy.
 */
interface ShardLead {
  /** For a sink's only shard. */
  ShardLead NONE =
      new ShardLead() {
        @Override
        public void raiseTo(long nextBatch) {}

        @Override
        public void await(long nextBatch) {}
      };

  /** Shard 0 has all batches before this one, and they are this cluster's. Blocks. */
  void raiseTo(long nextBatch) throws IOException;

  /** Returns once shard 0 has said so of this batch or a later one; see {@link LeadWait}. */
  void await(long nextBatch) throws IOException, InterruptedException;
}
