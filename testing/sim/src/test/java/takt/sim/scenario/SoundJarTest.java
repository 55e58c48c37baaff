package takt.sim.scenario;

import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Fence;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.WordCount;
import takt.simworld.SimMachine;

/** A job from a jar recovers as quickly as any, however many workers it loses in a row. */
class SoundJarTest {
  enum Fault {
    KILL,
    FREEZE
  }

  /** Each fault meets the attempt that the one before has caused. The workers stay away. */
  @ParameterizedTest
  @CsvSource({"KILL, 3", "KILL, 6", "FREEZE, 3", "FREEZE, 6"})
  void itCatchesUpAfterLossesInARow(Fault fault, int losses) {
    Trial trial = Runs.cluster(1, 10);
    Run run = submit(trial);

    for (SimNode worker : trial.cluster().workers().subList(0, losses)) {
      Fence before = run.ledger().record().fence();
      strike(worker.machine(), fault);
      trial.await(
          () -> !run.ledger().record().fence().equals(before), 5_000, () -> "it is held back");
      trial.sim().runFor(30);
    }
    long committed = run.ledger().head().committed();

    trial.await(
        () -> run.ledger().head().committed() > committed + 20, 5_000, () -> "it is held back");
    run.finish();
  }

  private static void strike(SimMachine machine, Fault fault) {
    switch (fault) {
      case KILL -> machine.kill();
      case FREEZE -> machine.freeze();
    }
  }

  private static Run submit(Trial trial) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 200, 20), 100, 7);
    SimJob job = new SimJob("jar", new WordCount(300, 60_000), log, Runs.ONE_ATTEMPT, 100);
    return new Run(trial, trial.submit(job), new ArrayList<>()).until(10);
  }
}
