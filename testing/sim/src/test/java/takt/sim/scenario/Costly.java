package takt.sim.scenario;

import takt.api.Job;
import takt.api.StateSpec;
import takt.simworld.Simulation;

/** A job with one key that is no more frequent than the others, but takes 300 ms each time. */
record Costly(int keys) implements Mute {
  @Override
  public Job job() {
    return (pipeline, options) ->
        pipeline
            .source(Key.class)
            .keyBy(key -> (long) Math.floorMod(key.value(), keys))
            .flatMap(
                StateSpec.of("unused", Long.class),
                Key.class,
                (key, state, out) ->
                    Simulation.spend(Math.floorMod(key.value(), keys) == 0 ? 300_000_000 : 0))
            .output("nothing");
  }
}
