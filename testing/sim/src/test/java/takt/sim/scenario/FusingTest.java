package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.engine.job.Settings.AUTOMATIC;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.runtime.Step;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.sim.workload.Recent;
import takt.sim.workload.Tallies;
import takt.sim.workload.Timed;
import takt.sim.workload.WordCount;
import takt.sim.workload.Workload;

/** Batches share shuffles, fsyncs and receipts when they pile up, and only then. */
class FusingTest {
  private static final int WORKERS = 5;
  private static final long FRAMES_A_SHUFFLE = WORKERS * (WORKERS - 1);

  static List<Workload> workloads() {
    return List.of(
        new Fraud(500),
        new WordCount(300, 1_000),
        new Tallies(3),
        new Recent(700),
        new Timed(5, 300),
        new Enriched(300, 2_000));
  }

  /** In groups of one, no batch is planned before the one before it is committed. */
  @ParameterizedTest
  @MethodSource("workloads")
  void resultsAndDigestsDoNotDependOnWhereBatchRangesEnd(Workload workload) {
    Run alone = history(1, workload, 1, 1L << 33);
    Map<Long, String> expected = resultsOf(alone);
    assertThat(expected).hasSizeGreaterThan(50);

    Set<Long> frames = new TreeSet<>();
    long seed = 1;
    for (long heapBytes : new long[] {1 << 17, 1 << 20, 1L << 33}) {
      Run fused = history(++seed, workload, AUTOMATIC, heapBytes);
      assertThat(resultsOf(fused)).as("with a heap of %d", heapBytes).isEqualTo(expected);
      frames.add(frames(fused));
    }
    assertThat(frames).as("frames, which show that the batch ranges differ").hasSizeGreaterThan(1);
    assertThat(Collections.min(frames)).isLessThan(frames(alone) / 4);
  }

  @Test
  void aJobWithTimeToSpareWaitsForNoLaterBatch() {
    Run run =
        Runs.paced(
                Runs.cluster(1, WORKERS),
                new Fraud(500),
                Traffic.steady(8, 30, 5),
                Runs.ONE_ATTEMPT)
            .finish();
    assertThat(run.commits())
        .hasSize(30)
        .allSatisfy(
            commit -> {
              assertThat(commit.unixMs() - commit.manifest().closedAtMs()).isLessThan(100);
              assertThat(commit.manifest().totals().frames()).isEqualTo(2 * FRAMES_A_SHUFFLE);
            });
  }

  @Test
  void aBacklogSharesItsFramesAndItsHolders() {
    Run run = backlog(Runs.cluster(1, WORKERS), Traffic.steady(8, 1_000, 2)).finish();

    assertThat(frames(run)).isLessThan(1_000 * 2 * FRAMES_A_SHUFFLE / 20);
    List<Integer> shelves =
        run.manifests().stream()
            .flatMap(manifest -> manifest.blocks().stream())
            .filter(block -> block.id().index() == 0)
            .map(block -> block.id().shelf())
            .toList();
    assertThat(IntStream.range(1, shelves.size()))
        .filteredOn(i -> !shelves.get(i).equals(shelves.get(i - 1)))
        .hasSizeLessThan(shelves.size() / 20);
  }

  /** A record every 13 s, for a day. */
  @Test
  void sparseHistoryCostsItsRecordsAndNotItsBatches() {
    Trial trial = Runs.cluster(1, WORKERS);
    long[] stagesRun = {0};
    Spy.onLanes(trial, (call, args) -> !call.startsWith("run") || ++stagesRun[0] > 0);
    Run run = backlog(trial, Traffic.steady(1, 6_600, 1).withPauses(1, 130)).finish();

    assertThat(run.ledger().head().totals().records()).isEqualTo(6_600);
    assertThat(stagesRun[0]).as("of 15 for each batch that all lanes run").isLessThan(7 * 6_600);
    assertThat(frames(run) / FRAMES_A_SHUFFLE).as("shuffles").isLessThan(6_600 / 30);
  }

  @Test
  void aSmallHeapBoundsWhatIsUnderWayWhileNothingIsCommitted() {
    long small = bytesHeldInAnOutage(1 << 20);
    assertThat(small).isLessThan(1 << 20);
    assertThat(bytesHeldInAnOutage(1L << 33)).isGreaterThan(3 * small);
  }

