package takt.sim.scenario;

import java.util.List;
import takt.api.Job;
import takt.api.StateSpec;
import takt.sim.workload.Workload;
import takt.sim.world.Simulation;

/** A job that writes the time into its state, and so breaks the rule for user code. */
record Moody() implements Workload {
  public record Key(long value) {}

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

  @Override
  public Record decode(long bits) {
    return new Key(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return (batch, records, parameters) -> List.of();
  }
}
