import java.time.Duration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;

/**
 * A user's job whose state grows with each upgrade. This is version 0: jars.py makes the others by
 * filling in the comments in capitals, with one more field each. tally.py says what they must give.
 */
public final class TallyJob implements Job {
  private static final long VERSION = /*VERSION*/ 0;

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

  /** Each field counts the card's payments since the field was added. */
  public record Tally(/*FIELDS*/ long payments) {}

  public record Row(long version, long merchant, long payments, long added, long sales) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Row> rows =
        pipeline
            .source(Txn.class)
            .keyBy(Long.class, Txn::card)
            .map(
                StateSpec.of("tally", Tally.class).expiringAfter(Duration.ofSeconds(40)),
                Row.class,
                (txn, state, context) -> count(txn, state));
    if (VERSION >= 2) {
      rows =
          rows.keyBy(Long.class, Row::merchant)
              .map(
                  StateSpec.of("sales", Long.class),
                  Row.class,
                  (row, sales, context) -> sell(row, sales));
    }
    rows.outputWithOrigin("tallies");
  }

  private static Row count(Txn txn, State<Tally> state) {
    Tally old = state.orElse(new Tally(/*ZEROS*/ 0));
    Tally tally = new Tally(/*RAISED*/ old.payments() + 1);
    state.set(tally);
    if (txn.amountCents() % 50 == 0) {
      throw new RejectedException("a round sum");
    }
    return new Row(VERSION, txn.merchant(), tally.payments(), /*WEIGHTED*/ 0, 0);
  }

  private static Row sell(Row row, State<Long> sales) {
    sales.set(sales.orElse(0L) + 1);
    return new Row(row.version(), row.merchant(), row.payments(), row.added(), sales.get());
  }
}
