package takt.engine.worker.batch;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.engine.policy.CommitTuning;

/**
 * The batches that this worker has any part of. Each stays until it is committed, since peers may
 * ask for its frames until then.
 */
final class OpenBatches {
  private final AttemptContext context;
  private final NavigableMap<Long, BatchSums> batches = new TreeMap<>();
  private long madeBytes;
  private long hottestBytes;

  OpenBatches(AttemptContext context) {
    this.context = context;
  }

  BatchSums open(long batch, int stages) {
    return batches.computeIfAbsent(
        batch,
        unused ->
            new BatchSums(
                batch,
                stages,
                context.lanes.count(),
                context.node.clock().millis(),
                context.start.byMarks() && context.programAt(batch).splitsOnlyLast()));
  }

  BatchSums add(int stages, int stage, boolean secondRound, int lane, BatchSums.Part part) {
    BatchSums sums = open(part.batch(), stages);
    hottestBytes -= sums.hottestBytes();
    sums.add(stage, secondRound, lane, part);
    hottestBytes += sums.hottestBytes();
    madeBytes += part.sizeBytes();
    return sums;
  }

  List<BatchSums> between(long afterBatch, long lastBatch) {
    return List.copyOf(batches.subMap(afterBatch, false, lastBatch, true).values());
  }

  /** Their shuffle buffers and rows, and what it takes to keep track of them. */
  long sizeBytes() {
    return madeBytes
        + batches.size() * CommitTuning.BARE_BATCH_BYTES / context.scope.world().recordScale();
  }

  /** What the owner of a hot key holds of them, if all workers send it as much as this one. */
  long hotOwnersBytes() {
    return hottestBytes * context.layout.places().length;
  }

  void releaseThrough(long batch) {
    Map<Long, BatchSums> over = batches.headMap(batch, true);
    for (BatchSums sums : over.values()) {
      madeBytes -= sums.sizeBytes();
      hottestBytes -= sums.hottestBytes();
      sums.release();
    }
    over.clear();
  }
}
