package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** A resumed job commits, and its sink removes and forgets records, before the first look. */
class OtherPublishersTest {
  private static final int BATCHES = 400;

  private final Trial trial = Runs.cluster(1, 8);
  private final List<SimNode> workers = trial.cluster().workers();
  private Run run;
  private SimSink sink;

  @Test
  void rowsOfAPublisherThatWasFrozenThroughAStopAreNotWrittenAgain() {
    submit(Settings.Twin.OFF);
    run.until(43);
    SimNode frozen =
        workers.stream()
            .filter(each -> sink.lastWriters().containsValue(each.machine().address()))
            .findFirst()
            .orElseThrow();
    frozen.machine().freeze();
    run.until(100);
    stop();
    long listed = sink.nextListed();

    Scar.CUT_FROM_COORDINATORS.inflict(trial, frozen);
    Fence first = resumeUnheard(workers.stream().filter(each -> !each.equals(frozen)).toList());
    frozen.machine().thaw();
    trial.await(() -> sink.nextListed() > listed, 5_000, () -> "the old publisher writes nothing");
    frozen.machine().kill();

    assertWaitsOnceForgotten(first);
  }

  @Test
  void norAreThoseOfPartnersThatHaveComeAndGone() {
    submit(Settings.Twin.ON);
    run.until(43);
    stop();
    long listed = sink.nextListed();

    Fence first = resumeUnheard(workers);
    run.paired(30_000);
    List<SimNode> partners =
        run.view().pairs().stream().map(pair -> run.worker(pair.get(1))).toList();
    partners.forEach(worker -> sink.hearCallsOf(worker.machine().address()));
    trial.await(() -> sink.nextListed() > listed, 5_000, () -> "the partners write nothing");
    partners.forEach(worker -> worker.machine().kill());
    trial.await(() -> run.view().twinWorkers() == 0, 5_000, () -> "the partners stay");

    assertWaitsOnceForgotten(first);
  }

  @Test
  void thoseOfAnEarlierRunsPartnersHoldUpNoResume() {
    submit(Settings.Twin.ON);
    run.until(1);
    run.paired(30_000);
    run.until(100);
    stop();
    sink.purge(0, 3);
    run.owner().request(Owner.Wish.RUN);
    run.finish();

    assertThat(sink.nextListed()).isEqualTo(BATCHES);
  }

  @Test
  void aResumedJobGoesOnThoughItCommitsBeforeItsFirstLook() {
    assertGoesOnAfter(Settings.Twin.OFF, () -> {});
  }

  @Test
  void soDoesOneWhoseAttemptIsReplacedBeforeThatLook() {
    assertGoesOnAfter(
        Settings.Twin.OFF,
        () -> {
          Fence first = run.ledger().record().fence();
          workers.get(workers.size() - 1).machine().kill();
          trial.await(
              () -> first.isBelow(run.ledger().head().writtenBy()),
              5_000,
              () -> "no other attempt commits");
        });
  }

  @Test
  void soDoesOneWhosePairsFormBeforeThatLook() {
    assertGoesOnAfter(
        Settings.Twin.ON,
        () -> {
          run.paired(30_000);
          trial.sim().runFor(500);
        });
  }

  private void assertGoesOnAfter(Settings.Twin twin, Runnable beforeTheLook) {
    submit(twin);
    run.until(43);
    stop();
    sink.purge(0, 3);
    resumeUnheard(workers);
    beforeTheLook.run();
    workers.forEach(worker -> sink.hearCallsOf(worker.machine().address()));
    run.until(200);

    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).isEmpty();
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(BATCHES);
  }

  private void submit(Settings.Twin twin) {
    run =
        Runs.paced(
            trial, new Fraud(500), Traffic.steady(6, BATCHES, 10), Settings.DEFAULT.withTwin(twin));
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(1, true, 1_000, 2, 1 << 20));
  }

  private void stop() {
    run.owner().request(Owner.Wish.STOP);
    trial.await(
        () -> run.ledger().record().state() == JobState.STOPPED, 30_000, () -> "it does not stop");
    trial.sim().runFor(1_000);
  }

  /** Returns the attempt that commits first. */
  private Fence resumeUnheard(List<SimNode> unheard) {
    unheard.forEach(worker -> sink.dropCallsOf(worker.machine().address()));
    long committed = run.ledger().head().committed();
    run.owner().request(Owner.Wish.RUN);
    return run.until(committed + 1).ledger().head().writtenBy();
  }

  private void assertWaitsOnceForgotten(Fence first) {
    trial.sim().runFor(100);
    long listed = sink.nextListed();
    for (int log = 0; log < sink.logCount(); log++) {
      sink.purge(log, 0);
    }
    workers.forEach(worker -> sink.hearCallsOf(worker.machine().address()));
    trial.sim().runFor(6_000);

    assertThat(run.ledger().record().fence()).as("the attempt").isEqualTo(first);
    assertThat(sink.nextListed()).as("the first batch that is not listed").isEqualTo(listed);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor())
        .contains("removed unchecked records");
    sink.acceptRepeats();
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(BATCHES);
  }
}
