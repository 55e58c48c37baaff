package takt.sim.scenario;

import takt.api.Job;
import takt.api.StateSpec;
import takt.simworld.Simulation;

/** A job that writes the time into its state, and so breaks the rule for user code. */
record Moody() implements Mute {
  @Override
  public Job job() {
    return (pipeline, options) ->
        pipeline
            .source(Key.class)
            .keyBy(Key::value)
            .flatMap(
                StateSpec.of("moods", Long.class),
                Key.class,
                (key, state, out) -> state.set(Simulation.strandNanos()))
            .output("nothing");
  }
}
