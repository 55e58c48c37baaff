package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.engine.job.Settings.AUTOMATIC;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.engine.worker.host.LogFollowers;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/** Times are simulated, so they show what the protocol waits for, and not what the CPU costs. */
class RecoveryTest {
  private static final Traffic TRAFFIC = Traffic.steady(16, 200, 3);

  @Test
  void survivorsReplayNothingAfterOneWorkersLoss() {
    Trial trial = Runs.cluster(1, 8);
    BitSet replayed = new BitSet();
    List<BitSet> assigned = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("assign")) {
            BitSet groups = (BitSet) ((BitSet) args[0]).clone();
            if ((Boolean) args[2]) {
              replayed.or(groups);
            } else {
              assigned.add(groups);
            }
          }
          return true;
        });
    Run run = fraud(trial, Shuffling.DIRECT).until(90);
    List<BitSet> shares = List.copyOf(assigned);
    replayed.clear();
    worker(run, 3).kill();
    run.finish();
    assertThat(replayed.cardinality()).isPositive();
    assertThat(replayed).as("the replayed groups are one worker's share").isIn(shares);
  }

  @Test
  void aCheckpointUnderWayOutlastsALossAndCanBeRebuiltFrom() {
    Trial trial = Runs.cluster(1, 5);
    List<Long> begun = new ArrayList<>();
    List<String> calls = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("beginCheckpoint")) {
            begun.add((Long) args[0]);
          }
          return calls.add(call);
        });
    Run run =
        Runs.paced(trial, new Fraud(500), TRAFFIC, Runs.settings(50, 8_000, Shuffling.DIRECT));
    trial.await(() -> !begun.isEmpty(), 20_000, () -> "no checkpoint began");
    // Its chunks cannot get all their copies while this disk hangs.
    worker(run, 3).disk().hang(2_000);
    trial.await(() -> calls.contains("continueCheckpoint"), 2_000, () -> "none was written");
    worker(run, 3).kill();
    trial.await(() -> run.ledger().head().checkpoint().batch() >= 0, 5_000, () -> "none counts");
    assertThat(run.ledger().head().checkpoint().batch()).isEqualTo(begun.get(0));
    assertThat(run.ledger().head().checkpoint().layers().get(0).index().id().fence().attempt())
        .isEqualTo(2);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    run.finish().trial().audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aKilledWorkerCostsUnderTwoSecondsAndASilentOneUnderThree(int victim) {
    assertThat(catchUpMs(run -> worker(run, victim).kill())).isLessThan(2_000);
    assertThat(catchUpMs(run -> worker(run, victim).freeze())).isLessThan(3_000);
    assertThat(catchUpMs(run -> run.sim().network().isolate(List.of(worker(run, victim)))))
        .isLessThan(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aHungOrFullDiskOrALostWayToTheMetastoreCostsUnderTenSeconds(int victim) {
    assertThat(catchUpMs(run -> worker(run, victim).disk().hang(1_000_000))).isLessThan(10_000);
    assertThat(catchUpMs(run -> worker(run, victim).disk().setCapacity(0))).isLessThan(10_000);
    assertThat(catchUpMs(run -> run.sim().metastore().setReachable(worker(run, victim), false)))
        .isLessThan(10_000);
  }

  @Test
  void aWorkerAndTheLeaderTogetherCostUnderTenSeconds() {
    assertThat(
            catchUpMs(
                run -> {
                  worker(run, 2).freeze();
                  leader(run).freeze();
                }))
        .isLessThan(10_000);
  }

  @Test
  void aLeadersLossMakesNoBatchLate() {
    Map<String, Consumer<Run>> faults =
        Map.of(
            "killed", run -> leader(run).kill(),
            "frozen", run -> leader(run).freeze(),
            "without power", run -> leader(run).losePower());
    faults.forEach(
        (name, fault) -> {
          // Longer than the plans that were sent ahead.
          Traffic traffic = Traffic.steady(16, 350, 3);
          Run run =
              Runs.paced(Runs.cluster(1, 8), new Fraud(500), traffic, Runs.ONE_ATTEMPT).until(90);
          long faultMs = run.sim().unixMs();
          long epoch = run.trial().cluster().epoch();
          fault.accept(run);
          assertThat(run.finish().catchUpMs(faultMs)).as(name).isZero();
          assertThat(run.trial().cluster().epoch()).as(name).isGreaterThan(epoch);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "GRID"})
  void aDeadLinkEvictsNobodyAndMakesNoBatchLate(Shuffling shuffling) {
    for (int other = 1; other < 9; other++) {
      Run run = fraud(Runs.cluster(other, 9), shuffling).until(20);
      long faultMs = run.sim().unixMs();
      long roster = run.trial().cluster().roster().version();
      run.sim().network().cut(worker(run, 0), worker(run, other));
      assertThat(run.finish().catchUpMs(faultMs)).isZero();
      assertThat(run.trial().cluster().roster().version()).isEqualTo(roster);
    }
  }

  @Test
  void stalledLinksMakeNoBatchLate() {
    Run run = fraud(Runs.cluster(1, 36), Shuffling.GRID).until(20);
    long faultMs = run.sim().unixMs();
    Fence fence = run.ledger().head().writtenBy();
    for (int i = 0; i < 20; i++) {
      run.sim()
          .network()
          .stall(
              worker(run, i), List.of(worker(run, i + 1), worker(run, i + 6), worker(run, i + 12)));
      run.sim().runFor(700);
    }
    assertThat(run.catchUpMs(faultMs)).isZero();
    assertThat(run.ledger().head().writtenBy()).isEqualTo(fence);
  }

  /** Such a job cannot keep its schedule, so the seeds leave it out. It must still be right. */
  @Test
  void groupsOfOneOnANetworkTooSlowForThemGiveTheRightOutputThroughFaults() {
    Trial trial = Runs.cluster(1, 4);
    trial.sim().network().setLatency(50, 5_000);
    Settings settings = new Settings(4, 1, AUTOMATIC, 500, Settings.DAY_MS, Shuffling.GRID, true);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 150, 1), settings).until(50);
    worker(run, 1).kill();
    leader(run.until(100)).freeze();
    assertThat(run.finish().manifests()).hasSize(150);
    trial.audit();
  }

  @Test
  void aLaneThatIsBusyForHalfAMinuteEvictsNobody() {
    Trial trial = Runs.cluster(1, 4);
    boolean[] stuck = {false};
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("run") && stuck[0]) {
            stuck[0] = false;
            Simulation.spend(30_000_000_000L);
          }
          return true;
        });
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(4, 40, 3), Runs.ONE_ATTEMPT).until(20);
    long faultMs = run.sim().unixMs();
    long roster = trial.cluster().roster().version();
    stuck[0] = true;
    assertThat(run.finish().catchUpMs(faultMs)).isBetween(30_000L, 32_000L);
    assertThat(trial.cluster().roster().version()).isEqualTo(roster);
  }

  @Test
  void aStallAmongManyWorkersIsForgivenOnlyUntilTheJobIsFirstOnTime() {
    Trial trial = Runs.cluster(1, 25);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 100, 1), Runs.ONE_ATTEMPT);
    long roster = run.until(0).trial().cluster().roster().version();
    stall(run, 1_350);
    assertThat(run.until(25).trial().cluster().roster().version()).isEqualTo(roster);
    stall(run, 1_350);
    assertThat(trial.cluster().roster().version()).isGreaterThan(roster);
  }

  @Test
  void aLossNeverFindsMuchMoreThanASecondOfTheBusiestLanesWorkToReplay() {
    Run run =
        Runs.paced(Runs.cluster(1, 3), new Fraud(500), Traffic.steady(3, 450, 1), Runs.ONE_ATTEMPT);
    run.owner().job().log().setCost(10_000_000);
    List<Long> due = new ArrayList<>();
    run.ledger()
        .onCommit(c -> due.add(c.manifest().batch() - run.ledger().head().checkpoint().batch()));
    run.finish();
    assertThat(due).allMatch(batches -> batches <= 100);
  }

  @Test
  void aWorkerThatReturnsWithAnEmptyDiskGetsWorkAndCopiesAgain() {
    Run run =
        Runs.paced(Runs.cluster(1, 4), new Fraud(500), Traffic.steady(16, 600, 3), Runs.ONE_ATTEMPT)
            .until(50);
    worker(run, 1).kill();
    worker(run, 1).disk().wipe();
    run.until(100).trial().cluster().workers().get(1).start();
    assertThat(run.finish().manifests().get(599).blocks()).hasSize(4);
    run.trial().awaitAllCopies();
    worker(run, 0).losePower();
    worker(run, 2).losePower();
    run.trial().audit();
  }

  @Test
  void withNoCopyInReachAJobGoesOnFromItsInput() {
    Run run =
        Runs.paced(
                Runs.cluster(1, 8),
                new Fraud(500),
                TRAFFIC,
                Runs.settings(50, 1_000, Shuffling.DIRECT))
            .until(50);
    List<SimNode> lost = run.trial().cluster().workers().subList(0, 6);
    lost.forEach(worker -> worker.machine().kill());
    run.trial().finish(20_000);
    lost.forEach(SimNode::start);
    run.finish().trial().audit();
  }

  @Test
  void workersJoinAndLeaveARunningJob() {
    Run run =
        Runs.paced(Runs.cluster(1, 3), new Fraud(500), Traffic.steady(16, 900, 3), Runs.ONE_ATTEMPT)
            .until(50);
    SimCluster cluster = run.trial().cluster();
    List<SimNode> founders = List.copyOf(cluster.workers());
    founders.forEach(unused -> run.trial().addWorker());
    run.until(100);
    for (SimNode founder : founders) {
      cluster.ask(
          admin -> admin.retire(founder.id()), (none, failure) -> assertThat(failure).isNull());
      run.trial()
          .await(
              () -> cluster.standing(founder) == Roster.Standing.GONE,
              Trial.PATIENCE_MS,
              () -> founder + " did not leave");
      founder.machine().losePower();
    }
    assertThat(run.finish().manifests().get(899).blocks()).hasSize(3);
    run.trial().audit();
  }

  @Test
  void tenTimesTooMuchInputEvictsNobodyTakesNoMoreMemoryAndDrainsAfterwards() {
    Run run =
        Runs.paced(
                Runs.cluster(1, 4),
                new Fraud(500),
                Traffic.steady(4, 1_200, 10),
                Runs.settings(AUTOMATIC, 5_000, Shuffling.DIRECT))
            .until(200);
    LongSupplier peakBytes = () -> worker(run, 0).process().allocator().peakBytes();
    long calmBytes = peakBytes.getAsLong();
    long roster = run.trial().cluster().roster().version();
    run.owner().job().log().setOverload(100_000_000);
    run.sim().runFor(60_000);
    assertThat(run.ledger().head().committed()).isBetween(230L, 280L);
    assertThat(peakBytes.getAsLong()).isLessThan(2 * calmBytes);
    long endMs = run.sim().unixMs();
    run.owner().job().log().setOverload(0);
    assertThat(run.finish().catchUpMs(endMs)).isLessThan(10_000);
    assertThat(run.trial().cluster().roster().version()).isEqualTo(roster);
  }

  @Test
  void aLossLateInARefitCostsSecondsAndNotARestart() {
    Run run =
        Runs.submit(
            Runs.cluster(1, 4),
            new Refit(2_000, 100),
            SimLog.Kind.UNPACED,
            Traffic.steady(4, 4, 100),
            Runs.ONE_ATTEMPT);
    run.until(1_900);
    long faultMs = run.sim().millis();
    worker(run, 1).kill();
    leader(run).kill();
    assertThat(run.finish().sim().millis() - faultMs).isLessThan(5_000);
  }

  @Test
  void userCodeThatReadsTheClockIsCaughtOnReplayWithItsStageNamed() {
    Run run = Runs.paced(Runs.cluster(1, 3), new Moody(), TRAFFIC, Runs.ONE_ATTEMPT).until(30);
    worker(run, 1).kill();
    assertThatThrownBy(run::finish)
        .hasMessageContainingAll("failed", "stage 1", "moods", "is not deterministic");
  }

  @Test
  void aLackOfMemoryFailsItsJobAndNoWorkerThoughANewAttemptHasBegun() {
    AtomicInteger recordsLeft = new AtomicInteger(Integer.MAX_VALUE);
    Run run =
        Runs.paced(Runs.cluster(1, 3), new Greedy(recordsLeft), TRAFFIC, Runs.ONE_ATTEMPT)
            .until(30);
    worker(run, 1).kill();
    recordsLeft.set(1);
    assertThatThrownBy(run::finish)
        .hasMessageContainingAll("failed", "ran out of memory", "Stage 0 (source)", "offset");
  }

  @Test
  void oneThatComesOnlyOnceDuringARecoveryFailsNothing() {
    AtomicInteger recordsLeft = new AtomicInteger(Integer.MAX_VALUE);
    Run run =
        Runs.paced(Runs.cluster(1, 3), new Greedy(recordsLeft, 1), TRAFFIC, Runs.ONE_ATTEMPT)
            .until(30);
    worker(run, 1).kill();
    recordsLeft.set(1);
    run.finish();
    assertThat(recordsLeft).hasNegativeValue();
  }

  @Test
  void aFullHeapStopsAJobButNotWhileAnotherIsLettingGoOfItsMemory() {
    Trial trial = Runs.cluster(1, 3);
    List<Runnable> alarm = new ArrayList<>();
    WorkerConfig config = new WorkerConfig("full", "full", 1, 0);
    trial
        .cluster()
        .add(
            config.id(),
            config.host(),
            world -> {
              Worker worker =
                  new Worker(world, config, trial.cluster().loader(), LogFollowers.NONE);
              alarm.add(() -> world.loop().execute(() -> worker.shedJob(1 << 30)));
            });
    Traffic traffic = Traffic.steady(4, 400, 1);
    Run leaky = Runs.paced(trial, new Fraud(50), traffic, Runs.ONE_ATTEMPT);
    Run sound = Runs.paced(trial, new Fraud(50), traffic, Runs.ONE_ATTEMPT).until(20);
    leaky.owner().request(Owner.Wish.CANCEL);
    sound.until(50);
    alarm.get(0).run();
    sound.until(160);
    alarm.get(0).run();
    assertThatThrownBy(() -> sound.until(180)).hasMessageContaining("full ran out of memory");
  }

  @Test
  void aBatchTooLargeForTheCommitLogFailsItsJobAndNoWorker() {
    Run run =
        Runs.submit(
            Runs.cluster(1, 1),
            new Wordy(),
            SimLog.Kind.UNPACED,
            Traffic.steady(1, 1, 1),
            Runs.ONE_ATTEMPT);
    assertThatThrownBy(run::finish).hasMessageContainingAll("failed", "KB in the commit log");
  }

  @Test
  void changedInputIsCaughtOnReplayAndNamed() {
    Run run = fraud(Runs.cluster(1, 3), Shuffling.DIRECT).until(30);
    run.sim().metastore().setDown(true);
    // First, so that no batch of the true input can commit once the judge's loop reads another.
    worker(run, 1).kill();
    run.sim().runFor(100);
    run.owner().job().log().tamper();
    run.sim().after(100, () -> run.sim().metastore().setDown(false));
    assertThatThrownBy(run::finish)
        .hasMessageContainingAll("failed", "the input of batch", "has changed", "sim:job0");
  }

  /** Strikes 40 batches into a group of 50. */
  private static long catchUpMs(Consumer<Run> fault) {
    Run run = fraud(Runs.cluster(1, 8), Shuffling.DIRECT).until(90);
    long faultMs = run.sim().unixMs();
    fault.accept(run);
    return run.until(199).catchUpMs(faultMs);
  }

  private static void stall(Run run, long ms) {
    worker(run, 7).freeze();
    run.sim().runFor(ms);
    worker(run, 7).thaw();
  }

  private static Run fraud(Trial trial, Shuffling shuffling) {
    return Runs.paced(trial, new Fraud(500), TRAFFIC, Runs.settings(50, AUTOMATIC, shuffling));
  }

  private static SimMachine worker(Run run, int index) {
    return run.trial().cluster().workers().get(index).machine();
  }

  private static SimMachine leader(Run run) {
    return run.trial().cluster().leader().machine();
  }
}
