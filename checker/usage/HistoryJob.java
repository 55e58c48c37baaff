import java.util.SplittableRandom;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;

/** Keeps 1,600 bytes for each card, and reads all of them for each row. */
public final class HistoryJob implements Job {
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

  public record Past(long cents, long a, long b, long c) {
    static Past of(long card, long cents) {
      SplittableRandom noise = new SplittableRandom(card * 1_000_003 + cents);
      return new Past(cents, noise.nextLong(), noise.nextLong(), noise.nextLong());
    }
  }

  public record Seen(long count, long weighted) {}

  private static final int KEPT = 50;
  private static final ListSpec<Past> PAST = ListSpec.of("past", Past.class);

  @Override
  public void define(Pipeline pipeline, Options options) {
    pipeline
        .source(Txn.class)
        .keyBy(Long.class, Txn::card)
        .with(PAST)
        .map(
            StateSpec.of("count", Long.class),
            Seen.class,
            (txn, count, context) -> {
              count.set(count.orElse(0L) + 1);
              ListState<Past> history = count.list(PAST);
              for (int cents = 0; count.get() == 1 && cents < KEPT; cents++) {
                history.add(Past.of(txn.card(), cents));
              }
              history.add(Past.of(txn.card(), txn.amountCents()));
              history.removeFirst();
              long weighted = 0;
              int place = 0;
              for (Past past : history) {
                boolean isSound = past.equals(Past.of(txn.card(), past.cents()));
                weighted += ++place * (isSound ? past.cents() : -1);
              }
              return new Seen(count.get(), weighted);
            })
        .outputWithOrigin("seen");
  }
}
