package takt.sim.scenario;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.base.Fence;
import takt.base.Kernel;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.Machine;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/** What a job's second copy costs, and when the job has one. {@link PairsTest} has its failures. */
class PairedJobTest {
  private static final int BLOCK_HEADER_BYTES = 58;

  private final Trial trial = Runs.cluster(1, 8);

  @Test
  void noBatchIsLateWhenAWorkerStutters() {
    Run run = submit(Settings.Twin.AUTO, 300).until(1).paired(60_000);
    long sinceMs = run.sim().unixMs();
    SimNode victim = run.members(1).get(0);
    for (int turn = 0; turn < 30; turn++) {
      victim.machine().freeze();
      run.sim().runFor(400);
      victim.machine().thaw();
      run.sim().runFor(100);
    }
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ON", "OFF"})
  void nothingIsKeptOfABatchWhoseEarlyCutFails(Settings.Twin twin) {
    Settings settings = Settings.DEFAULT.withTwin(twin);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic(600), settings.intervalMs(), 7);
    log.setEarlyCuts(400);
    Run run = Runs.submit(trial, new Fraud(500), log, settings).until(1);
    Fence first = run.ledger().head().writtenBy();
    assertThat(run.finish().ledger().head().writtenBy()).isNotEqualTo(first);
    trial.audit();
  }

  /** The log takes up to 600 ms to tell that a cut is wrong. */
  @Test
  void aBatchWhoseEarlyCutFailsIsRunAgainWithoutAPause() {
    Settings settings = Settings.DEFAULT.withTwin(Settings.Twin.OFF);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic(300), settings.intervalMs(), 7);
    log.setEarlyCuts(400);
    List<CommitJudge.Commit> commits =
        Runs.submit(trial, new Fraud(500), log, settings).finish().commits();

