import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Timer;

/** Numbers each account's rows: two for a payment, and one after each batch. order.py judges them. */
public final class OrderJob implements Job {
  public record Pay(long id, long timeMs, long account, long cents) {}

  /** The first column falls, so rows that are sorted by their content come the wrong way round. */
  public record Step(long left, long account, long nth, long batch, long partition, long offset) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    pipeline
        .source(Pay.class)
        .keyBy(Long.class, Pay::account)
        .process(
            StateSpec.of("steps", Long.class),
            Step.class,
            (pay, steps, account) -> {
              step(steps, account);
              step(steps, account);
              account.set(Timer.atClock(account.clockMs()));
            },
            (timer, steps, account) -> step(steps, account))
        .output("steps");
  }

  private static void step(State<Long> steps, KeyContext<Long, Step> at) {
    long nth = steps.orElse(0L) + 1;
    steps.set(nth);
    at.emit(new Step(-nth, at.key(), nth, at.batch(), at.partition(), at.offset()));
  }
}
