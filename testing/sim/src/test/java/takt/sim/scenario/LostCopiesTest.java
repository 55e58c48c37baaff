package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.base.Metastore;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastorePaths;
import takt.sim.check.RosterFollower;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.BlockRef;
import takt.store.Blocks;

/** Blocks that have lost all their copies are made again, for as long as the input is there. */
class LostCopiesTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  private final Trial trial = new Trial(new Simulation(1), Shape.of(6).onHostsOf(6));
  private final List<SimNode> workers = trial.cluster().workers();
  private final Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 400, 3), SETTINGS);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void threeLostDisksCostOneFullLayerAtMost(int first) {
    Checkpoint older = run.until(150).ledger().head().older();
    List<SimNode> hit = workers.subList(first, first + 3);
    hit.forEach(worker -> worker.machine().kill());
    hit.forEach(worker -> worker.machine().disk().wipe());
    hit.forEach(SimNode::start);
    run.finish();
    assertThat(older.batch()).isPositive();
    assertThat(events()).noneMatch(text -> text.contains("key groups from batch 0"));
    trial.readAll(run.owner());
  }

  @Test
  void withoutAnyCheckpointTheJobStartsOverAndTakesAFullOne() {
    long committed = run.until(150).ledger().head().committed();
    restartLosing(name -> name.contains("CHECKPOINT"));
    run.until(committed + 60);
    assertThat(events()).anyMatch(text -> text.contains("key groups from batch 0"));
    assertThat(run.ledger().head().checkpoint().baseBatch()).isGreaterThan(committed);
    run.finish();
  }

  @Test
  void aJobThatKeepsItsStateBuildsNothingOnACheckpointThatMayBeLost() {
    Trial other = new Trial(new Simulation(1), Shape.of(8));
    Settings seldom = Runs.settings(50, 20_000, Settings.Shuffling.DIRECT).withSpread(2);
    Run narrow = Runs.paced(other, new Fraud(500), Traffic.steady(12, 600, 3), seldom).until(260);
    long committed = narrow.ledger().head().committed();
    assertThat(narrow.ledger().head().checkpoint().batch()).isPositive();
    long job = narrow.ledger().record().id();
    for (SimNode idle : other.cluster().workers()) {
      if (other.cluster().attemptOn(idle.machine(), job).equals(Fence.NONE)) {
        idle.machine().kill();
        idle.machine().disk().wipe();
        idle.start();
      }
    }
    other.await(
        () -> narrow.ledger().head().checkpoint().baseBatch() > committed,
        12_000,
        () -> "no full checkpoint was taken");
  }

  @Test
  void aNewLeaderFallsBackForAnAttemptThatItTookOver() {
    int first = 1 - run.until(100).ledger().head().checkpoint().side();
    workers.forEach(worker -> worker.machine().kill());
    // The indexes have five copies, so the attempt starts and then waits for chunks.
    workers.subList(first, first + 3).forEach(worker -> worker.machine().disk().wipe());
    workers.forEach(SimNode::start);
    trial.await(
        () -> events().stream().anyMatch(text -> text.contains("rebuilding 256")),
        20_000,
        () -> "no attempt began");
    // Until the standby has had a heartbeat of each worker.
    trial.sim().runFor(600);
    requireNonNull(trial.cluster().leader()).machine().kill();
    run.finish();
    assertThat(events())
        .anyMatch(text -> text.contains("an earlier leader's attempt waits"))
        .anyMatch(text -> text.contains("no worker in reach has key group"));
  }

  @Test
  void allOutputIsMadeAgainAcrossLossesAndAnUpgrade() {
    run.until(60);
    workers.get(2).machine().kill();
    run.until(120).owner().upgrade();
    workers.get(2).start();
    run.finish();
    restartLosing(name -> name.contains("OUTPUT"));
    trial.readAll(run.owner());
    // What was made is stored, so it outlasts the input.
    trial.awaitAllCopies();
    run.owner().job().log().tamper();
    restartLosing(name -> false);
    trial.readAll(run.owner());
  }

  @Test
  void stateIsMadeAgainAcrossAnUpgradeThatChangedTheDigests() {
    Spy.varyDigestsByRevision(trial);
    run.until(60).owner().upgrade();
    long committed = run.until(150).ledger().head().committed();
    restartLosing(name -> name.contains("CHECKPOINT"));
    run.until(committed + 60);
    assertThat(events())
        .anyMatch(text -> text.contains("has been made again"))
        .noneMatch(text -> text.contains("not deterministic"))
        .noneMatch(text -> text.contains("key groups from batch 0"));
    run.finish().trial().audit();
  }

  @Test
  void everyWorkerHasAShareOfTheReplayAndItOutlastsTheLossOfOne() {
    run.finish();
    restartLosing(name -> name.contains("OUTPUT"));
    List<Long> groupsOfLanes = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("assign")) {
            groupsOfLanes.add((long) ((BitSet) args[0]).cardinality());
          }
          if (call.equals("committed")
              && args[0].equals(200L)
              && workers.get(3).machine().isRunning()) {
            trial.sim().after(0, workers.get(3).machine()::kill);
          }
          return true;
        });
    trial.readAll(run.owner());
    assertThat(workers.get(3).machine().isRunning()).isFalse();
    assertThat(groupsOfLanes).isNotEmpty().allMatch(groups -> groups <= 256 / 5 + 1);
  }

  /** Every worker meets several timeouts on the way from the job's start. */
  @Test
  void aRecomputationKeepsItsProgressWhenTheSourceTimesOut() {
    run.finish();
    restartLosing(name -> name.contains("OUTPUT") || name.contains("CHECKPOINT"));
    run.owner().job().log().setCost(3_000_000);
    run.owner().job().log().setTimeOutEvery(200);
    trial.readAll(run.owner());
  }

  @Test
  void soDoesARebuildOfTheState() {
    long committed = run.until(300).ledger().head().committed();
    restartLosing(name -> name.contains("CHECKPOINT"));
    run.owner().job().log().setCost(3_000_000);
    run.owner().job().log().setTimeOutEvery(200);
    trial.await(
        () -> run.ledger().head().committed() > committed + 10,
        120_000,
        () -> "the rebuild never ends");
    run.finish();
  }

  /** Only the lanes' part: the loop never sees their wait here. ExclusionsTest has the rest. */
  @Test
  void aRebuildOutlastsOutagesThatAreLongerThanItHasRun() {
    long committed = run.until(300).ledger().head().committed();
    restartLosing(name -> name.contains("CHECKPOINT"));
    run.owner().job().log().setCost(3_000_000);
    run.owner().job().log().answerRereadsOnly(1_500, 20_000);
    trial.await(
        () -> run.ledger().head().committed() > committed + 10,
        400_000,
        () -> "the rebuild never ends");
    run.finish();
  }

  @Test
  void withoutItsInputTheJobSaysWhatIsLostAndGoesOnWhenTheDisksReturn() {
    run.until(100);
    workers.forEach(worker -> worker.machine().kill());
    List<SimDisk.Snapshot> disks =
        workers.stream().map(w -> w.machine().disk().snapshot()).toList();
    run.owner().job().log().tamper();
    restartLosing(name -> name.contains("CHECKPOINT"));
    trial.sim().runFor(25_000);
    assertThat(run.ledger().record().state()).isEqualTo(JobState.RUNNING);
    assertThat(clusterView().jobs().get(0).waitingFor())
        .contains(
            "cannot be made again",
            "of the checkpoint after batch",
            "has changed",
            "restore the input");

    run.owner().job().log().untamper();
    restartOn(disks);
    run.finish().trial().audit();
  }

  @Test
  void withoutItsLineageTheJobSaysSoAndGoesOnWhenTheDisksReturn() {
    run.until(300);
    workers.forEach(worker -> worker.machine().kill());
    List<SimDisk.Snapshot> disks =
        workers.stream().map(w -> w.machine().disk().snapshot()).toList();
    restartLosing(name -> name.contains("CHECKPOINT") || name.contains("LINEAGE"));
    trial.sim().runFor(20_000);
    assertThat(clusterView().jobs().get(0).waitingFor())
        .contains("cannot be made again", "the lineage of batches");

    restartOn(disks);
    run.finish().trial().audit();
  }

  @Test
  void outputIsNotMadeOfOtherInput() {
    BlockRef block = run.finish().manifests().get(5).blocks().get(0);
    run.owner().job().log().tamper();
    assertThat(refusalToRecompute(block)).contains("cannot be made again", "has changed");
  }

  @Test
  void anUnforeseenExceptionEndsTheRecomputationAndNoWorker() {
    List<Manifest> manifests = run.finish().manifests();
    long[] tail = run.ledger().head().tail();
    String path = MetastorePaths.tail(run.ledger().record().id(), tail[tail.length - 1]);
    trial.sim().runFor(5_000);
    trial.sim().allowDefects();
    trial.sim().metastore().plant(path, new Metastore.Found(new byte[40], 0));
    BlockRef block = manifests.get(manifests.size() - 1).blocks().get(0);
    assertThat(refusalToRecompute(block)).contains("cannot be made again", "its replay fails");
  }

  @Test
  void aHeadThatCannotBeReadEndsNoWorkerThatChecksCheckpoints() {
    String path = MetastorePaths.head(run.finish().ledger().record().id());
    trial.sim().runFor(5_000);
    trial.cluster().nodes().forEach(node -> node.machine().kill());
    trial.sim().allowDefects();
    trial.sim().metastore().plant(path, new Metastore.Found(new byte[40], 0));
    trial.cluster().coordinators().forEach(SimNode::start);
    workers.forEach(SimNode::start);
    trial.sim().runFor(45_000);
    assertThat(workers).allMatch(worker -> worker.machine().isRunning());
  }

  @Test
  void aHeadThatCannotBeReadRefusesItsRecomputationAndEndsNoWorker() {
    BlockRef block = run.finish().manifests().get(5).blocks().get(0);
    String path = MetastorePaths.head(run.ledger().record().id());
    trial.cluster().nodes().stream()
        .filter(node -> node.id().equals("r-job0"))
        .forEach(follower -> follower.machine().kill());
    assertThat(refusalToRecompute(block, () -> damage(path)))
        .contains("cannot be made again", "its replay fails");
  }

  @Test
  void anotherJobsRecordThatCannotBeReadHoldsUpNoRecomputation() {
    run.finish();
    restartLosing(name -> name.contains("OUTPUT"));
    damage(MetastorePaths.job("another"));
    trial.readAll(run.owner());
  }

  private void damage(String path) {
    trial.sim().allowDefects();
    trial.sim().metastore().plant(path, new Metastore.Found(new byte[40], 0));
  }

  private String refusalToRecompute(BlockRef block) {
    return refusalToRecompute(block, () -> {});
  }

  private String refusalToRecompute(BlockRef block, Runnable beforeTheRead) {
    restartLosing(name -> name.contains("OUTPUT"));
    List<Blocks> client = new ArrayList<>();
    List<ByteBuf> found = new ArrayList<>();
    trial.cluster().add("reader", "reader", world -> client.add(RosterFollower.blocks(world)));
    trial.sim().runFor(3_000);
    beforeTheRead.run();
    client.get(0).get(block, found::add);
    trial.sim().runFor(10_000);
    assertThat(found).isEmpty();
    return client.get(0).recomputing(block.id());
  }

  private void restartOn(List<SimDisk.Snapshot> disks) {
    for (int i = 0; i < workers.size(); i++) {
      workers.get(i).machine().kill();
      workers.get(i).machine().disk().restore(disks.get(i));
      workers.get(i).start();
    }
  }

  private void restartLosing(Predicate<String> files) {
    restartLosing(trial, files);
  }

  static void restartLosing(Trial trial, Predicate<String> files) {
    List<SimNode> workers = trial.cluster().workers();
    for (SimNode worker : workers) {
      worker.machine().kill();
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(files).forEach(disk::lose);
    }
    workers.forEach(SimNode::start);
  }

  private List<String> events() {
    return clusterView().events().stream().map(ClusterView.Event::text).toList();
  }

  private ClusterView clusterView() {
    return Runs.clusterView(trial);
  }
}
