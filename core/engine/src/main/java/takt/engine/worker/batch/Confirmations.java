package takt.engine.worker.batch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import takt.engine.meta.Scope;

/** Acts on batch ranges in order, each once its cuts and all before are confirmed. */
final class Confirmations {
  private static final class BatchRange {
    final long through;
    final Runnable then;
    boolean isConfirmed;

    BatchRange(long through, Runnable then) {
      this.through = through;
      this.then = then;
    }
  }

  private final Scope scope;
  private final Deque<BatchRange> waiting = new ArrayDeque<>();
  private long through;

  Confirmations(Scope scope, long afterBatch) {
    this.scope = scope;
    through = afterBatch;
  }

  long through() {
    return through;
  }

  void add(long lastBatch, List<BatchSums> batches, Runnable then) {
    BatchRange batchRange = new BatchRange(lastBatch, then);
    waiting.add(batchRange);
    PendingCuts.onceConfirmed(
        scope,
        batches,
        () -> {
          batchRange.isConfirmed = true;
          while (!waiting.isEmpty() && waiting.element().isConfirmed) {
            BatchRange next = waiting.remove();
            through = next.through;
            next.then.run();
          }
        });
  }
}
