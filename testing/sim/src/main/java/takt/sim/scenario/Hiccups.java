package takt.sim.scenario;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/**
 * Has workers stand still for moments, too short for any verdict, beside a storm's faults. Partners
 * then cut their ranges differently, and take turns to be the first at every hop.
 */
final class Hiccups {
  private final Trial trial;
  private final Simulation sim;
  private final RandomGenerator random;
  private final long meanGapMs;
  private final Set<SimMachine> paused = new LinkedHashSet<>();
  private boolean isOver;

  private Hiccups(Trial trial) {
    this.trial = trial;
    sim = trial.sim();
    random = sim.newRandom();
    meanGapMs = Pick.of(random, 1_000L, 3_000L, 30_000L) / trial.cluster().workers().size();
  }

  /** Returns what ends them. */
  static Runnable begin(Trial trial) {
    Hiccups hiccups = new Hiccups(trial);
    hiccups.next();
    return hiccups::end;
  }

  private void end() {
    isOver = true;
    List.copyOf(paused).forEach(this::resume);
  }

  private void resume(SimMachine machine) {
    if (paused.remove(machine)) {
      machine.thaw();
    }
  }

  private void next() {
    sim.after(
        random.nextLong(2 * meanGapMs),
        () -> {
          if (!isOver) {
            SimMachine machine = Pick.from(random, trial.cluster().workers()).machine();
            if (!machine.isFrozen() && paused.add(machine)) {
              machine.freeze();
              sim.after(Pick.scaled(random, 5, 350), () -> resume(machine));
            }
            next();
          }
        });
  }
}
