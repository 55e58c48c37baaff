package takt.sim.scenario;

import java.util.function.Consumer;
import takt.simworld.Simulation;

/**
 * Names one {@link Scenario}.
 *
 * @param workers or {@link Scenario#ANY_SIZE}
 * @param pairs whether most of its jobs get pairs
 */
public record Seed(long number, int workers, boolean pairs) {
  public Seed(long number, int workers) {
    this(number, workers, false);
  }

  /** Runs it quietly. A broken promise is thrown, with the command that repeats the run. */
  public Simulation run() {
    return run(sim -> {});
  }

  /** Like {@link #run()}, after a look at the new simulation. */
  public Simulation run(Consumer<Simulation> prepare) {
    Simulation sim = new Simulation(number);
    prepare.accept(sim);
    try {
      new Scenario(sim, workers, pairs).run();
      return sim;
    } catch (AssertionError | RuntimeException e) {
      String size = workers == Scenario.ANY_SIZE ? "" : " --workers " + workers;
      size += pairs ? " --pairs" : "";
      throw new AssertionError(
          "seed %d failed at %.3f s: %s%n  repeat it with: testing/sim/run --log%s %d"
              .formatted(number, sim.nanos() / 1e9, e.getMessage(), size, number),
          e);
    }
  }
}
