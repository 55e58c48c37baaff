package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.meta.Protection;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** When a job has its second copy, and what its status says of that. */
class ProtectionTest {
  @Test
  void bothCopiesStartBeforeTheClock() {
    Trial trial = Runs.cluster(1, 8);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 20, 400), 100, 7);
    log.offerDryRun();
    Run run = Runs.submit(trial, new Fraud(500), log, Settings.DEFAULT);
    run.sim().runFor(100);
    trial.await(
        () -> run.ledger().record().originMs() != JobRecord.NO_ORIGIN, 30_000, () -> "no clock");
    run.sim().runFor(run.ledger().record().originMs() - run.sim().unixMs());

    assertThat(job(run).workers()).isEqualTo(4);
    assertThat(job(run).twinWorkers()).isEqualTo(4);
    trial.cluster().workers().get(0).machine().freeze();
    assertThat(run.until(15).catchUpMs(0)).isZero();
  }

  @Test
  void oneBusyLaneCostsNoProtection() {
    Run run = submit(1, Settings.DEFAULT).until(60);
    assertThat(protection(run)).isEqualTo(Protection.WHOLE);
    run.owner().job().log().setCost(27_000_000);
    List<Integer> workers = new ArrayList<>();
    for (int second = 0; second < 25; second++) {
      run.sim().runFor(1000);
      workers.add(job(run).workers());
    }

    assertThat(run.catchUpMs(0)).isPositive();
    assertThat(workers).containsOnly(4);
    assertThat(job(run).twinWorkers()).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ON"})
  void protectionReturnsSoonAfterEachSurge(Settings.Twin twin) {
    Run run = submit(8, Settings.DEFAULT.withTwin(twin)).until(60);
    for (int surge = 0; surge < 2; surge++) {
      run.owner().job().log().setCost(20_000_000);
      run.sim().runFor(15_000);
      assertThat(job(run).workers()).isEqualTo(8);
      assertThat(protection(run).state()).isEqualTo(Protection.State.MISSING);
      assertThat(protection(run).why()).containsAnyOf("needs all workers", "too few");

      run.owner().job().log().setCost(0);
      run.sim().runFor(15_000);
      assertThat(protection(run)).isEqualTo(Protection.WHOLE);
    }
  }

  @Test
  void protectionReturnsSoonIfOnlyOneWorkerMustGiveItsKeyGroupsAway() {
    Settings paired = Settings.DEFAULT.withTwin(Settings.Twin.ON);
    Run run = Runs.paced(Runs.cluster(1, 8), new Fraud(500), Traffic.steady(8, 1000, 4), paired);
    var away = run.until(60).trial().cluster().workers().subList(5, 8);
    away.forEach(worker -> worker.machine().kill());
    // The move in the surge teaches the job that its pauses are long.
    for (long costNanos : new long[] {20_000_000, 9_000_000}) {
      run.owner().job().log().setCost(costNanos);
      run.sim().runFor(20_000);
    }
    away.forEach(worker -> worker.start());
    run.sim().runFor(5000);
    assertThat(job(run).workers()).isEqualTo(5);

    run.owner().job().log().setCost(5_000_000);
    run.sim().runFor(30_000);
    assertThat(job(run).workers()).isEqualTo(4);
    assertThat(protection(run)).isEqualTo(Protection.WHOLE);
  }

  @Test
  void theStatusTellsAChoiceFromALack() {
    assertThat(protection(submit(8, Runs.ONE_ATTEMPT).until(20)))
        .isEqualTo(Protection.off("it was submitted with --twin off"));

    Run few = Runs.paced(Runs.cluster(1, 3), new Fraud(500), traffic(8), Settings.DEFAULT);
    assertThat(protection(few.until(20)).state()).isEqualTo(Protection.State.OFF);

    Run run = submit(8, Settings.DEFAULT).until(20);
    run.trial().cluster().workers().get(0).machine().kill();
    assertThat(protection(run.until(60)).state()).isEqualTo(Protection.State.MISSING);
    assertThat(protection(run).why()).startsWith("fewer than 8 machines");
  }

  private static Run submit(int partitions, Settings settings) {
    return Runs.paced(Runs.cluster(1, 8), new Fraud(500), traffic(partitions), settings);
  }

  private static Traffic traffic(int partitions) {
    return Traffic.steady(partitions, 1000, 4);
  }

  private static ClusterView.Job job(Run run) {
    return Runs.clusterView(run.trial()).jobs().get(0);
  }

  private static Protection protection(Run run) {
    return requireNonNull(job(run).protection());
  }
}
