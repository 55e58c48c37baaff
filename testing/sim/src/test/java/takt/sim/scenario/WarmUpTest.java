package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.runtime.Step;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;

/** A job's code on throwaway lanes, before any batch waits for it. */
class WarmUpTest {
  private static final int WORKERS = 3;

  private final Trial trial = Runs.cluster(1, WORKERS);

  /** When lanes made a call that, in these runs, only a warm-up makes. */
  private final List<Long> warmedAtMs = new ArrayList<>();

  @Test
  void aHeavyJobWaitsForAWorkerThatLoadsItLate() {
    Run run = submit(Traffic.steady(6, 12, 500));
    trial
        .cluster()
        .workers()
        .get(2)
        .machine()
        .slowDown(1e7, trial.sim().nanos() / 1_000_000 + 8000);
    assertThat(run.finish().manifests().get(0).blocks()).hasSize(WORKERS);
  }

  @Test
  void theFirstBatchesDoNotWaitForTheFirstCommit() {
    List<Long> begunAtMs = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) ->
            !call.equals("runFirst")
                || ((Step) args[0]).batch() != 2
                || begunAtMs.add(trial.sim().unixMs()));
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(6, 12, 500), 100, 7);
    log.offerDryRun();
    Run run = Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT);
    run.sim().runFor(100);
    trial.await(
        () -> run.ledger().record().originMs() != JobRecord.NO_ORIGIN, 30_000, () -> "no clock");
    JobRecord job = run.ledger().record();
    run.sim().runFor(job.originMs() - run.sim().unixMs());
    SimMachine slow = trial.cluster().workers().get(2).machine();
    slow.freeze();
    run.sim().runFor(350);
    slow.thaw();

    assertThat(begunAtMs).anyMatch(ms -> ms >= job.closesAtMs(2));
    run.finish();
  }

  @Test
  void aLightJobStartsAtOnce() {
    trial.cluster().workers().get(1).machine().runCold(1.1);
    Run run = submit(Traffic.steady(6, 12, 5)).finish();
    assertThat(warmedAtMs).isEmpty();
    assertThat(run.ledger().record().originMs() - run.ledger().record().traits().submittedAtMs())
        .isLessThan(500);
  }

  @Test
  void anUpgradesCodeIsLoadedAndWarmedWhileTheOldCodeRuns() {
    Run run = submit(Traffic.steady(6, 120, 5)).until(40);
    run.owner().upgrade();
    trial.await(() -> !warmedAtMs.isEmpty(), 10_000, () -> "nothing was warmed up");
    assertThat(run.ledger().record().state()).isEqualTo(JobState.RUNNING);
    assertThat(run.ledger().record().latestCode().revision()).isZero();
    // Loading again would now take the code from a loader that breaks every lane.
    Spy.onLanes(
        trial,
        (call, args) -> {
          throw new AssertionError("the code was loaded again");
        });
    run.finish();
    assertThat(run.ledger().record().spec().code().revision()).isEqualTo(1);
  }

  private Run submit(Traffic traffic) {
    Spy.onLanes(trial, (call, args) -> true, () -> warmedAtMs.add(trial.sim().unixMs()));
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    log.offerDryRun();
    log.setCost(20_000);
    return Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT);
  }
}
