package takt.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The fraud job on one thread. Its output is the right one, by definition. */
public final class FraudLoop {
  private final long intervalMs;
  private final Histories histories = new Histories();
  private Weights weights;

  public FraudLoop(long intervalMs, Weights weights) {
    this.intervalMs = intervalMs;
    this.weights = weights;
  }

  /** Runs a whole log, and returns a result for each batch, empty ones too. */
  public static List<BatchResult> run(Log log, Weights weights, Consumer<FraudRow> rows) {
    FraudLoop loop = new FraudLoop(log.intervalMs(), weights);
    List<BatchResult> results = new ArrayList<>();
    for (long batch = 0; batch < log.batches(); batch++) {
      results.add(loop.runBatch(log, batch, rows));
    }
    return results;
  }

  /** Replaces the weights, for a caller that learns of a change only when it reaches its batch. */
  public void use(Weights next) {
    weights = next;
  }

  /** Runs the next batch of a log. */
  public BatchResult runBatch(Log log, long batch, Consumer<FraudRow> rows) {
    long[] records = {0};
    long[] digest = {0};
    log.visit(
        batch,
        (same, partition, offset, txn) -> {
          FraudRow row = next(batch, partition, offset, txn);
          records[0]++;
          digest[0] += row.hash();
          rows.accept(row);
        });
    return new BatchResult(batch, records[0], digest[0]);
  }

  /** Takes one record. They must come in the order (batch, partition, offset). */
  public FraudRow next(long batch, int partition, long offset, Txn txn) {
    if (!txn.valid()) {
      return new FraudRow.Reject(batch, partition, offset);
    }
    long clockMs = batch * intervalMs;
    long x = histories.merchant(txn.merchant(), histories.card(txn, clockMs), clockMs);
    return new FraudRow.Decision(
        batch, partition, offset, txn.txnId(), PackedFeatures.score(x, weights.at(batch)));
  }
}
