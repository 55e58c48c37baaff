package takt.sim.drill;

import java.util.List;
import picocli.CommandLine;
import takt.simworld.Simulation;

/** Runs a drill as {@code testing/sim/run} does, so that a test's options repeat it there. */
final class Drills {
  private Drills() {}

  /** Returns the last period. */
  static Period run(long seed, int workers, String options) {
    DrillOptions parsed = new DrillOptions();
    new CommandLine(parsed).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(options.split(" "));
    List<Period> periods = new Drill(new Simulation(seed), workers, parsed, line -> {}).run();
    return periods.get(periods.size() - 1);
  }
}