    Map<Long, Long> firstLatencyMs = new HashMap<>();
    commits.forEach(
        it -> firstLatencyMs.putIfAbsent(it.manifest().committedBy(), Run.latencyMs(it)));
    assertThat(firstLatencyMs.values())
        .hasSizeGreaterThan(3)
        .filteredOn(ms -> ms < RecoveryTuning.RETRY_SOURCE_MS)
        .hasSizeGreaterThan(firstLatencyMs.size() / 2);
  }

  @Test
  void theBacklogOfAnOutageDoesNotCostAJobItsPairs() {
    Run run = submit(Settings.Twin.AUTO, 1200).until(1).paired(60_000);
    run.owner().job().log().setCost(1_500_000);
    run.sim().runFor(6000);
    List<SimNode> all = trial.cluster().workers();
    all.forEach(worker -> worker.machine().kill());
    run.sim().runFor(40_000);
    all.forEach(SimNode::start);
    run.until(900);
    assertThat(run.view().twinWorkers()).isEqualTo(4);
  }

  @Test
  void secondMembersStoreNoRows() {
    Run run = submit(Settings.Twin.AUTO, 200).until(1).paired(60_000);
    assertThat(run.view().workers()).isEqualTo(4);
    assertThat(run.view().twinWorkers()).isEqualTo(4);
    run.finish();
    Trial alone = Runs.cluster(1, 8);
    Runs.paced(
            alone,
            new Fraud(500),
            traffic(200),
            Settings.DEFAULT.withTwin(Settings.Twin.OFF).withSpread(4))
        .finish();
    assertThat(storedBytes(trial)).isLessThan(storedBytes(alone) * 5 / 4);
  }

  @Test
  void aRaceWithoutTheCheckOfTheLogsHeadIsCaught() {
    Settings often =
        Runs.settings(50, 200, Settings.Shuffling.AUTOMATIC).withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Fraud(500), traffic(900), often).until(1).paired(60_000);
    run.worker(run.view().committer()).machine().stutter(100, 100);
    run.sim()
        .metastore()
        .ignoreVersions(
            change ->
                change instanceof Metastore.Update update
                    && update.path().startsWith(MetastorePaths.LOGS));
    run.sim().metastore().setTurbulence(0.1);
    assertThatThrownBy(run::finish)
        .isInstanceOf(Violation.class)
        .hasMessageMatching(
            ".*(the head jumped to batch \\d+|batch \\d+ is out of order|names a removed entry, of batch \\d+|a checkpoint of batch \\d+ was made to count)");
  }

  @Test
  void anEditOfTheHeadByAFencedAttemptIsCaughtThoughItHoldsTheCurrentRecord() {
    Run run = submit(Settings.Twin.OFF, 900).until(20);
    Fence fenced = run.ledger().record().fence();
    SimMachine stale = run.worker(run.view().committer()).machine();
    run.sim().network().isolate(List.of(stale));
    trial.await(
        () -> !run.ledger().record().fence().equals(fenced), 10_000, () -> "it is not fenced");
    String record = MetastorePaths.job(run.owner().job().name());
    String head = MetastorePaths.head(run.ledger().record().id());
    Runnable edit =
        () -> {
          Metastore.Found found = run.sim().metastore().peek(head);
          List<Metastore.Change> changes =
              List.of(
                  new Metastore.Check(record, run.sim().metastore().peek(record).version()),
                  new Metastore.Update(head, found.version(), found.data()));
          stale.process().metastore().write(changes, outcome -> {});
        };
    LongStream.range(0, 10).forEach(turn -> stale.process().loop().schedule(37 * turn, edit));
    assertThatThrownBy(run::finish)
        .isInstanceOf(Violation.class)
        .hasMessageContaining("a write under the stale fence " + fenced);
  }

  @Test
  void aSlowNetworkHasFewRowsStoredTwice() {
    trial.sim().network().setLatency(10_000, 14_000);
    Run run = submit(Settings.Twin.ON, 400).until(1).paired(60_000).finish();
    trial.sim().runFor(20_000);
    long committedBytes =
        run.manifests().stream()
            .flatMap(manifest -> manifest.blocks().stream())
            .mapToLong(block -> 3L * (block.sizeBytes() + BLOCK_HEADER_BYTES))
            .sum();
    long keptBytes = 0;
    for (SimNode worker : trial.cluster().workers()) {
      SimDisk disk = worker.machine().disk();
      keptBytes +=
          disk.names().stream()
              .filter(name -> name.contains("OUTPUT") && name.endsWith(".seg"))
              .mapToLong(disk::sizeBytes)
              .sum();
    }
    assertThat(keptBytes).isBetween(committedBytes, committedBytes * 9 / 8);
    trial.audit();
  }

  @Test
  void aDifferenceStopsTheJob() {
    Run run = submit(Settings.Twin.AUTO, 300).until(1).paired(60_000);
    SimNode trailing = run.members(0).get(1);
    run.owner().job().log().tamperOn(trailing.machine());
    assertThatThrownBy(run::finish).hasMessageContaining("read different input for batch");
  }

  @Test
  void aJobThatIsTooHeavyForHalfOfTheWorkersGivesItsPairsUp() {
    Run run = submit(Settings.Twin.AUTO, 400).until(1).paired(60_000);
    long sinceMs = run.sim().unixMs();
    run.owner().job().log().setCost(8_000_000);
    run.until(380);
    assertThat(run.view().workers()).isEqualTo(8);
    assertThat(run.view().twinWorkers()).isZero();
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
  }

  @Test
  void noPairsFormWhereTheyAreOff() {
    Run run = submit(Settings.Twin.OFF, 100).until(80);
    assertThat(run.view().workers()).isEqualTo(8);
    assertThat(run.view().twinWorkers()).isZero();
  }

  @Test
  void aNewParameterRebuildsNothing() {
    Run run = submit(Settings.Twin.AUTO, 260).until(60);
    Fence before = run.ledger().record().fence();
    var value = new Fraud(500).someParameter(new SplittableRandom(1)).orElseThrow();
    run.owner().setParameter(value.getKey(), value.getValue());
    run.until(70).paired(10_000);

    assertThat(run.ledger().record().fence()).isNotEqualTo(before);
    assertThat(run.ledger().record().parameters()).hasSize(1);
    assertThat(Runs.clusterView(trial).events().toString()).doesNotContain("rebuilding");
    run.finish();
  }

  @Test
  void aLeaderThatFindsAnEarlierReleasesTwinsFencesBothAndKeepsTheState() {
    Run run = submit(Settings.Twin.OFF, 200).until(60);
    Fence first = run.ledger().record().fence();
    Fence twin = new Fence(first.epoch(), first.attempt() + 5);

    EarlierReleases.nameTwin(run, twin);

    JobRecord after = run.until(150).ledger().record();
    assertThat(after.attempts()).containsExactly(run.ledger().head().writtenBy());
    assertThat(after.fence().attempt()).isGreaterThan(twin.attempt());
    assertThat(Runs.clusterView(trial).events().toString()).doesNotContain("rebuilding");
    run.finish();
    trial.audit();
  }

  /** It has a page to add, and its read of the head is answered before it hears of the fence. */
  @ParameterizedTest
  @EnumSource(names = {"ON", "OFF"})
  void aDeposedCommitterLeavesItsSuccessorsLogAlone(Settings.Twin twin) {
    Run run = submit(twin, 260).until(60);
    SimMachine deposed = run.worker(run.view().committer()).machine();
    int pages = run.ledger().head().pages().size();
    stepUntil(() -> run.ledger().head().tail().length == CommitTuning.SEAL_ENTRIES);
    SimNetwork.Cut fromWorkers = cut(deposed, trial.cluster().workers());
    SimNetwork.Cut fromLeader = cut(deposed, trial.cluster().coordinators());
    run.sim()
        .metastore()
        .delayNews((to, path) -> to.equals(deposed) && path.startsWith(MetastorePaths.JOBS));
    stepUntil(() -> run.ledger().head().pages().size() > pages);

    fromWorkers.heal();
    run.sim().runFor(3000);
    run.sim().metastore().delayNews((to, path) -> false);
    fromLeader.heal();

    run.finish();
    trial.audit();
  }

  /** The machine has more workers than cores, so some are spares. */
  @Test
  void aSpareThatTakesALostWorkersPlaceMovesNoOther() {
    Machine shared =
        new Machine(BitSet.valueOf(new long[] {0xff}), Long.MAX_VALUE, new Kernel(1, 1, 1));
    Trial crowded = new Trial(new Simulation(1), Shape.of(12).on(shared));
    Settings all = Settings.DEFAULT.withTwin(Settings.Twin.ON).withSpread(Settings.ALL_WORKERS);
    Run run = Runs.paced(crowded, new Fraud(500), Traffic.steady(12, 200, 4), all).until(60);
    Fence before = run.ledger().record().fence();
    var roster = crowded.cluster().roster();
    assertThat(roster.spares().cardinality()).isPositive();

    run.worker(roster.member(roster.placed()[1]).id()).machine().kill();

    assertThat(run.until(180).ledger().record().fence()).isEqualTo(before);
  }

  private SimNetwork.Cut cut(SimMachine one, List<SimNode> others) {
    return trial
        .sim()
        .network()
        .cut(List.of(one), others.stream().map(SimNode::machine).filter(not(one::equals)).toList());
  }

  private void stepUntil(BooleanSupplier condition) {
    for (int ms = 0; !condition.getAsBoolean(); ms++) {
      assertThat(ms).isLessThan(10_000);
      trial.sim().runFor(1);
    }
  }

  private Run submit(Settings.Twin twin, int batches) {
    return Runs.paced(trial, new Fraud(500), traffic(batches), Settings.DEFAULT.withTwin(twin));
  }

  private static Traffic traffic(int batches) {
    return Traffic.steady(8, batches, 4);
  }

  private static long storedBytes(Trial of) {
    of.sim().runFor(6000);
    return Runs.clusterView(of).heartbeats().values().stream()
        .mapToLong(beat -> beat.disk().storedBytes())
        .sum();
  }
}
