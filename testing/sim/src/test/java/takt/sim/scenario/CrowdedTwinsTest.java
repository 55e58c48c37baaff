package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import takt.base.Kernel;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** Twins on a machine with more workers than cores, where some workers are spares. */
class CrowdedTwinsTest {
  @Test
  void aSpareThatTakesALostWorkersPlaceLeavesTheHalvesAsTheyAre() {
    Machine shared =
        new Machine(BitSet.valueOf(new long[] {0xff}), Long.MAX_VALUE, new Kernel(1, 1, 1));
    Trial trial = new Trial(new Simulation(1), Shape.of(12).on(shared));
    Settings twins = Settings.DEFAULT.withTwin(Settings.Twin.ON).withSpread(Settings.ALL_WORKERS);
    Runs.Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 200, 4), twins).until(60);
    var roster = trial.cluster().roster();
    assertThat(roster.spares().cardinality()).isPositive();
    String lost = roster.member(roster.placed()[1]).id();
    trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(lost))
        .forEach(worker -> worker.machine().kill());
    run.until(180);
    assertThat(Runs.clusterView(trial).events().toString())
        .contains("a twin is repaired")
        .containsOnlyOnce("a twin starts")
        .doesNotContain("not needed");
  }
}
