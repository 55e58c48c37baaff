package takt.sim.scenario;

import java.util.concurrent.atomic.AtomicInteger;
import takt.api.Job;

/**
 * A job that runs out of memory some way into its input.
 *
 * @param times in how many calls it does so
 */
record Greedy(AtomicInteger recordsLeft, int times) implements Mute {
  Greedy(AtomicInteger recordsLeft) {
    this(recordsLeft, Integer.MAX_VALUE);
  }

  private boolean isGreedy() {
    int left = recordsLeft.decrementAndGet();
    return left <= 0 && -left < times;
  }

  @Override
  public Job job() {
    return (pipeline, options) ->
        pipeline
            .source(Key.class)
            .filter(key -> isGreedy() && new long[Integer.MAX_VALUE].length > 0)
            .output("nothing");
  }
}
