package takt.sim.scenario;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import takt.api.Job;
import takt.sim.workload.Workload;

/** A job that runs out of memory once, some way into its input. */
record Greedy(AtomicInteger recordsLeft) implements Workload {
  public record Key(long value) {}

  @Override
  public Job job() {
    return (pipeline, options) ->
        pipeline
            .source(Key.class)
            .filter(
                key -> recordsLeft.decrementAndGet() == 0 && new long[Integer.MAX_VALUE].length > 0)
            .output("nothing");
  }

  @Override
  public Record decode(long bits) {
    return new Key(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return (batch, records, parameters) -> List.of();
  }
}
