package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.engine.log.Checkpoint;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;

/** Each loss puts the last checkpoint in doubt, so the next takes its place on the same side. */
class CheckpointRoomTest {
  private final Trial trial = Runs.cluster(1, 4);
  private int losses;

  @Test
  void disksLevelOffWhileWorkersKeepFailing() {
    Run run = Runs.paced(trial, new Fraud(5000), Traffic.steady(2, 100_000, 10), Runs.ONE_ATTEMPT);
    loseWorkers(8);
    Checkpoint older = run.ledger().head().older();
    long earlyBytes = checkpointBytes();
    loseWorkers(12);

    assertThat(run.ledger().head().older()).isEqualTo(older);
    assertThat(checkpointBytes()).isLessThan(earlyBytes * 3 / 2);
    trial.sim().runFor(3_000);
    run.owner().request(Owner.Wish.STOP);
    trial.await(() -> !run.ledger().record().state().isActive(), 60_000, () -> "it runs");
    trial.audit();
  }

  private void loseWorkers(int count) {
    for (int i = 0; i < count; i++) {
      trial.sim().runFor(7_000);
      SimNode worker = trial.cluster().workers().get(++losses % 4);
      worker.machine().kill();
      trial.sim().after(2_000, worker::start);
    }
  }

  private long checkpointBytes() {
    long bytes = 0;
    for (SimNode worker : trial.cluster().workers()) {
      SimDisk disk = worker.machine().disk();
      bytes +=
          disk.names().stream()
              .filter(n -> n.contains("CHECKPOINT"))
              .mapToLong(disk::sizeBytes)
              .sum();
    }
    return bytes;
  }
}
