package takt.sim.drill;

import java.util.List;
import picocli.CommandLine;
import takt.simworld.Simulation;

/** Runs a drill as {@code testing/sim/run} does, so that a test's options repeat it there. */
final class Drills {
  private Drills() {}

  /** Returns the last stretch. */
  static Stretch run(long seed, int workers, String options) {
    DrillOptions parsed = new DrillOptions();
    new CommandLine(parsed).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(options.split(" "));
    List<Stretch> stretches = new Drill(new Simulation(seed), workers, parsed, line -> {}).run();
    return stretches.get(stretches.size() - 1);
  }
}
