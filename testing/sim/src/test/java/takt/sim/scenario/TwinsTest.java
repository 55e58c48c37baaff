package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.base.Metastore;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.Heartbeat;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/** A job that runs twice, on two halves of its workers. */
class TwinsTest {
  private static final int BLOCK_HEADER_BYTES = 58;

  private final Trial trial = Runs.cluster(1, 8);

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "FROZEN", "CUT_OFF", "CUT_FROM_METASTORE", "CUT_FROM_LOG"})
  void noBatchIsLateWhenTheCommitterOfEitherTwinFails(Scar scar) {
    // Long enough for a worker that is struck in both turns, and so is left out for 30 and 60 s.
    Run run = inStep(submit(Settings.Twin.AUTO, 1150));
    long sinceMs = run.sim().unixMs();
    for (int turn = 0; turn < 2; turn++) {
      Runnable mend = scar.inflict(trial, committerOf(run.ledger().head().writtenBy()));
      run.sim().runFor(12_000);
      mend.run();
      inStep(run);
    }
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    trial.audit();
  }

  @Test
  void norWhenAWorkerStutters() {
    Run run = inStep(submit(Settings.Twin.AUTO, 300));
    long sinceMs = run.sim().unixMs();
    SimNode victim = workersOf(run.ledger().head().writtenBy()).get(1);
    for (int turn = 0; turn < 30; turn++) {
      victim.machine().freeze();
      run.sim().runFor(400);
      victim.machine().thaw();
      run.sim().runFor(100);
    }
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
  }

  @Test
  void norWhenTheLeaderFails() {
    Run run = inStep(submit(Settings.Twin.AUTO, 300));
    long sinceMs = run.sim().unixMs();
    Fence twin = run.ledger().record().twin();
    trial.cluster().leader().machine().kill();
    run.until(250);
    assertThat(run.ledger().record().twin()).isEqualTo(twin);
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
  void lossesInBothHalvesCostOneRecovery() {
    Run run = inStep(submit(Settings.Twin.AUTO, 300));
    long sinceMs = run.sim().unixMs();
    Consumer<Fence> strike = fence -> workersOf(fence).get(1).machine().freeze();
    List.of(run.ledger().record().fence(), run.ledger().record().twin()).forEach(strike);
    assertThat(run.finish().catchUpMs(sinceMs)).isBetween(1L, 4000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theLossOfAZoneLeavesOneTwinWhole(int zones) {
    Trial zoned = new Trial(new Simulation(1), Shape.of(36).onHostsOf(36 / zones));
    Settings twins = Settings.DEFAULT.withTwin(Settings.Twin.ON);
    Run run = Runs.paced(zoned, new Fraud(500), traffic(200), twins).until(60);
    Fence second = run.ledger().record().twin();
    long sinceMs = run.sim().unixMs();
    String zone = zoned.cluster().workers().get(0).host();
    zoned.cluster().workers().stream()
        .filter(worker -> worker.host().equals(zone))
        .forEach(worker -> worker.machine().losePower());
    Fence first = run.ledger().record().fence();
    run.until(150);
    assertThat(run.ledger().record().fence()).isIn(first, second);
    assertThat(run.finish().catchUpMs(sinceMs)).isLessThan(5000);
  }

  @Test
  void aWorkerThatStallsWhileItLoadsANewTwinStays() {
    Run run = inStep(submit(Settings.Twin.ON, 400));
    Fence lost = run.ledger().record().twin();
    List<SimNode> half = workersOf(lost);
    half.get(0).machine().kill();
    trial.await(
        () -> run.ledger().record().twin() != null && !lost.equals(run.ledger().record().twin()),
        5000,
        () -> "no new twin");
    Fence loading = run.ledger().record().twin();
    half.get(1).machine().freeze();
    run.sim().runFor(1500);
    half.get(1).machine().thaw();
    assertThat(inStep(run).ledger().record().twin()).isEqualTo(loading);
  }

  @Test
  void theBacklogOfAnOutageDoesNotCostAJobItsTwin() {
    Run run = inStep(submit(Settings.Twin.AUTO, 1200));
    run.owner().job().log().setCost(1_500_000);
    run.sim().runFor(6000);
    List<SimNode> all = trial.cluster().workers();
    all.forEach(worker -> worker.machine().kill());
    run.sim().runFor(40_000);
    all.forEach(SimNode::start);
    run.until(900);
    assertThat(job().twinWorkers()).isEqualTo(4);
  }

  @Test
  void theTwinThatTrailsStoresNoRows() {
    Run run = inStep(submit(Settings.Twin.AUTO, 200));
    assertThat(job().workers()).isEqualTo(4);
    assertThat(job().twinWorkers()).isEqualTo(4);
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
  void theQuickerTwinComesToLead() {
    Run run = inStep(submit(Settings.Twin.AUTO, 200));
    run.owner().job().log().setCost(500_000);
    Fence slow = run.ledger().head().writtenBy();
    workersOf(slow).forEach(worker -> worker.machine().slowDown(4));
    run.sim().runFor(7000);
    assertThat(run.ledger().head().writtenBy()).isNotEqualTo(slow);
  }

  @Test
  void aRaceWithoutTheCheckOfTheLogsHeadIsCaught() {
    Settings often =
        Runs.settings(50, 200, Settings.Shuffling.AUTOMATIC).withTwin(Settings.Twin.ON);
    Run run = inStep(Runs.paced(trial, new Fraud(500), traffic(900), often));
    workersOf(run.ledger().record().fence()).forEach(worker -> worker.machine().slowDown(4));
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
  void anEditOfTheHeadByAFencedTwinIsCaughtThoughItHoldsTheCurrentRecord() {
    Run run = inStep(submit(Settings.Twin.AUTO, 900));
    Fence fenced = run.ledger().record().twin();
    SimMachine stale = committerOf(fenced).machine();
    run.sim().network().isolate(List.of(stale));
    trial.await(() -> !run.ledger().record().names(fenced), 10_000, () -> "it is not fenced");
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
  void rowsThatLostTheRaceDoNotStayOnTheDisks() {
    // With so slow a commit, both twins store every batch.
    trial.sim().network().setLatency(10_000, 14_000);
    Run run = inStep(submit(Settings.Twin.ON, 400)).finish();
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
    Run run = inStep(submit(Settings.Twin.AUTO, 300));
    SimNode trailing = workersOf(run.ledger().record().twin()).get(0);
    run.owner().job().log().tamperOn(trailing.machine());
    assertThatThrownBy(run::finish)
        .hasMessageContaining("the twins read different input for batch");
  }

  @Test
  void aJobThatIsTooHeavyForHalfOfTheWorkersGivesItsTwinUp() {
    Run run = inStep(submit(Settings.Twin.AUTO, 400));
    long sinceMs = run.sim().unixMs();
    run.owner().job().log().setCost(8_000_000);
    run.until(380);
    assertThat(job().workers()).isEqualTo(8);
    assertThat(job().twinWorkers()).isZero();
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
  }

  @Test
  void noTwinStartsWhereItIsOff() {
    submit(Settings.Twin.OFF, 100).until(80);
    assertThat(job().workers()).isEqualTo(8);
    assertThat(job().twinWorkers()).isZero();
  }

  /** The judge of the commits makes the check. */
  @Test
  void aTwinThatIsPromotedJustAfterACheckpointNamesTheOwners() {
    Settings slow =
        new Settings(
                1500,
                50,
                Settings.AUTOMATIC,
                1000,
                Settings.DAY_MS,
                Settings.Shuffling.DIRECT,
                true)
            .withTwin(Settings.Twin.ON);
    Run run = inStep(Runs.paced(trial, new Fraud(500), traffic(100), slow));
    Fence second = run.ledger().record().twin();
    SimMachine victim = workersOf(run.ledger().record().fence()).get(1).machine();
    long wanted = (run.ledger().head().committed() + 40) | 15;
    while (run.ledger().head().committed() < wanted) {
      trial.await(() -> run.sim().unixMs() >= closesAtMs(run) - 20, 5000, () -> "no batch");
      victim.freeze();
      run.sim().runFor(300);
      victim.thaw();
    }
    trial.await(
        () -> run.ledger().head().checkpoint().batch() == wanted,
        1000,
        () -> "" + run.ledger().head());
    assertThat(run.ledger().head().committed()).isEqualTo(wanted);
    assertThat(run.ledger().head().writtenBy()).isEqualTo(second);
    victim.kill();
    trial.await(() -> run.ledger().record().fence().equals(second), 1000, () -> "not promoted");
    assertThat(run.ledger().head().committed()).isEqualTo(wanted);

    run.until(wanted + 2);
  }

  private static long closesAtMs(Run run) {
    return run.ledger().record().closesAtMs(run.ledger().head().committed() + 1);
  }

  private Run submit(Settings.Twin twin, int batches) {
    return Runs.paced(trial, new Fraud(500), traffic(batches), Settings.DEFAULT.withTwin(twin));
  }

  private static Traffic traffic(int batches) {
    return Traffic.steady(8, batches, 4);
  }

  private Run inStep(Run run) {
    run.until(1);
    trial.await(() -> job().twinInStep(), 60_000, () -> "no twin is in step");
    return run;
  }

  private ClusterView.Job job() {
    return Runs.clusterView(trial).jobs().get(0);
  }

  private static long storedBytes(Trial of) {
    of.sim().runFor(6000);
    return Runs.clusterView(of).heartbeats().values().stream()
        .mapToLong(beat -> beat.disk().storedBytes())
        .sum();
  }

  private SimNode committerOf(Fence attempt) {
    return workersOf(attempt).stream()
        .filter(worker -> stateOn(worker).committer() != null)
        .findFirst()
        .orElseThrow();
  }

  private List<SimNode> workersOf(Fence attempt) {
    return trial.cluster().workers().stream()
        .filter(worker -> stateOn(worker) != null && stateOn(worker).started().equals(attempt))
        .toList();
  }

  private Heartbeat.Job stateOn(SimNode worker) {
    return Runs.clusterView(trial).heartbeats().get(worker.id()).jobs().stream()
        .findFirst()
        .orElse(null);
  }
}
