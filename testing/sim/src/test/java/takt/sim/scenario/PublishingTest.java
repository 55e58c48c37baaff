package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Manifest;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;

/** What publishing promises beyond the checks that every seed makes. */
class PublishingTest {
  private static final Settings SETTINGS = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);

  private final Trial trial = Runs.cluster(1, 6);
  private final List<SimNode> workers = trial.cluster().workers();
  private Run run;
  private SimSink sink;

  @Test
  void aWorkerThatAloneCannotReachTheSinkHoldsItUpOnceAndBriefly() {
    submit(6, 900);
    run.until(10);
    sink.setCutOff(workers.get(2).machine().address(), true);
    assertThat(longestStallMs(70_000)).isBetween(1_000L, 10_000L);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(2);

    sink.setCutOff(workers.get(2).machine().address(), false);
    trial.await(
        () -> Runs.clusterView(trial).jobs().get(0).workers() == 6,
        15_000,
        () -> "the worker was not taken back");
    run.finish();
  }

  @Test
  void aWorkerWhoseTriesOfTheSinkHangIsTakenBackOnceANewOneSucceeds() {
    submit(6, 900);
    run.until(10);
    String address = workers.get(2).machine().address();
    sink.setCutOff(address, true);
    sink.setReachTime(address, 3_600_000);
    trial.sim().runFor(20_000);
    assertThat(Runs.clusterView(trial).jobs().get(0).workers()).isEqualTo(5);

    sink.setCutOff(address, false);
    sink.setReachTime(address, 0);
    trial.await(
        () -> Runs.clusterView(trial).jobs().get(0).workers() == 6,
        45_000,
        () -> "the worker was not taken back");
    run.finish();
  }

  @ParameterizedTest
  @EnumSource(
      value = Settings.Twin.class,
      names = {"ON", "OFF"})
  void theStatusSaysThatSlowWritesKeepTheSinkBehind(Settings.Twin twin) {
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 300, 10), SETTINGS.withTwin(twin));
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(2, true, 1_000, 2, 1 << 20));
    sink.setAppendTime(250);
    run.until(150);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains("writes are slow");

    sink.setAppendTime(0);
    run.until(220);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).isEmpty();
    run.finish();
  }

  @Test
  void aJobFailsAtOnceIfItsSinkHasTooManyLogs() {
    submit(15_000, 150);

    assertThatThrownBy(run::finish)
        .hasMessageContaining("Submit the job with a sink of fewer logs");
  }

  @Test
  void aStopThatWaitsForTheSinkCanBeTakenBack() {
    submit(1, 150);
    run.until(10);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    run.until(20).owner().request(Owner.Wish.STOP);
    run.sim().runFor(3_000);
    assertThat(run.ledger().record().state()).isEqualTo(JobState.STOPPING);
    run.owner().request(Owner.Wish.RUN);
    run.until(100);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), false));
    run.finish();
  }

  @Test
  void aFirstPublisherThatNeverReachesTheSinkIsReplaced() {
    submit(1, 150);
    sink.setCutOff(workers.get(0).machine().address(), true);
    assertThat(longestStallMs(14_000)).isBetween(1_000L, 10_000L);
    run.finish();
  }

  @Test
  void aStoppingJobForgetsAnOutageOfItsSourceAndGoesOnWithoutAWorkerThatCannotPublish() {
    submit(6, 900);
    run.until(10);
    sink.setCutOff(workers.get(2).machine().address(), true);
    run.sim().runFor(500);
    var log = run.owner().job().log();
    List<Runnable> mends = workers.stream().map(worker -> log.cutOff(worker.machine())).toList();
    run.sim().runFor(2000);
    run.owner().request(Owner.Wish.STOP);
    run.sim().runFor(2000);
    assertThat(run.ledger().record().state()).isEqualTo(JobState.STOPPING);

    mends.forEach(Runnable::run);
    trial.await(
        () -> run.ledger().record().state() == JobState.STOPPED,
        10_000,
        () -> "the job is still stopping");
  }

  @Test
  void aSinkThatIsAwayHoldsUpTheJobsEndAndNoOtherSink() {
    run = Runs.paced(trial, new Enriched(20, 0), Traffic.steady(8, 100, 3), SETTINGS);
    var layout = new SimSink.Layout(2, true, 1_000, 2, 1 << 20);
    List<SimSink> sinks = Sinks.addFor(trial, run.owner(), layout, "folded", "priced");
    run.until(10);
    workers.forEach(worker -> sinks.get(1).setCutOff(worker.machine().address(), true));
    trial.sim().runFor(20_000);
    assertThat(sinks.get(0).nextListed()).isEqualTo(100);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains("output 'priced'");
    assertThat(run.ledger().record().state()).isEqualTo(JobState.RUNNING);

    workers.forEach(worker -> sinks.get(1).setCutOff(worker.machine().address(), false));
    run.finish();
    assertThat(sinks.get(1).nextListed()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobThatEndsAfterWaitingForItsSinkShowsTheAttemptThatRanLast(int recoveries) {
    submit(1, 30);
    run.until(10);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    trial.sim().runFor(10_000);
    assertThat(run.ledger().head().ended()).isTrue();
    workers.subList(0, recoveries).forEach(worker -> worker.machine().kill());
    trial.sim().runFor(10_000);
    var running = run.ledger().record().lastAttempt();
    assertThat(running.attempt()).isEqualTo(1 + recoveries);

    run.owner().request(Owner.Wish.CANCEL);
    trial.await(() -> !run.ledger().record().state().isActive(), 5_000, () -> "it still runs");
    assertThat(run.ledger().record().lastAttempt()).isEqualTo(running);
  }

  @Test
  void aJobThatFinishesWithoutAFaultShowsItsFirstAttempt() {
    submit(1, 30);
    run.finish();
    assertThat(run.ledger().record().state()).isEqualTo(JobState.FINISHED);
    assertThat(run.ledger().record().lastAttempt().attempt()).isOne();
  }

  @Test
  void aSinkThatNobodyReachesIsNamedAndCostsNoWorker() {
    submit(1, 100);
    run.until(10);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    trial.sim().runFor(20_000);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains("the simulated sink");
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(1);
    assertThat(run.ledger().record().state())
        .as("not finished before it is published")
        .isEqualTo(JobState.RUNNING);

    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), false));
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(100);
  }

  /** Each outage ends at another point between two of the publisher's tries. */
  @Test
  void theEndOfAnOutageOfTheSinkCostsNoWorker() {
    submit(1, 20_000);
    run.until(10);
    for (int outageMs = 3_000; outageMs < 9_000; outageMs += 50) {
      workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
      trial.sim().runFor(outageMs);
      workers.forEach(worker -> sink.setCutOff(worker.machine().address(), false));
      trial.sim().runFor(2_000);
      assertThat(run.ledger().record().fence().attempt())
          .as("the attempt after an outage of %d ms", outageMs)
          .isOne();
    }
  }

  @Test
  void aFirstPublisherThatIsOnlySlowToReachTheSinkIsKept() {
    submit(1, 150);
    sink.setReachTime(workers.get(0).machine().address(), 8_000);
    workers.subList(1, 6).forEach(each -> sink.setReachTime(each.machine().address(), 3_000));
    run.finish();
    assertThat(run.ledger().record().lastAttempt().attempt()).isOne();
  }

  @Test
  void aSlowOpeningOfTheSinkOutlastsNewAttempts() {
    submit(1, 300);
    workers.forEach(each -> sink.setReachTime(each.machine().address(), 8_000));
    for (int restart = 0; restart < 5; restart++) {
      trial.sim().runFor(4_000);
      workers.get(5).machine().kill();
      workers.get(5).start();
    }
    assertThat(run.ledger().record().lastAttempt().attempt()).isGreaterThan(3);
    assertThat(sink.nextListed()).isPositive();
    run.finish();
  }

  @Test
  void aWorkerThatReachesTheSinkButCannotWriteToItIsReplaced() {
    submit(1, 900);
    run.until(10);
    sink.dropCallsOf(workers.get(0).machine().address());
    assertThat(longestStallMs(13_000)).isBetween(1_000L, 12_000L);
  }

  /** As when Kafka's leader serves the coordinators but no worker, and Takt may not replace it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aSinkThatOnlyTheCoordinatorsReachIsFilled(int batchesBefore) {
    submit(1, 100);
    sink.addDetour();
    if (batchesBefore > 0) {
      run.until(batchesBefore);
    }
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));

    trial.await(() -> sink.nextListed() == 100, 45_000, () -> "no node publishes for the workers");
  }

  @Test
  void outputThatIsLostWhileTheSinkIsAwayIsMadeFromACheckpointThatWaitedForIt() {
    submit(3, 300);
    run.until(60);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    assertThat(run.until(280).ledger().head().released().batch())
        .isBetween(0L, sink.nextListed() - 1);

    for (SimNode worker : workers) {
      worker.machine().kill();
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(name -> name.contains("OUTPUT")).forEach(disk::lose);
      sink.setCutOff(worker.machine().address(), false);
      worker.start();
    }
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(300);
  }

  @Test
  void aLostEndIsFilledAgainAtTheSameOffsets() {
    submit(3, 60);
    run.until(40);
    sink.elect(1, 500);
    sink.elect(6, 30);
    assertThat(sink.lacksNothing()).isFalse();
    run.finish();
    assertThat(sink.lacksNothing()).isTrue();
  }

  /** With few records, a worker now and then has no row. */
  @Test
  void onlyABatchWithMoreBlocksThanTheLastIsEncodedTwice() {
    submit(3, 100);
    run.finish();
    List<Manifest> all = run.manifests();
    long mayRepeat =
        IntStream.range(1, all.size())
            .filter(i -> all.get(i).blocks().size() > all.get(i - 1).blocks().size())
            .map(i -> (int) all.get(i).totals().records())
            .sum();
    long rows = IntStream.range(0, sink.logCount() - 1).map(sink::seen).sum();
    assertThat(mayRepeat).isLessThan(rows / 10);
    assertThat(sink.encoded()).isBetween(rows, rows + mayRepeat);
    assertThat(sink.encodedEarly()).isGreaterThan(sink.encoded() * 8 / 10);
  }

  @Test
  void rowsAreEncodedOnceAndAheadOfTheirCommit() {
    // A batch with more blocks than the last is encoded anew, so each worker needs rows in each.
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 100, 30), SETTINGS);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(3, true, 1_000, 2, 1 << 20));
    run.finish();
    assertThat(run.manifests()).allMatch(manifest -> manifest.blocks().size() == 6);
    assertThat(sink.encoded())
        .isEqualTo(IntStream.range(0, sink.logCount() - 1).map(sink::seen).sum());
    assertThat(sink.encodedEarly()).isGreaterThan(sink.encoded() * 8 / 10);
  }

  @Test
  void rowsThatWereEncodedForAnotherSpreadAreNotUsed() {
    // Each batch with records is worth two logs, and follows an empty one that is worth one.
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 4, 1_400).withPauses(1, 9), SETTINGS);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(2, false, 10_000, 2, 1 << 24));
    run.until(25);
    assertThat(sink.encodedEarly()).isPositive();

    // These rows are now encoded after their commit, and must get the same offsets.
    sink.elect(0, sink.seen(0) - 1);
    run.finish();
    assertThat(sink.lacksNothing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aPublisherThatIsCutOffAfterTheLastBatchIsReplaced(int partitions) {
    submit(partitions, 40);
    run.until(10);
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    run.until(39);
    trial.sim().runFor(1_000);
    workers.forEach(
        worker -> trial.sim().network().cut(workers.get(0).machine(), worker.machine()));
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), false));
    trial.await(() -> sink.nextListed() == 40, 10_000, () -> "publishing stands still");
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "FROZEN", "CUT_FROM_METASTORE"})
  void pairsHideThePublisherThatFails(Scar scar) {
    submit(6, 200, SETTINGS.withTwin(Settings.Twin.ON));
    run.until(60);
    scar.inflict(trial, workers.get(0));
    assertThat(longestStallMs(10_000)).isLessThan(250);
    assertThat(sink.nextListed()).isGreaterThan(run.ledger().head().committed() - 3);
  }

  @Test
  void aDeadLinkBetweenTheOnlyTwoPublishersIsRoutedAround() {
    submit(6, 80, SETTINGS.withSpread(2));
    run.until(10);
    trial.sim().network().cut(workers.get(0).machine(), workers.get(1).machine());
    trial.sim().runFor(2_000);
    assertThat(longestStallMs(4_000)).isLessThan(400);
    assertThat(sink.nextListed()).isGreaterThan(run.ledger().head().committed() - 3);
  }

  @Test
  void aRequestOnADeadLinkIsRepeatedThoughOthersAreAnswered() {
    submit(6, 300, SETTINGS.withSpread(2));
    run.until(10).sim().network().cut(workers.get(0).machine(), workers.get(1).machine());
    run.until(30);
    assertThat(longestStallMs(20_000)).isLessThan(300);
  }

  @Test
  void aJobThatIsCancelledAndResumedAtOnceIsPublishedToItsEnd() {
    submit(3, 40);
    for (int batch = 5; batch < 30; batch += 5) {
      run.until(batch).owner().request(Owner.Wish.CANCEL);
      trial.await(
          () -> !run.ledger().record().state().isActive(), 1_000, () -> "it was not cancelled");
      run.owner().request(Owner.Wish.RUN);
    }
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(40);
  }

  private void submit(int partitions, int batches) {
    submit(partitions, batches, SETTINGS);
  }

  private void submit(int partitions, int batches, Settings settings) {
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, batches, 10), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(partitions, true, 1_000, 2, 1 << 20));
  }

  private long longestStallMs(long durationMs) {
    long longestMs = 0;
    long stalledMs = 0;
    for (long ms = 0; ms < durationMs; ms += 50) {
      long before = sink.nextListed();
      trial.sim().runFor(50);
      stalledMs = sink.nextListed() > before ? 0 : stalledMs + 50;
      longestMs = Math.max(longestMs, stalledMs);
    }
    return longestMs;
  }
}
