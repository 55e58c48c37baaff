package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** A job goes on without a worker that cannot read its source, or says why it stands still. */
class StandstillTest {
  private final Trial trial = Runs.cluster(1, 4);
  private final List<SimNode> workers = trial.cluster().workers();

  @Test
  void aWorkerThatAloneCannotReadIsLeftOutUntilItCan() {
    Run run = submit(SimLog.Kind.PACED, 1400).until(20);
    assertThat(job().waitingFor()).isEmpty();
    long cutAtMs = run.sim().unixMs();
    Runnable mend = log(run).cutOff(workers.get(2).machine());

    run.until(900);
    assertThat(run.catchUpMs(cutAtMs)).isBetween(1L, 10_000L);
    assertThat(job().workers()).isEqualTo(3);
    assertThat(job().waitingFor()).isEmpty();

    long mendedAtMs = run.sim().unixMs();
    mend.run();
    run.until(1100);
    assertThat(job().workers()).isEqualTo(4);
    assertThat(run.finish().catchUpMs(mendedAtMs)).isZero();
  }

  @Test
  void aWorkerWhoseReaderWaitsByChoiceStaysUntilItWaitsForAnotherReason() {
    Run run = submit(SimLog.Kind.PACED, 600).until(20);
    log(run).setPatient(true);
    log(run).cutOff(workers.get(2).machine());
    passMs(run, 20_000);
    assertThat(job().workers()).isEqualTo(4);
    assertThat(job().waitingFor()).contains("ends by itself");

    log(run).setPatient(false);
    passMs(run, 1_500);
    assertThat(job().workers()).isEqualTo(4);
    run.until(400);
    assertThat(job().workers()).isEqualTo(3);
    run.finish();
  }

  private void passMs(Run run, long ms) {
    long untilMs = run.sim().unixMs() + ms;
    trial.await(() -> run.sim().unixMs() >= untilMs, 2 * ms, () -> "time stands still");
  }

  @Test
  void aWorkerWhoseReadsFailIsLeftOut() {
    Run run = submit(SimLog.Kind.UNPACED, 3000).until(20);
    log(run).cutOff(workers.get(1).machine());
    // A few more commits would prove nothing, since hundreds of batches may have been read ahead.
    trial.await(() -> run.ledger().head().ended(), 10_000, () -> "the job stands still");
    assertThat(Runs.clusterView(trial).events().toString()).contains("without w1");
    run.finish();
  }

  /** Two workers accuse each other equally, so for one of the two the first verdict is wrong. */
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "2, 40"})
  void ofTwoWorkersThatAccuseEachOtherTheSoundOneGetsTheJob(int cutOff, int records) {
    Trial three = Runs.cluster(1, 3);
    List<SimNode> all = three.cluster().workers();
    Run run = Runs.paced(three, new Fraud(500), Traffic.steady(6, 250, records), Runs.ONE_ATTEMPT);
    log(run.until(20)).cutOff(all.get(0).machine());
    run.until(100);
    long cutAtMs = run.sim().unixMs();
    run.sim()
        .network()
        .cut(
            List.of(all.get(cutOff).machine()),
            List.of(all.get(0).machine(), all.get(3 - cutOff).machine()));
    assertThat(run.until(240).catchUpMs(cutAtMs)).isBetween(1L, 7_000L);
  }

  @Test
  void whereNoWorkerCanReadAllStayAndTheJobSaysWhy() {
    Run run = submit(SimLog.Kind.PACED, 400).until(20);
    List<Runnable> mends = workers.stream().map(w -> log(run).cutOff(w.machine())).toList();
    run.sim().runFor(4000);
    assertThat(job().waitingFor())
        .matches("w\\d and 3 more wait for the log, which is out of reach, since .*Z\\. Check .*");

    run.sim().runFor(20_000);
    mends.forEach(Runnable::run);
    run.until(300);
    assertThat(job().waitingFor()).isEmpty();
    assertThat(run.finish().ledger().record().fence().attempt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnOutageAJobWaitsForWorkersThatCanHoldItsState(boolean newLeader) {
    Trial small = new Trial(new Simulation(1), Shape.of(5).on(new Machine(new BitSet(), 40_000)));
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.DIRECT);
    Run job = Runs.paced(small, new Fraud(5_000), Traffic.steady(4, 250, 20), settings).until(100);
    List<SimNode> all = small.cluster().workers();
    all.forEach(worker -> worker.machine().kill());
    if (newLeader) {
      small.cluster().leader().machine().kill();
    }
    all.subList(0, 2).forEach(SimNode::start);
    small.sim().runFor(15_000);
    assertThat(job.ledger().head().committed()).isLessThan(105);
    assertThat(Runs.clusterView(small).jobs().get(0).waitingFor())
        .contains("more workers, since its state");

    all.forEach(SimNode::start);
    job.finish();
  }

  @Test
  void aJobWithoutWorkersSaysSo() {
    Run run = submit(SimLog.Kind.PACED, 200).until(20);
    workers.forEach(worker -> worker.machine().kill());
    run.sim().runFor(4000);
    assertThat(job().waitingFor()).startsWith("The job waits for workers to load the job, since");
    workers.forEach(SimNode::start);
    run.finish();
  }

  private Run submit(SimLog.Kind kind, int batches) {
    return Runs.submit(
        trial, new Fraud(500), kind, Traffic.steady(8, batches, 1), Settings.DEFAULT);
  }

  private static SimLog log(Run run) {
    return run.owner().job().log();
  }

  private ClusterView.Job job() {
    List<ClusterView> answers = new ArrayList<>();
    trial.cluster().ask(Admin::clusterView, (clusterView, failure) -> answers.add(clusterView));
    trial.await(() -> !answers.isEmpty(), 1000, () -> "the leader did not answer");
    return answers.get(0).jobs().get(0);
  }
}