  /** All records have one key, and they turn dense while the window is still wide. */
  @Test
  void theSendersToAHotKeyTogetherStayWithinItsOwnersMemory() {
    int workers = 24;
    long heapBytes = 8 << 20;
    long dense = 20_000;
    Trial trial = Runs.cluster(1, workers);
    trial.sim().setHeapBytes(heapBytes);
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("runFirst") && ((Step) args[0]).batch() > dense) {
            trial.sim().metastore().setDown(true);
          }
          return true;
        });
    Traffic traffic =
        Traffic.endless(workers, (p, offset) -> offset < 20 ? 1_000 * offset : dense + offset / 10);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    log.setBacklog(100 * dense);
    Runs.submit(trial, new OneKey(), log, Runs.ONE_ATTEMPT.withSpread(workers));
    trial.sim().runFor(1_500);

    long mostBytes =
        trial.cluster().workers().stream()
            .mapToLong(worker -> worker.machine().process().allocator().liveBytes())
            .max()
            .orElseThrow();
    assertThat(mostBytes).isBetween(heapBytes / 8, heapBytes);
  }

  /** The window spans thousands of batches by the time that the records come close together. */
  @Test
  void checkpointsGoOnWhereSparseHistoryTurnsDense() {
    Trial trial = Runs.cluster(1, 2);
    long dense = 200_000;
    Traffic traffic =
        Traffic.endless(8, (partition, offset) -> offset < 200 ? 1_000 * offset : dense + offset);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    log.setBacklog(100 * dense);
    log.setCost(1_000_000);
    Run run =
        Runs.submit(trial, new Fraud(500), log, Runs.settings(AUTOMATIC, 1_000, Shuffling.DIRECT));

    run.until(dense + 2_000);
    assertThat(run.ledger().head().checkpoint().batch()).isGreaterThan(dense + 1_000);
  }

  /** It writes nothing, so the key's owner has no output that would hold it back. */
  private record OneKey() implements Workload {
    private record Noise(long[] words) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Noise.class)
              .keyBy(noise -> 0)
              .map(StateSpec.of("none", Long.class), Long.class, (noise, state, context) -> 0L)
              .filter(zero -> false)
              .output("nothing");
    }

    @Override
    public Record decode(long bits) {
      return new Noise(new SplittableRandom(bits).longs(60).toArray());
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) -> List.of();
    }
  }

  private static long bytesHeldInAnOutage(long heapBytes) {
    Trial trial = Runs.cluster(1, 2);
    trial.sim().setHeapBytes(heapBytes);
    Traffic traffic = Traffic.steady(2, 5_000, 50);
    Runs.submit(trial, new Fraud(500), SimLog.Kind.UNPACED, traffic, Runs.ONE_ATTEMPT).until(100);
    trial.sim().metastore().setDown(true);
    trial.sim().runFor(1_000);
    return trial.cluster().workers().get(0).machine().process().allocator().liveBytes();
  }

  private static Run history(long seed, Workload workload, int group, long heapBytes) {
    Trial trial = Runs.cluster(seed, WORKERS);
    trial.sim().setHeapBytes(heapBytes);
    Traffic traffic = Traffic.uneven(new SplittableRandom(7), 8, 100, 6).withPauses(7, 40);
    Settings settings = Runs.settings(group, AUTOMATIC, Shuffling.DIRECT);
    return Runs.submit(trial, workload, SimLog.Kind.UNPACED, traffic, settings).finish();
  }

  private static Run backlog(Trial trial, Traffic traffic) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    log.setBacklog(traffic.lastBatch() + 1);
    return Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT);
  }

  private static long frames(Run run) {
    return run.ledger().head().totals().frames();
  }

  /** Of each batch that did anything: its digests, its cuts and its carry. */
  private static Map<Long, String> resultsOf(Run run) {
    Map<Long, String> results = new TreeMap<>();
    for (Manifest each : run.manifests()) {
      Digests replay = each.replay();
      if (replay.input() != 0 || replay.firstStageUnlike(Digests.NONE) >= 0) {
        results.put(
            each.batch(),
            "%d %d %s %s %s"
                .formatted(
                    each.digest(),
                    replay.input(),
                    Arrays.toString(replay.work()),
                    each.cuts(),
                    Arrays.toString(each.carry())));
      }
    }
    return results;
  }
}
