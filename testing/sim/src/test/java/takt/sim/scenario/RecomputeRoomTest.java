package takt.sim.scenario;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.store.BlockRef;
import takt.testsupport.KnownBug;

class RecomputeRoomTest {
  /** With four times the heap, the output is made again. */
  @Test
  @KnownBug(id = "U11", failsWith = "does not fit beside the work")
  void outputIsMadeAgainInTheHeapsThatItsJobRunsIn() {
    Shape usual = Shape.of(2);
    Shape oneCopy =
        new Shape(2, 1, 1, 2, 1, usual.keptBytes(), usual.machine(), usual.hotRecordsPerMs());
    Trial trial = new Trial(new Simulation(1), oneCopy);
    trial.sim().setHeapBytes(4 << 20);
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
    Run run =
        Runs.paced(trial, new Fraud(1_000_000), Traffic.steady(2, 10_000, 50), settings).until(90);
    List<BlockRef> blocks = run.manifests().get(85).blocks();
    Map<BlockRef, byte[]> before = FirstReleaseOutputTest.fetch(trial, "before", blocks);

    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));

    FirstReleaseOutputTest.assertServedAsBefore(trial, blocks, before);
  }
}
