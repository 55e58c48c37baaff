package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.log.Manifest;
import takt.engine.log.SplitKeys;
import takt.runtime.Step;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.LastScans;
import takt.sim.workload.Tallies;
import takt.sim.workload.Workload;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;

/** Every run is held to its plain loop. A fraud job with nine cards has one merchant. */
class SplitKeysTest {
  private static final Traffic TRAFFIC = Traffic.steady(40, 100, 3);

  private static Trial eagerCluster(int workers) {
    return new Trial(new Simulation(1), Shape.of(workers).splittingEagerly());
  }

  private record OneKey(LongSupplier step) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) -> counted(pipeline).filter(key -> false).output("nothing");
    }

    Stream<Key> counted(Pipeline pipeline) {
      return pipeline
          .source(Key.class)
          .keyBy(key -> 0)
          .scan(
              StateSpec.of("count", Long.class),
              new Tally<Key, Long>(0L, (key, context) -> step.getAsLong(), Long::sum),
              Key.class,
              (key, count) -> key);
    }
  }

  private static Run run(Trial trial, Workload workload, Shuffling shuffling) {
    return Runs.paced(trial, workload, TRAFFIC, Runs.settings(50, 3_000, shuffling));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aLossReplaysOnlyTheLostGroupsAndNoSecondRound(int victim) {
    Trial trial = eagerCluster(8);
    BitSet all = new BitSet();
    BitSet replayed = new BitSet();
    List<Step.Purpose> helped = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("assign")) {
            ((Boolean) args[2] ? replayed : all).or((BitSet) args[0]);
          } else if (call.equals("runSplit")) {
            helped.add(((Step) args[0]).purpose());
          }
          return true;
        });
    Run run = run(trial, new Fraud(9), Shuffling.DIRECT).until(55);
    replayed.clear();
    trial.cluster().workers().get(victim).machine().kill();
    run.finish();
    assertThat(helped).containsOnly(Step.Purpose.LIVE);
    assertThat(replayed.cardinality()).isBetween(1, all.cardinality() / 8);
  }

  @Test
  void aKeyThatWasSplitInOneScanIsReplayedWholeInAnother() {
    Trial trial = eagerCluster(6);
    Run run =
        Runs.paced(trial, new LastScans(), Traffic.steady(6, 30, 3), Runs.ONE_ATTEMPT).until(25);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    assertThat(run.finish().manifests()).anyMatch(each -> SplitKeys.areBySums(each.splitKeys()));
  }

  /** No helper's digest covers a split key's state in such a replay, so its owner's must. */
  @Test
  void aReplayThatGivesASplitKeyAnotherStateFailsTheJob() {
    Trial trial = eagerCluster(4);
    AtomicLong step = new AtomicLong(1);
    Run run = run(trial, new OneKey(step::get), Shuffling.DIRECT).until(10);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    step.set(2);
    trial.cluster().workers().forEach(SimNode::start);
    assertThatThrownBy(run::finish).hasMessageContainingAll("stage 1", "is not deterministic");
  }

  /** Its scan is not in the last stage, so the key's owner keeps no shuffle buffers. */
  private record OneKeyAndOn() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          new OneKey(() -> 1)
              .counted(pipeline)
              .keyBy(Key::value)
              .flatMap(
                  StateSpec.of("seen", Long.class), Key.class, (key, state, out) -> state.set(1L))
              .output("nothing");
    }
  }

  @Test
  void inALargeClusterAnOwnerThatIsRebuiltTooDoesNotReplayItsKeyGroupsAlone() {
    Trial trial = eagerCluster(40);
    List<Integer> live = new ArrayList<>();
    List<Integer> replayed = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("assign")) {
            ((Boolean) args[2] ? replayed : live).add(((BitSet) args[0]).cardinality());
          }
          return true;
        });
    Settings settings =
        Runs.settings(50, 3_000, Shuffling.GRID)
            .withSpread(Settings.ALL_WORKERS)
            .withTwin(Settings.Twin.OFF);
    Run run = Runs.paced(trial, new OneKeyAndOn(), Traffic.steady(40, 20, 4), settings).until(10);
    int ofOne = Collections.min(live);
    replayed.clear();
    trial.cluster().workers().get(3).machine().kill();
    run.finish();
    assertThat(replayed.stream().mapToInt(each -> each).sum()).isGreaterThanOrEqualTo(2 * ofOne);
    assertThat(Collections.max(replayed)).isLessThan(ofOne / 4);
  }

  @Test
  void scansInARowSurviveTwoLossesBeforeACheckpointInAGrid() {
    Trial trial = eagerCluster(12);
    Run run = run(trial, new Tallies(2), Shuffling.GRID).until(35);
    trial.cluster().workers().get(3).machine().kill();
    run.until(45);
    trial.cluster().workers().get(8).machine().kill();
    run.finish();
    assertThat(run.ledger().head().ended()).isTrue();
  }

  /** The grid has 4 rows of 4, so a shuffle is 6 frames from each worker. */
  @Test
  void aSplitCostsOnlyOneFrameFromTheOwnerToEachNeighbour() {
    Settings settings = Runs.settings(50, 3_000, Shuffling.GRID);
    Run run =
        Runs.paced(eagerCluster(16), new OneKey(() -> 1), Traffic.steady(16, 20, 4), settings)
            .finish();
    List<Manifest> split = run.manifests().stream().filter(m -> m.splitKeys().length > 0).toList();
    assertThat(split).hasSize(20);
    assertThat(split.stream().mapToLong(m -> m.totals().frames()).max()).hasValue(16 * 6 + 6);
  }

  /** Some blocks are the first ones and some are made again, so each must have the same rows. */
  @ParameterizedTest
  @CsvSource({"DIRECT, false", "DIRECT, true", "GRID, false"})
  void lostBlocksAreMadeAgainWithTheRowsThatTheirHelpersMade(
      Shuffling shuffling, boolean hasWideRanges) {
    Trial trial = eagerCluster(7);
    Traffic traffic = hasWideRanges ? Traffic.steady(70, 20, 1) : TRAFFIC;
    Settings settings = Runs.settings(50, 3_000, shuffling);
    Run run = Runs.paced(trial, new Tallies(3), traffic, settings).finish();
    List<SimNode> workers = trial.cluster().workers();
    workers.forEach(worker -> worker.machine().kill());
    for (SimNode worker : workers.subList(0, 5)) {
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(name -> name.contains("OUTPUT")).forEach(disk::lose);
    }
    workers.forEach(SimNode::start);
    trial.readAll(run.owner());
    assertThat(run.manifests()).anyMatch(manifest -> manifest.splitKeys().length > 1);
  }

  /** Half of 12,000 records a second have one key, which is far below the usual rate. */
  @ParameterizedTest
  @CsvSource({"0, false", "200000, true"})
  void aKeyIsSplitSoonerWhereItsRecordsAreSlow(long recordNanos, boolean isSplit) {
    Trial trial = Runs.cluster(1, 8);
    List<String> calls = new ArrayList<>();
    Spy.onLanes(trial, (call, args) -> calls.add(call));
    Settings settings = Runs.settings(50, 3_000, Shuffling.DIRECT);
    Runs.paced(trial, new SlowScan(recordNanos), Traffic.steady(8, 50, 150), settings).finish();
    assertThat(calls.contains("runSplit")).isEqualTo(isSplit);
  }

  private record SlowScan(long recordNanos) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> key.value() % 2 == 0 ? 0 : key.value() % 1000)
              .scan(
                  StateSpec.of("counts", Long.class),
                  new Tally<Key, Long>(0L, (key, context) -> 1L, Long::sum),
                  Key.class,
                  (key, count) -> {
                    Simulation.spend(recordNanos);
                    return key;
                  })
              .filter(key -> false)
              .output("nothing");
    }
  }

  @Test
  void aJobWithoutAHotKeyHasNoSecondRound() {
    Trial trial = Runs.cluster(1, 4);
    List<String> calls = new ArrayList<>();
    Spy.onLanes(trial, (call, args) -> calls.add(call));
    run(trial, new Fraud(9), Shuffling.DIRECT).finish();
    assertThat(calls).contains("run").doesNotContain("runSplit");
  }
}
