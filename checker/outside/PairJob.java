import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;

/** A user's job with two sources, and a sink for each of two outputs. pair.py judges it. */
public final class PairJob implements Job {
  public record Txn(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {}

  public record Count(long txnId, long count) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Txn> topic = pipeline.source("topic", Txn.class, "label");
    Stream<Count> counts =
        topic
            .union(pipeline.source("log", Txn.class))
            .keyBy(Long.class, txn -> txn.amountCents() & 63)
            .map(
                StateSpec.of("seen", Long.class),
                Count.class,
                (txn, seen, context) -> {
                  seen.set(seen.orElse(0L) + 1);
                  return new Count(txn.txnId(), seen.get());
                });
    counts.outputWithOrigin("counts");
    counts.filter(row -> row.count() % 10 == 0).outputWithOrigin("tenths");
  }
}
