package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.engine.worker.host.LogFollowers;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;

class TableMemoryTest {
  @Test
  void aHeapThatATableHasFilledFailsItsJobAndNotTheOneWithMostState() {
    Trial trial = Runs.cluster(1, 3);
    List<Runnable> alarm = new ArrayList<>();
    WorkerConfig config = new WorkerConfig("full", "full", 1, 0);
    trial
        .cluster()
        .add(
            config.id(),
            config.host(),
            world -> {
              Worker worker =
                  new Worker(world, config, trial.cluster().loader(), LogFollowers.NONE);
              alarm.add(() -> world.loop().execute(() -> worker.shedJob(500)));
            });
    Run table =
        Runs.paced(trial, new Enriched(300, 0), Traffic.steady(8, 100, 3), Runs.ONE_ATTEMPT);
    Run sound =
        Runs.paced(trial, new Fraud(5_000), Traffic.steady(4, 100, 20), Runs.ONE_ATTEMPT).until(70);
    alarm.get(0).run();
    assertThatThrownBy(table::finish)
        .hasMessageContainingAll("job0 failed", "this job's broadcast tables took");
    table.owner().leave();
    // Not sound.finish(), which would wait for the failed job too.
    trial.await(sound.owner()::isContent, 2 * Trial.PATIENCE_MS, sound.owner()::toString);
  }
}
