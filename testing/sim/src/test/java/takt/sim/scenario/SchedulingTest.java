package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.engine.job.Settings.AUTOMATIC;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.log.Manifest;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.sim.workload.WordCount;
import takt.sim.workload.Workload;

class SchedulingTest {
  @Test
  void digestsDoNotDependOnWorkersRoutesOrGroupSize() {
    for (Workload workload : List.of(new Fraud(500), new WordCount(300, 1_000), new Refit(12, 5))) {
      List<Long> expected = digests(workload, 1, Shuffling.DIRECT, 1);
      assertThat(Set.copyOf(expected)).hasSizeGreaterThan(10);
      int turn = 0;
      for (int workers : new int[] {1, 3, 7, 20}) {
        for (Shuffling shuffling : List.of(Shuffling.DIRECT, Shuffling.GRID)) {
          int group = List.of(1, 7, AUTOMATIC).get(turn++ % 3);
          assertThat(digests(workload, workers, shuffling, group))
              .as("%s on %d workers, %s, in groups of %d", workload, workers, shuffling, group)
              .isEqualTo(expected);
        }
      }
    }
  }

  /** The same ten seconds hold 100 batches or 2,000, all in one group. */
  @Test
  void theCoordinatorSendsAndReceivesNothingForABatchInsideAGroup() {
    long few = coordinatorMessages(100, 100_000);
    assertThat(coordinatorMessages(5, 100_000)).isEqualTo(few);
    assertThat(coordinatorMessages(100, 1)).isGreaterThanOrEqualTo(few + 4 * 100);
  }

  /** The fraud job has two shuffles. */
  @ParameterizedTest
  @CsvSource({"16, DIRECT, 240", "16, GRID, 96", "100, AUTOMATIC, 880"})
  void aShuffleTakesOneFrameForEachNeighbour(int workers, Shuffling shuffling, long frames) {
    Settings settings = Runs.settings(AUTOMATIC, AUTOMATIC, shuffling);
    Run run =
        Runs.paced(Runs.cluster(1, workers), new Fraud(500), Traffic.steady(8, 5, 20), settings);
    assertThat(run.finish().manifests())
        .hasSize(5)
        .allSatisfy(batch -> assertThat(batch.totals().frames()).isEqualTo(2 * frames));
  }

  @Test
  void aLongRunOfEmptyBatchesIsCommittedWithoutBeingRun() {
    Traffic sparse = Traffic.steady(3, 4, 5).withPauses(1, 1_000_000);
    Run run =
        Runs.submit(
            Runs.cluster(1, 3),
            new WordCount(30, 1_000),
            SimLog.Kind.UNPACED,
            sparse,
            Runs.ONE_ATTEMPT);
    run.until(1_000_000).trial().cluster().workers().get(0).machine().kill();
    assertThat(run.finish().manifests()).hasSizeLessThan(20);
    run.trial().audit();
  }

  /** A member that spent anything on each of them would take many minutes. */
  @Test
  void soAreFiftyYearsOfThemInPairs() {
    Trial trial = Runs.cluster(1, 8);
    Traffic sparse = Traffic.steady(4, 6, 1).withPauses(3, 17_000_000_000L);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, sparse, 100, 7);
    log.setBacklog(sparse.lastBatch() + 1);
    Run run = Runs.submit(trial, new Fraud(500), log, Settings.DEFAULT);
    assertThat(run.finish().manifests()).hasSizeLessThan(20);
  }

  /** On these slow cores, a burst takes about 85 ms from its start to its commit. */
  @Test
  void aBacklogOfBurstsIsRunWithoutWaitingForEachOnesCommit() {
    Trial trial = Runs.cluster(1, 5);
    trial.sim().setTaskTime(3_000);
    Traffic busy = Traffic.steady(4, 120, 1);
    Traffic sparse = busy.withPauses(3, 1_000_000);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, sparse, 100, 7);
    log.setBacklog(sparse.lastBatch() + 1);
    Run run = Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT).finish();
    long tookMs =
        run.commits().get(run.commits().size() - 1).unixMs() - run.commits().get(0).unixMs();
    assertThat(tookMs / 40).as("the time for each burst").isLessThan(60);
  }

  /** Four of the six workers have no partition, so they must hear how far the load goes. */
  @Test
  void theBatchesOfAnIterativeJobsLoadOverlap() {
    Trial trial = Runs.cluster(1, 6);
    Traffic traffic = Traffic.steady(2, 600, 1);
    List<Manifest> batches =
        Runs.submit(trial, new Refit(2, 2), SimLog.Kind.UNPACED, traffic, Runs.ONE_ATTEMPT)
            .finish()
            .manifests();
    assertThat(batches.get(599).closedAtMs() - batches.get(299).closedAtMs())
        .as("simulated milliseconds for 300 batches, which take 1,165 one at a time")
        .isLessThan(600);
  }

  /** One attempt runs alone, one takes the newcomers in, and one gives them work. */
  @Test
  void anUnpacedJobSpreadsOverNewWorkersInOneMove() {
    Trial trial = Runs.cluster(1, 1);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, Traffic.steady(6, 80, 1), 100, 7);
    log.setCost(50_000_000);
    Run run = Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT).until(1);
    trial.addWorker();
    trial.addWorker();
    assertThat(run.until(78).ledger().head().writtenBy().attempt()).isEqualTo(3);
  }

  private static List<Long> digests(
      Workload workload, int workers, Shuffling shuffling, int group) {
    Settings settings = Runs.settings(group, AUTOMATIC, shuffling);
    return Runs.submit(
            Runs.cluster(workers, workers),
            workload,
            SimLog.Kind.UNPACED,
            Runs.uneven(20),
            settings)
        .finish()
        .manifests()
        .stream()
        .map(Manifest::digest)
        .toList();
  }

  private static long coordinatorMessages(long intervalMs, int group) {
    Trial trial = Runs.cluster(1, 4);
    Settings settings =
        new Settings(
            intervalMs, group, AUTOMATIC, Settings.DAY_MS, Settings.DAY_MS, Shuffling.DIRECT, true);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 1_000_000, 1), settings);
    trial.sim().runFor(5_000);
    Set<String> coordinators =
        trial.cluster().coordinators().stream().map(SimNode::id).collect(Collectors.toSet());
    long[] messages = {0};
    trial
        .sim()
        .network()
        .tap(
            (from, to, message) ->
                messages[0] +=
                    coordinators.contains(from.address()) || coordinators.contains(to) ? 1 : 0);
    long before = run.ledger().head().committed();
    trial.sim().runFor(10_000);
    assertThat(run.ledger().head().committed() - before).isGreaterThan(9_500 / intervalMs);
    return messages[0];
  }
}
