package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** How a sink's work is shared among its gatherers and the owners of its logs. */
class PublishingStageTest {
  private static final Settings SETTINGS =
      Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC).withTwin(Settings.Twin.OFF);

  private Trial trial;
  private Run run;
  private SimSink sink;

  @Test
  void eachPartitionHasAnOwnerAndNoWorkerSiftsMostRows() {
    submit(20, 18, 20);
    run.finish();

    assertThat(Set.copyOf(sink.lastWriters().values())).as("with the list's").hasSize(18 + 1);
    assertThat(sifted()).isBetween(rows(), rows() * 5 / 4);
    assertThat(sink.sifted().values()).allMatch(count -> count < rows() / 2);
  }

  @Test
  void aSinkThatIsWiderThanItHasLogsHasGatherersToo() {
    submit(16, 1, 20);
    sink.setWidth(Integer.MAX_VALUE);
    run.finish();

    assertThat(sink.sifted().keySet()).doesNotContainAnyElementsOf(sink.lastWriters().values());
    assertThat(sifted()).isBetween(rows(), rows() * 5 / 4);
  }

  @Test
  void aBacklogIsSiftedOnceAndOnlyTheLostOwnersLogsMove() {
    submit(10, 3, 80);
    run.until(10);
    Map<Integer, String> before = sink.lastWriters();
    workers().forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    run.until(40);
    long backlogRows = sifted();
    worker(before.get(2)).machine().kill();
    workers().forEach(worker -> sink.setCutOff(worker.machine().address(), false));
    run.finish();

    assertThat(sink.lastWriters())
        .containsEntry(0, before.get(0))
        .containsEntry(1, before.get(1))
        .doesNotContainValue(before.get(2));
    // The new owner needs the backlog again, which the gatherers may have forgotten.
    assertThat(sifted()).isLessThan(rows() * 5 / 4 + backlogRows);
  }

  @Test
  void anotherGathererStandsInForOneWhoseSinkHangs() {
    submit(10, 3, 60);
    run.until(10);
    Map<String, Long> before = sink.sifted();
    hang(gatherers().subList(0, 1));
    run.until(55);

    assertThat(sink.nextListed()).isGreaterThan(50);
    for (String owner : sink.lastWriters().values()) {
      assertThat(sink.sifted().get(owner)).isEqualTo(before.get(owner));
    }
    run.finish();
  }

  @Test
  void ownersShareTheBlocksIfNoGathererAnswers() {
    submit(10, 3, 60);
    run.until(10);
    hang(gatherers());
    run.until(55);

    assertThat(sink.nextListed()).isGreaterThan(40);
    assertThat(sink.sifted().keySet()).containsAll(sink.lastWriters().values());
    run.finish();
    assertThat(sifted()).isLessThan(rows() * 3 / 2);
  }

  @Test
  void blocksThatTakeSeveralInstalmentsAreSiftedOnce() {
    trial = Runs.cluster(1, 8);
    run =
        Runs.paced(
            trial,
            new LargePublishingTest.Fan(Long.MAX_VALUE),
            Traffic.steady(1, 2, 150),
            SETTINGS);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(8, true, 1_000, 1, 256 << 10));

    run.finish();

    assertThat(rows()).isGreaterThan(100_000);
    assertThat(sifted()).isBetween(rows(), rows() * 5 / 4);
  }

  /** The sink's check holds each log's order, and that only whole batches are listed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowBrokersHoldBackOnlyASinkThatOrdersAcrossItsLogs(boolean byLog) {
    submit(6, 4, 100);
    sink.setAppendTime(150);
    if (byLog) {
      sink.orderByLog();
    }
    run.until(60);
    assertThat(sink.nextListed() > 50).isEqualTo(byLog);

    sink.trouble(3_000);
    worker(sink.lastWriters().get(2)).machine().kill();
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(100);
  }

  private List<String> gatherers() {
    return sink.sifted().keySet().stream()
        .filter(address -> !sink.lastWriters().containsValue(address))
        .toList();
  }

  private void hang(List<String> gatherers) {
    assertThat(gatherers).isNotEmpty();
    gatherers.forEach(address -> sink.hangOnce(address, 6_000));
  }

  private void submit(int workers, int partitions, int batches) {
    trial = Runs.cluster(1, workers);
    run = Runs.paced(trial, new Fraud(5_000), Traffic.steady(6, batches, 100), SETTINGS);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(partitions, true, 1_000, 1, 1 << 20));
  }

  private List<SimNode> workers() {
    return trial.cluster().workers();
  }

  private SimNode worker(String address) {
    return workers().stream()
        .filter(each -> each.machine().address().equals(address))
        .findFirst()
        .orElseThrow();
  }

  private long rows() {
    return IntStream.range(0, sink.logCount() - 1).map(sink::seen).sum();
  }

  private long sifted() {
    return sink.sifted().values().stream().mapToLong(Long::longValue).sum();
  }
}
