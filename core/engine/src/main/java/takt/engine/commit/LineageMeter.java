package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.engine.policy.CheckpointTuning;
import takt.engine.protocol.AttemptStart;

/** Weighs the lineage since the checkpoint as a recovery would hold it on the leader. */
final class LineageMeter {
  private record Weight(long lastBatch, long bytes) {}

  private final int workers;

  /** Batches wait once these add up to {@link CheckpointTuning#MOST_LINEAGE_BYTES}. */
  private final Deque<Weight> weights = new ArrayDeque<>();

  private long bytes;
  private long latestBytes;

  /** Takes each batch of earlier attempts to weigh as much as their last. */
  LineageMeter(AttemptStart start, int workers) {
    this.workers = workers;
    Head head = requireNonNull(start.root()).head();
    boolean iterates = head.firstIteration() >= 0;
    byte[] carry = start.committed().carry();
    int cuts = iterates ? 0 : start.job().partitionSet().size();
    latestBytes = weigh(cuts, carry == null ? 0 : carry.length);
    double batches = head.committed() - Math.max(head.checkpoint().batch(), head.firstIteration());
    // Batches that read input may have been passed over, and no job should wait for a mere guess.
    double mostBytes =
        iterates ? CheckpointTuning.MOST_LINEAGE_BYTES : CheckpointTuning.DUE_LINEAGE_BYTES;
    add(head.committed(), (long) Math.min(mostBytes, batches * latestBytes));
  }

  /** Takes the manifests that are new in the log, and its head. */
  void logged(List<Manifest> manifests, Head head) {
    for (Manifest manifest : manifests) {
      latestBytes = weigh(manifest.cuts().size(), manifest.carry().length);
      add(manifest.lastBatch(), latestBytes);
    }
    while (!weights.isEmpty() && weights.element().lastBatch() <= head.checkpoint().batch()) {
      bytes -= weights.remove().bytes();
    }
  }

  long latestBytes() {
    return latestBytes;
  }

  boolean needsCheckpoint() {
    return bytes >= CheckpointTuning.DUE_LINEAGE_BYTES;
  }

  boolean isFull() {
    return bytes >= CheckpointTuning.MOST_LINEAGE_BYTES;
  }

  private long weigh(int cuts, int carryBytes) {
    return Math.max(
        CheckpointTuning.DUE_LINEAGE_BYTES / CheckpointTuning.DUE_MANIFESTS,
        Manifest.lineageBytes(cuts, carryBytes, workers));
  }

  private void add(long lastBatch, long itsBytes) {
    weights.add(new Weight(lastBatch, itsBytes));
    bytes += itsBytes;
  }
}
