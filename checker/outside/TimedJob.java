import java.time.Duration;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;

/** A user's job with timers and windows. timed.py says what it must give. */
public final class TimedJob implements Job {
  private static final long QUIET_MS = 3000;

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

  public record Burst(long card, long payments, long endsAtMs) {}

  public record Sales(long merchant, long startMs, long payments) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Txn> txns =
        pipeline
            .source(Txn.class)
            .filter(txn -> txn.timeMs() >= 0 && txn.timeMs() <= 1L << 53)
            .watermarks(Txn::timeMs, Duration.ofSeconds(2));
    txns.keyBy(Long.class, Txn::card)
        .process(StateSpec.of("burst", Burst.class), Burst.class, TimedJob::extend, TimedJob::end)
        .outputWithOrigin("bursts");
    txns.keyBy(Long.class, Txn::merchant)
        .window("windows", Windows.tumbling(Duration.ofSeconds(5)), Txn::timeMs)
        .aggregate(
            Aggregator.count(),
            Sales.class,
            (merchant, window, count) -> new Sales(merchant, window.startMs(), count))
        .outputWithOrigin("sales");
  }

  private static void extend(Txn txn, State<Burst> state, KeyContext<Long, Burst> card) {
    Burst before = state.orElse(new Burst(txn.card(), 0, 0));
    Burst burst = new Burst(txn.card(), before.payments() + 1, card.clockMs() + QUIET_MS);
    card.cancel(Timer.atClock(before.endsAtMs()));
    card.set(Timer.atClock(burst.endsAtMs()));
    state.set(burst);
  }

  private static void end(Timer timer, State<Burst> state, KeyContext<Long, Burst> card) {
    card.emit(state.get());
    state.clear();
  }
}
