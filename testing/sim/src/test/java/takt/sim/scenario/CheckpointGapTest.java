package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Twin;
import takt.engine.log.Head;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.sim.workload.Tallies;

/** Checkpoints keep their gap, whatever the batches are and however often attempts begin. */
class CheckpointGapTest {
  private static final Traffic TRAFFIC = Traffic.steady(4, 100_000, 1);

  private final Trial trial = Runs.cluster(1, 4);

  @ParameterizedTest
  @CsvSource({
    "100, 1000, OFF",
    "100, 1000, ON",
    "1000, 1000, OFF",
    "1000, 5000, OFF",
    "1000, 5000, ON",
    "2000, 5000, OFF",
    "8000, 8000, OFF",
    "8000, 8000, ON",
    "8000, 1000, OFF"
  })
  void theSettingHoldsForAnyBatch(long intervalMs, long checkpointMs, Twin twin) {
    Run run = paced(settings(intervalMs, checkpointMs).withTwin(twin));
    assertThat(longestGapMs(run, step -> {}))
        .isLessThan(Math.max(intervalMs, checkpointMs) * 5 / 4 + 1);
    assertThat(run.view().twinWorkers() > 0).isEqualTo(twin == Twin.ON);
  }

  @Test
  void itHoldsInALoadByTheClock() {
    Run run = Runs.paced(trial, new Refit(5, 20), TRAFFIC, settings(2000, 4000)).until(0);
    assertThat(longestGapMs(run, step -> {})).isLessThan(5000);
  }

  @Test
  void itHoldsForHeavyBatchesWithoutAClock() {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, TRAFFIC, 100, 7);
    log.setCost(1_000_000_000);
    Run run = Runs.submit(trial, new Tallies(9), log, settings(100, 8000)).until(0);
    assertThat(longestGapMs(run, step -> {})).isLessThan(13_000);
  }

  @ParameterizedTest
  @CsvSource({"100, 5, OFF", "100, 5, ON", "1000, 3, OFF", "1000, 80, OFF"})
  void newParametersPutNoneOff(long intervalMs, int everySteps, Twin twin) {
    Run run = paced(settings(intervalMs, 5000).withTwin(twin));
    IntConsumer set =
        step -> {
          if (step % everySteps == 0) {
            run.owner().setParameter("factor", Integer.toString(100 + step));
          }
        };
    assertThat(longestGapMs(run, set)).isLessThan(7000);
    requireRightAfterAColdStart(run);
  }

  @Test
  void newParametersLetARebuildFinish() {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, TRAFFIC, 100, 7);
    log.setCost(15_000_000);
    Run run = Runs.submit(trial, new Tallies(9), log, settings(100, 20_000)).until(130);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    for (int second = 0; second < 10; second++) {
      run.owner().setParameter("factor", Integer.toString(100 + second));
      trial.sim().runFor(1000);
    }
    assertThat(run.ledger().head().committed()).isGreaterThan(220);
  }

  @Test
  void inTheEndEvenOneThatTakesLongerThanTheyWait() {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, TRAFFIC, 100, 7);
    Run run = Runs.submit(trial, new Tallies(9), log, settings(100, 600_000)).until(500);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    log.setCost(30_000_000);
    trial.cluster().workers().forEach(SimNode::start);
    for (int value = 100; value < 120; value++) {
      trial.sim().runFor(2000);
      String json = Integer.toString(value);
      trial.cluster().ask(admin -> admin.setParameter("job0", "factor", json), (from, why) -> {});
    }
    assertThat(run.ledger().head().committed()).isGreaterThan(510);
  }

  @ParameterizedTest
  @CsvSource({"100, 8, OFF", "2000, 50, OFF", "2000, 50, ON"})
  void norDoesAWorkerThatKeepsCrashing(long intervalMs, int everySteps, Twin twin) {
    Run run = paced(settings(intervalMs, 5000).withTwin(twin));
    IntConsumer crash =
        step -> {
          if (step % everySteps == 0) {
            SimNode worker = trial.cluster().workers().get(step / everySteps % 4);
            worker.machine().kill();
            worker.start();
          }
        };
    assertThat(longestGapMs(run, crash)).isLessThan(8000);
    requireRightAfterAColdStart(run);
  }

  /** Such a state's checkpoint is spread over longer than any of these attempts lasts. */
  @Test
  void norDoAllWorkersOfALargerState() {
    Settings usual = Settings.DEFAULT.withTwin(Twin.OFF).withSpread(1);
    Run run =
        Runs.paced(trial, new Fraud(1_000_000), Traffic.steady(1, 100_000, 150), usual).until(450);

    for (int crashes = 0; crashes < 10; crashes++) {
      trial.cluster().workers().forEach(worker -> worker.machine().kill());
      trial.sim().runFor(3000);
      trial.cluster().workers().forEach(SimNode::start);
      trial.sim().runFor(5000);
    }

    Head head = run.ledger().head();
    assertThat(head.committed()).isGreaterThan(1200);
    assertThat(head.committed() - head.checkpoint().batch()).isLessThan(600);
  }

  @ParameterizedTest
  @CsvSource({"7, 3600000", "100, 3600000", "100, 1000"})
  void aBacklogOfLongBatchesEndsWithACheckpoint(long batches, long checkpointMs) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, TRAFFIC, 3_600_000, 7);
    log.setBacklog(batches);
    log.setCost(30_000_000);
    Run run = Runs.submit(trial, new Tallies(9), log, settings(3_600_000, checkpointMs));
    run.until(batches - 1).sim().runFor(20_000);
    assertThat(run.ledger().head().checkpoint().batch()).isEqualTo(batches - 1);
  }

  @Test
  void aCheckpointThatHangsDelaysNoLongBatch() {
    Spy.onLanes(trial, (call, args) -> !call.equals("continueCheckpoint"));
    Run run = paced(settings(3000, 3000)).until(2);
    assertThat(run.ledger().head().checkpoint().batch()).isNegative();
    assertThat(run.commits()).allMatch(commit -> Run.latencyMs(commit) < 400);
  }

  private Run paced(Settings settings) {
    return Runs.paced(trial, new Tallies(9), TRAFFIC, settings).until(0);
  }

  private static Settings settings(long intervalMs, long checkpointMs) {
    return new Settings(
            intervalMs, 0, 0, checkpointMs, Settings.DAY_MS, Settings.Shuffling.DIRECT, true)
        .withTwin(Twin.OFF);
  }

  /** Runs for 400 steps of 100 ms, and gives the longest time in which no checkpoint counted. */
  private long longestGapMs(Run run, IntConsumer atStep) {
    long longest = 0;
    long countedAt = 0;
    for (int step = 1; step <= 400; step++) {
      Head before = run.ledger().head();
      atStep.accept(step);
      trial.sim().runFor(100);
      longest = Math.max(longest, step - countedAt);
      if (run.ledger().head().checkpoint().batch() > before.checkpoint().batch()) {
        countedAt = step;
      }
    }
    return 100 * longest;
  }

  /** The judge compares each later batch with the plain loop's. */
  private void requireRightAfterAColdStart(Run run) {
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    run.until(run.ledger().head().committed() + 5);
  }
}
