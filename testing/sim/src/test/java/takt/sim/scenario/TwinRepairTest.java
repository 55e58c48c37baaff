package takt.sim.scenario;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.Heartbeat;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;

/** A twin that has ended goes on with the state that its workers still have. */
class TwinRepairTest {
  private static final Pattern REBUILT = Pattern.compile("rebuilding (\\d+) key groups");

  private final Trial trial = Runs.cluster(1, 12);
  private final Run run =
      Runs.paced(trial, new Fraud(500), Traffic.steady(12, 260, 4), Settings.DEFAULT).until(60);

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void onlyTheLostWorkersKeyGroupsAreRebuilt(boolean ofFirst, boolean committer) {
    SimNode victim = workerOf(ofFirst ? record().fence() : record().twin(), committer);
    int groups = stateOn(victim).load().groups().length;
    long sinceMs = run.sim().unixMs();
    victim.machine().freeze();
    assertThat(rebuiltByNextTwin()).isEqualTo(groups);

    Fence repaired = record().twin();
    workerOf(record().fence(), false).machine().kill();
    run.sim().runFor(1000);
    assertThat(record().fence()).isEqualTo(repaired);
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    trial.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whenBothAreStruckTheRecoveryOfOneLeavesTheOthersStateAlone(boolean leaderFirst) {
    Fence leader = run.ledger().head().writtenBy();
    Fence other = leader.equals(record().fence()) ? record().twin() : record().fence();
    SimNode frozen = workerOf(leaderFirst ? other : leader, false);
    workerOf(leaderFirst ? leader : other, false).machine().kill();
    frozen.machine().freeze();
    assertThat(rebuiltByNextTwin()).isBetween(1, keyGroups() / 4);
    run.finish();
    trial.audit();
  }

  @Test
  void aFurtherLossDuringTheRepairIsRepairedToo() {
    Fence struck = record().twin();
    SimNode next = workerOf(struck, true);
    workerOf(struck, false).machine().kill();
    trial.await(
        () -> record().twin() != null && !record().names(struck), 5000, () -> "no twin starts");
    next.machine().kill();
    assertThat(rebuiltByNextTwin()).isBetween(1, keyGroups() / 2);
    run.finish();
  }

  @Test
  void aNewParameterRebuildsNothing() {
    var value = new Fraud(500).someParameter(new SplittableRandom(1)).orElseThrow();
    String job = run.owner().job().name();
    trial
        .cluster()
        .ask(
            admin -> admin.setParameter(job, value.getKey(), value.getValue()),
            (batch, failure) -> {});
    assertThat(rebuiltByNextTwin()).isZero();
    assertThat(record().parameters()).hasSize(1);
    run.finish();
  }

  @Test
  void aTwinThatHasLostMostOfItsWorkersStartsAnew() {
    List<SimNode> lost = workersOf(record().twin()).subList(0, 4);
    lost.forEach(worker -> worker.machine().kill());
    lost.forEach(SimNode::start);
    assertThat(rebuiltByNextTwin()).isEqualTo(keyGroups());
    run.finish();
  }

  /** It has a page to add, and its read of the head is answered before it hears of the fence. */
  @Test
  void aDeposedCommitterLeavesItsSuccessorsLogAlone() {
    SimMachine deposed = workerOf(record().fence(), true).machine();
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

  /**
   * It alone has heard of its last commit. It is frozen while the others are asked, and back once a
   * second freeze has ended the first repair.
   */
  @Test
  void aCommitterThatReturnsWithALaterBatchIsRebuilt() {
    Fence leader = run.ledger().head().writtenBy();
    SimNode committer = workerOf(leader, true);
    SimNode next = workerOf(leader, false);
    stepToNextCommit();
    SimNetwork.Cut cut = cut(committer.machine(), trial.cluster().workers());
    run.sim().runFor(20);
    committer.machine().freeze();
    stepUntil(() -> !record().names(leader));
    run.sim().runFor(200);
    committer.machine().thaw();
    cut.heal();
    next.machine().freeze();
    assertThat(rebuiltByNextTwin()).isBetween(keyGroups() / 4, keyGroups() / 2);
    run.finish();
  }

  private SimNetwork.Cut cut(SimMachine one, List<SimNode> others) {
    return run.sim()
        .network()
        .cut(List.of(one), others.stream().map(SimNode::machine).filter(not(one::equals)).toList());
  }

  private void stepToNextCommit() {
    long committed = run.ledger().head().committed();
    stepUntil(() -> run.ledger().head().committed() > committed);
  }

  private void stepUntil(BooleanSupplier condition) {
    for (int ms = 0; !condition.getAsBoolean(); ms++) {
      assertThat(ms).isLessThan(10_000);
      run.sim().runFor(1);
    }
  }

  /** Runs until another second twin is in step. */
  private int rebuiltByNextTwin() {
    Fence before = record().twin();
    trial.await(
        () ->
            record().twin() != null
                && !record().twin().equals(before)
                && view().jobs().get(0).twinInStep(),
        10_000,
        () -> "no twin is in step");
    String start = "attempt " + record().twin() + " goes on";
    Matcher rebuilt =
        REBUILT.matcher(
            view().events().stream()
                .map(ClusterView.Event::text)
                .filter(text -> text.contains(start))
                .findAny()
                .orElseThrow());
    return rebuilt.find() ? Integer.parseInt(rebuilt.group(1)) : 0;
  }

  private int keyGroups() {
    return record().spec().settings().keyGroups();
  }

  private JobRecord record() {
    return run.ledger().record();
  }

  private ClusterView view() {
    return Runs.clusterView(trial);
  }

  private SimNode workerOf(Fence attempt, boolean committer) {
    return workersOf(attempt).stream()
        .filter(worker -> (stateOn(worker).committer() != null) == committer)
        .findFirst()
        .orElseThrow();
  }

  private List<SimNode> workersOf(Fence attempt) {
    return trial.cluster().workers().stream()
        .filter(worker -> stateOn(worker) != null && stateOn(worker).started().equals(attempt))
        .toList();
  }

  private Heartbeat.Job stateOn(SimNode worker) {
    Heartbeat heartbeat = view().heartbeats().get(worker.id());
    return heartbeat == null ? null : heartbeat.job(record().id());
  }
}
