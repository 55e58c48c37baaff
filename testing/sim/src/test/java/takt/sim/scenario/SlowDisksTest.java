package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.input.Traffic;
import takt.simworld.Simulation;

/** All disks are equally slow, and state on them keeps falling due, so batches take seconds. */
class SlowDisksTest {
  private final List<String> log = new ArrayList<>();

  /** After a move, a lane loads key groups for seconds before it opens the source. */
  @Test
  void aLaneThatIsBusyWithItsDiskIsNotTakenToLackTheSource() {
    overloaded(1, 600).finish();
    overloadSeveral();
    assertThat(log).anyMatch(line -> line.contains("moving"));
    assertThat(log).noneMatch(line -> line.contains("the source to open"));
  }

  @Test
  void noWorkerIsLeftOut() {
    overloadSeveral();
    assertThat(log.stream().filter(line -> line.contains("is lost")))
        .as("workers that are left out")
        .isEmpty();
  }

  /** Whether one run has a move or leaves a worker out is a matter of its timing. */
  private void overloadSeveral() {
    for (int seed = 1; seed <= 6; seed++) {
      overloaded(seed, 800).sim().runFor(2 * Trial.PATIENCE_MS);
    }
  }

  private Runs.Run overloaded(long seed, int slowdown) {
    Simulation sim = new Simulation(seed);
    sim.logTo(log::add);
    Trial trial = new Trial(sim, Shape.of(4).on(new Machine(new BitSet(), 10_000)));
    Settings settings =
        Runs.settings(Settings.AUTOMATIC, 2_000, Settings.Shuffling.DIRECT).withKeyGroups(32);
    Runs.Run run =
        Runs.paced(trial, new Histories(2_000, 3_000), Traffic.steady(4, 60, 40), settings)
            .until(28);
    trial.cluster().workers().forEach(worker -> worker.machine().disk().slowDown(slowdown));
    return run;
  }
}
