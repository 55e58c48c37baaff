package takt.sim.scenario;

import java.util.concurrent.atomic.AtomicInteger;
import takt.api.Job;

/** A job that runs out of memory some way into its input, and again whenever it is tried. */
record Greedy(AtomicInteger recordsLeft) implements Mute {
  @Override
  public Job job() {
    return (pipeline, options) ->
        pipeline
            .source(Key.class)
            .filter(
                key -> recordsLeft.decrementAndGet() <= 0 && new long[Integer.MAX_VALUE].length > 0)
            .output("nothing");
  }
}
