package takt.sim.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import takt.api.Job;
import takt.jobs.RefitJob;
import takt.jobs.Transaction;
import takt.reference.RefitLoop;

/** The model refit, held to the reference loop bit for bit. */
public record Refit(int iterations, int slices) implements Workload {
  private static final int CARDS = 50;

  @Override
  public Job job() {
    return new RefitJob();
  }

  @Override
  public Map<String, String> options() {
    return Map.of("iterations", Integer.toString(iterations), "slices", Integer.toString(slices));
  }

  @Override
  public Record decode(long bits) {
    Transaction txn = Payments.decode(bits, CARDS);
    return new Transaction.Labelled(
        txn.txnId(),
        txn.timeMs(),
        txn.card(),
        txn.merchant(),
        txn.amountCents(),
        txn.mcc(),
        txn.country(),
        txn.channel(),
        txn.label());
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    RefitLoop loop = new RefitLoop(intervalMs, slices);
    return new PlainLoop() {
      @Override
      public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
        int before = loop.rejects().size();
        for (Input record : records) {
          loop.load(
              batch, record.partition(), record.offset(), Payments.plain(record.bits(), CARDS));
        }
        return loop.rejects().stream()
            .skip(before)
            .map(reject -> Row.reject(reject.batch(), reject.partition(), reject.offset()))
            .toList();
      }

      @Override
      public List<Row> iterate() {
        RefitLoop.Model model = loop.iterate();
        List<Object> values = new ArrayList<>(List.of(model.iteration(), model.n()));
        Arrays.stream(model.theta()).forEach(values::add);
        return List.of(new Row("model", values));
      }

      @Override
      public long iterations() {
        return iterations;
      }
    };
  }
}
