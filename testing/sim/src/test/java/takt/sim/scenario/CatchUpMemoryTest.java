package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.engine.worker.host.LogFollowers;
import takt.runtime.Step;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A heap that is full while a job catches up fails no job, unless one batch at a time fills it. */
class CatchUpMemoryTest {
  private static final int BACKLOG = 600;
  private static final Traffic TRAFFIC = Traffic.steady(4, BACKLOG + 300, 1);

  private final Trial trial = Runs.cluster(1, 2);
  private final List<Runnable> alarm = new ArrayList<>();

  @BeforeEach
  void addAWorkerWhoseHeapFills() {
    WorkerConfig config = new WorkerConfig("full", "full", 1, 0);
    trial
        .cluster()
        .add(
            config.id(),
            config.host(),
            world -> {
              Worker worker =
                  new Worker(world, config, trial.cluster().loader(), LogFollowers.NONE);
              alarm.add(() -> world.loop().execute(() -> worker.shedJob(1 << 30)));
            });
  }

  @Test
  void theJobGoesOnOneBatchAtATime() {
    long[] latestBegun = {0};
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("runFirst")) {
            latestBegun[0] = ((Step) args[0]).batch();
          }
          return true;
        });
    Run run = behind().until(50);
    assertThat(latestBegun[0]).isGreaterThan(run.ledger().head().committed() + 1);
    alarm.get(0).run();
    for (int batch = 200; batch < 300; batch++) {
      run.until(batch);
      assertThat(latestBegun[0]).isLessThanOrEqualTo(run.ledger().head().committed() + 1);
    }
    run.finish();
  }

  @Test
  void aNeighbourThatIsGivenUpInItsPlaceGoesOnToo() {
    Run neighbour =
        Runs.paced(trial, new Fraud(5_000), Traffic.steady(4, 400, 20), Runs.ONE_ATTEMPT).until(60);
    behind().until(50);
    alarm.get(0).run();

    neighbour.finish();
  }

  @Test
  void aHeapThatFillsEvenSoFailsIt() {
    Run run = behind().until(50);
    alarm.get(0).run();
    trial.sim().runFor(11_000);
    assertThat(run.ledger().head().committed()).isBetween(100L, (long) BACKLOG);
    alarm.get(0).run();

    assertThatThrownBy(run::finish).hasMessageContaining("full ran out of memory");
  }

  private Run behind() {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, TRAFFIC, 100, 7);
    log.setBacklog(BACKLOG);
    log.setCost(15_000_000);
    return Runs.submit(trial, new Fraud(5), log, Runs.ONE_ATTEMPT.withSpread(-1));
  }
}
