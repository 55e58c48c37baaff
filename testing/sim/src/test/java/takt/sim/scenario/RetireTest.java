package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Roster;
import takt.engine.coordinator.Admin;
import takt.engine.job.Settings;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Machine;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.runtime.Lane;
import takt.runtime.Splitting;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimLoader;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimPublishers;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.BlockPlacement;
import takt.testsupport.KnownBug;

/** A worker that "has left" may be thrown away, so it must have handed over all its copies. */
class RetireTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  /** No disk fails here. The other worker only restarts. */
  @Test
  void withOneCopyTheOtherWorkerRestarts() {
    Trial trial =
        new Trial(
            new Simulation(1),
            new Shape(2, 1, 1, 2, 1, 256 << 20, Machine.UNKNOWN, Splitting.USUAL_RECORDS_PER_MS));
    Run run = finished(trial);
    List<SimNode> workers = trial.cluster().workers();
    retireWhileAway(trial, workers.get(0), workers.subList(1, 2));
    trial.readAll(run.owner());
  }

  /** All three old workers are replaced by new ones, which then restart. No disk fails here. */
  @Test
  void withThreeCopiesTheNewWorkersRestart() {
    Trial trial = new Trial(new Simulation(1), Shape.of(3));
    Run run = finished(trial);
    List<SimNode> old = List.copyOf(trial.cluster().workers());
    List<SimNode> added = List.of(trial.addWorker(), trial.addWorker(), trial.addWorker());
    trial.await(
        () -> added.stream().allMatch(w -> trial.cluster().standing(w) == Roster.Standing.UP),
        10_000,
        () -> "the new workers did not join");
    retireWhileAway(trial, old, added);
    trial.readAll(run.owner());
  }

  /** Each key group that moves seems to have 1,100 MiB more, which take only one of memory. */
  @Test
  void stateThatFitsNoFrameIsRebuiltFromTheCheckpoint() {
    Trial trial = Runs.cluster(1, 4);
    byte[][] pieces = new byte[1100][];
    Arrays.fill(pieces, new byte[1 << 20]);
    AtomicInteger inflated = new AtomicInteger();
    AtomicBoolean isLeaving = new AtomicBoolean();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (isLeaving.get() && call.equals("handOver")) {
            inflated.incrementAndGet();
            ((Lane.ChunkSink) args[1]).accept((int) args[0], Unpooled.wrappedBuffer(pieces));
          }
          return true;
        });
    Run run =
        Runs.paced(
                trial,
                new Fraud(500),
                Traffic.steady(12, 300, 3),
                Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withSpread(4))
            .until(45);
    SimNode worker = trial.cluster().workers().get(0);
    isLeaving.set(true);
    trial.cluster().ask(admin -> admin.retire(worker.id()), (none, failure) -> {});
    trial.await(
        () -> trial.cluster().standing(worker) == Roster.Standing.GONE, 60_000, () -> "it stays");
    run.finish();
    assertThat(inflated).hasPositiveValue();
  }

  /** `takt retire` asks once, and then waits until the worker is gone. */
  @Test
  void aLeavingWorkerPausesForFiveSeconds() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4));
    finished(trial);
    SimNode worker = trial.cluster().workers().get(0);
    trial.cluster().ask(admin -> admin.retire(worker.id()), (none, failure) -> {});
    trial.await(
        () -> trial.cluster().standing(worker) == Roster.Standing.LEAVING, 10_000, () -> "stays");
    worker.machine().freeze();
    trial.sim().runFor(5_000);
    worker.machine().thaw();
    trial.await(
        () -> trial.cluster().standing(worker) == Roster.Standing.GONE,
        300_000,
        () -> "after five minutes the worker is " + trial.cluster().standing(worker));
  }

  @Test
  void aRetirementOutlastsTheWorkersDeathAndTheLeaders() {
    Trial trial = Runs.cluster(1, 4);
    finished(trial);
    SimNode worker = trial.cluster().workers().get(0);
    assertThat(refusal(trial, admin -> admin.retire(worker.id()))).isEmpty();
    kill(trial, List.of(worker));
    trial.cluster().coordinators().forEach(node -> node.machine().kill());
    trial.cluster().nodes().forEach(SimNode::start);
    trial.await(
        () -> trial.cluster().standing(worker) == Roster.Standing.GONE, 30_000, () -> "it stays");
  }

  @Test
  void aWorkerThatIsDownIsGivenUpOnlyByForceIfTooFewWouldBeLeft() {
    Trial trial = Runs.cluster(1, 3);
    SimNode worker = trial.cluster().workers().get(0);
    kill(trial, List.of(worker));
    assertThat(refusal(trial, admin -> admin.retire(worker.id())))
        .contains("2 workers would be up to hold 3 copies", "--force");
    assertThat(refusal(trial, admin -> admin.retireByForce(worker.id()))).isEmpty();
    assertThat(trial.cluster().standing(worker)).isEqualTo(Roster.Standing.GONE);
  }

  @Test
  void orIfThoseThatAreDownHaveEveryCopyOfABlock() {
    Trial trial = Runs.cluster(1, 6);
    List<SimNode> down = holdersOfRows(trial, finished(trial));
    kill(trial, down);
    assertThat(refusal(trial, admin -> admin.retire(down.get(0).id()))).contains("last copy");
    down.get(2).start();
    trial.sim().runFor(3_000);
    assertThat(refusal(trial, admin -> admin.retire(down.get(0).id()))).isEmpty();
  }

  /** Each disk is thrown away as soon as its worker has left. */
  @Test
  void workersThatAreDownRetireOneAfterAnother() {
    Trial trial = Runs.cluster(1, 6);
    Run run = finished(trial);
    holdersOfRows(trial, run).forEach(worker -> retireWhileDown(trial, worker));
    trial.readAll(run.owner());
  }

  /** How the two other holders of a block come back without it. */
  enum Loss {
    EMPTY_DISKS,
    OLD_DISKS,
    EMPTY_DISKS_AND_NEW_COORDINATORS,
    OLD_DISKS_OF_EARLIER_PROCESSES_AND_NEW_COORDINATORS,
    GIVEN_UP_BY_FORCE
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerThatIsDownStaysWhileItMayHaveTheLastCopy(Loss loss) {
    requireLastCopyKept(loss, loss.name().endsWith("COORDINATORS"));
  }

  @Test
  void alsoIfNoCoordinatorHasHeardTheProcessesThatRanOnTheOldDisks() {
    requireLastCopyKept(Loss.OLD_DISKS, true);
  }

  /** The folders are current in all else, so only a look for each block can tell. */
  @ParameterizedTest
  @EnumSource
  void alsoIfOnlyTheFilesOfOneKindAreGoneFromTheOtherDisks(BlockId.Kind kind) {
    Trial trial = Runs.cluster(1, 3);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(12, 200, 20), 50, 7);
    Owner owner = trial.submit(new SimJob("job0", new Fraud(500), log, SETTINGS, 1000));
    trial.finish(Trial.PATIENCE_MS);
    trial.awaitAllCopies();
    log.tamper();
    List<SimNode> workers = List.copyOf(trial.cluster().workers());
    SimNode last = workers.get(0);
    kill(trial, workers);
    for (SimNode other : workers.subList(1, 3)) {
      SimDisk disk = other.machine().disk();
      disk.names().stream().filter(name -> name.contains(kind.name())).forEach(disk::lose);
      other.start();
    }
    trial.addWorker();
    trial.sim().runFor(5_000);

    assertThat(refusal(trial, admin -> admin.retire(last.id())))
        .contains("last copy", kind.name().toLowerCase(Locale.ROOT), "job0");
    last.start();
    trial.sim().runFor(20_000);
    retireWhileDown(trial, last);
    trial.readAll(owner);
  }

  /** Only two workers are down, and no disk is lost. */
  @Test
  void alsoIfTwoHoldersWentDownBeforeTheThirdHadItsCopy() {
    Trial trial = Runs.cluster(1, 6);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 200, 20), SETTINGS).until(30);
    SimNode third = trial.cluster().workers().get(5);
    third.machine().disk().hang(2_000);
    long hungAt = run.ledger().head().committed() + 2;
    trial.sim().runFor(1_000);
    List<SimNode> two =
        run.manifests().stream()
            .filter(manifest -> manifest.batch() > hungAt)
            .flatMap(manifest -> manifest.blocks().stream())
            .map(block -> holdersOf(trial, block))
            .filter(holders -> holders.contains(third))
            .map(holders -> holders.stream().filter(holder -> !holder.equals(third)).toList())
            .findFirst()
            .orElseThrow();
    trial.cluster().workers().forEach(worker -> worker.machine().losePower());
    trial.cluster().workers().stream().filter(w -> !two.contains(w)).forEach(SimNode::start);
    trial.sim().runFor(5_000);

    assertThat(refusal(trial, admin -> admin.retire(two.get(0).id()))).contains("last copy");
    two.get(1).start();
    trial.sim().runFor(5_000);
    assertThat(refusal(trial, admin -> admin.retire(two.get(0).id()))).isEmpty();
    run.finish();
  }

  /** A copy that is damaged is found out when it is to replace the lost one. */
  @Test
  void alsoIfTheOtherCopiesAreDamaged() {
    Trial trial = Runs.cluster(1, 6);
    Run run = finished(trial);
    trial.sim().runFor(5_000);
    List<SimNode> holders = holdersOfRows(trial, run);
    SimNode last = holders.get(0);
    kill(trial, List.of(last));
    for (SimNode other : holders.subList(1, 3)) {
      SimDisk disk = other.machine().disk();
      disk.names().stream()
          .filter(name -> name.contains("OUTPUT") && name.endsWith(".seg"))
          .forEach(name -> disk.truncate(name, 0));
    }
    assertThat(refusal(trial, admin -> admin.retire(last.id()))).isEmpty();
    trial.sim().runFor(60_000);

    assertThat(trial.cluster().standing(last)).isEqualTo(Roster.Standing.DOWN);
    last.start();
    trial.await(
        () -> trial.cluster().standing(last) == Roster.Standing.GONE, 30_000, () -> "stays");
    last.machine().kill();
    trial.readAll(run.owner());
  }

  /** Three are down and two others came back empty, but no block had all its copies among them. */
  @Test
  void noCountOfLossesHoldsUpARetirementThatLosesNothing() {
    Trial trial = Runs.cluster(1, 6);
    List<SimNode> down = List.copyOf(trial.cluster().workers().subList(0, 3));
    kill(trial, down);
    Run run = finished(trial);
    trial.cluster().workers().subList(3, 5).forEach(RetireTest::restartEmpty);
    trial.sim().runFor(3_000);
    down.forEach(worker -> retireWhileDown(trial, worker));
    trial.readAll(run.owner());
  }

  /** The worker never held a block that is missing, but nothing stored says so. */
  @Test
  @KnownBug(id = "N271", failsWith = "may have the last copy")
  void aBlockThatWasLostEverywhereBeforeHoldsUpNoRetirement() {
    Trial trial = Runs.cluster(1, 6);
    List<SimNode> holders = holdersOfRows(trial, finished(trial));
    holders.forEach(RetireTest::restartEmpty);
    trial.sim().runFor(60_000);

    retireWhileDown(
        trial,
        trial.cluster().workers().stream()
            .filter(worker -> !holders.contains(worker))
            .findFirst()
            .orElseThrow());
  }

  private static void requireLastCopyKept(Loss loss, boolean restartsCoordinators) {
    Trial trial = Runs.cluster(1, 6);
    SimCluster cluster = trial.cluster();
    trial.sim().runFor(2_000);
    Map<SimNode, SimDisk.Snapshot> images = new HashMap<>();
    cluster.workers().forEach(worker -> images.put(worker, worker.machine().disk().snapshot()));
    Run run = finished(trial);
    trial.sim().runFor(Intervals.WORKER_LEASE_MS);
    List<SimNode> holders = holdersOfRows(trial, run);
    SimNode last = holders.get(0);
    kill(trial, holders);
    if (restartsCoordinators) {
      restartCoordinators(trial);
    }
    for (SimNode other : holders.subList(1, 3)) {
      switch (loss) {
        case EMPTY_DISKS, EMPTY_DISKS_AND_NEW_COORDINATORS -> {
          other.machine().disk().wipe();
          other.start();
        }
        case OLD_DISKS -> {
          other.machine().disk().restore(images.get(other));
          other.start();
        }
        case OLD_DISKS_OF_EARLIER_PROCESSES_AND_NEW_COORDINATORS -> {
          other.machine().disk().restore(images.get(other));
          startOnFolderOf(trial, other, 1);
        }
        case GIVEN_UP_BY_FORCE ->
            assertThat(refusal(trial, admin -> admin.retireByForce(other.id()))).isEmpty();
      }
    }
    trial.sim().runFor(20_000);
    restartCoordinators(trial);

    assertThat(refusal(trial, admin -> admin.retire(last.id())))
        .as("the refusal")
        .contains("last copy", "--force");
    last.start();
    trial.sim().runFor(20_000);
    retireWhileDown(trial, last);
    trial.readAll(run.owner());
  }

  @Test
  void aRetirementThatIsUnderWayWaitsForTheLastCopyToo() {
    Trial trial = Runs.cluster(1, 6);
    Run run = finished(trial);
    List<SimNode> holders = holdersOfRows(trial, run);
    SimNode last = holders.get(0);
    kill(trial, List.of(last));
    assertThat(refusal(trial, admin -> admin.retire(last.id()))).isEmpty();
    holders.subList(1, 3).forEach(RetireTest::restartEmpty);
    trial.sim().runFor(30_000);
    if (trial.cluster().standing(last) != Roster.Standing.GONE) {
      last.start();
      trial.await(
          () -> trial.cluster().standing(last) == Roster.Standing.GONE, 20_000, () -> "it stays");
      last.machine().kill();
    }
    trial.readAll(run.owner());
  }

  /** The job runs while only two workers are up, and so its blocks get two copies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfItWasOneOfTooFewWorkersWhenABlockWasWritten(boolean otherComesBackEmpty) {
    Trial trial = Runs.cluster(1, 3);
    List<SimNode> old = List.copyOf(trial.cluster().workers());
    kill(trial, old.subList(0, 1));
    Run run = finished(trial);
    kill(trial, old.subList(1, 3));
    old.get(0).start();
    trial.addWorker();
    trial.addWorker();
    if (otherComesBackEmpty) {
      restartEmpty(old.get(2));
    }
    trial.sim().runFor(20_000);
    restartCoordinators(trial);

    SimNode last = old.get(1);
    assertThat(refusal(trial, admin -> admin.retire(last.id()))).contains("last copy", "--force");
    last.start();
    trial.sim().runFor(20_000);
    retireWhileDown(trial, last);
    trial.readAll(run.owner());
  }

  @Test
  void workersThatWereDownWhileTooFewWereUpMayRetire() {
    Trial trial = Runs.cluster(1, 4);
    List<SimNode> down = List.copyOf(trial.cluster().workers().subList(0, 2));
    kill(trial, down);
    Run run = finished(trial);
    trial.addWorker();
    trial.sim().runFor(1_000);
    down.forEach(worker -> retireWhileDown(trial, worker));
    trial.readAll(run.owner());
  }

  @Test
  void disksThatWereFilledAgainOrOnlyRestartedHoldUpNoRetirement() {
    Trial trial = Runs.cluster(1, 6);
    Run run = finished(trial);
    List<SimNode> holders = holdersOfRows(trial, run);
    kill(trial, holders.subList(0, 1));
    for (SimNode other : holders.subList(1, 3)) {
      restartEmpty(other);
      trial.sim().runFor(20_000);
    }
    Roster before = trial.cluster().roster();
    for (SimNode worker : trial.cluster().workers()) {
      if (worker.machine().isRunning()) {
        startOnFolderOf(trial, worker, before.member(before.seatOf(worker.id())).incarnation());
      }
    }
    trial.sim().runFor(3_000);
    retireWhileDown(trial, holders.get(0));
    trial.readAll(run.owner());
  }

  static List<SimNode> holdersOfRows(Trial trial, Run run) {
    return holdersOf(
        trial,
        run.manifests().stream().flatMap(m -> m.blocks().stream()).findFirst().orElseThrow());
  }

  private static List<SimNode> holdersOf(Trial trial, BlockRef rows) {
    Roster roster = trial.cluster().roster();
    return Arrays.stream(new BlockPlacement(roster).holders(rows.id().shelf()))
        .mapToObj(seat -> roster.member(seat).id())
        .flatMap(id -> trial.cluster().workers().stream().filter(w -> w.id().equals(id)))
        .toList();
  }

  private static void restartEmpty(SimNode worker) {
    worker.machine().kill();
    worker.machine().disk().wipe();
    worker.start();
  }

  /** A simulated folder does not name the last process that ran on it, as a real one does. */
  private static void startOnFolderOf(Trial trial, SimNode worker, long incarnation) {
    WorkerConfig config = new WorkerConfig(worker.id(), worker.host(), 1, 0).after(incarnation);
    SimLoader loader = trial.cluster().loader();
    worker.machine().kill();
    new SimNode(
            worker.machine(),
            worker.host(),
            world -> new Worker(world, config, loader, new SimPublishers(world, loader::sinksOf)))
        .start();
  }

  private static void restartCoordinators(Trial trial) {
    trial.cluster().coordinators().forEach(node -> node.machine().kill());
    trial.cluster().coordinators().forEach(SimNode::start);
    trial.sim().runFor(5_000);
  }

  @Test
  void aWorkerThatIsDownLeavesWhileAJobKeepsWriting() {
    Trial trial = Runs.cluster(1, 5);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 200, 600), SETTINGS);
    trial.sim().runFor(3_000);
    retireWhileDown(trial, trial.cluster().workers().get(0));
    assertThat(trial.cluster().head(run.owner().job().name()).ended()).isFalse();
    run.finish();
  }

  private static void retireWhileDown(Trial trial, SimNode worker) {
    kill(trial, List.of(worker));
    assertThat(refusal(trial, admin -> admin.retire(worker.id()))).isEmpty();
    trial.await(
        () -> trial.cluster().standing(worker) == Roster.Standing.GONE, 20_000, () -> "it stays");
  }

  /** It could not leave, and jobs would soon wait for its host. */
  @Test
  void theLastWorkerThatIsUpOnASecondHostStaysUntilThoseThatAreDownHaveGone() {
    Trial trial = new Trial(new Simulation(1), Shape.of(5).onHostsOf(3));
    SimNode up = trial.cluster().workers().get(3);
    SimNode down = trial.cluster().workers().get(4);
    kill(trial, List.of(down));
    assertThat(refusal(trial, admin -> admin.retire(up.id()))).contains("only one host");
    assertThat(refusal(trial, admin -> admin.retire(down.id()))).isEmpty();
    assertThat(refusal(trial, admin -> admin.retire(up.id()))).isEmpty();
    trial.await(() -> trial.cluster().standing(up) == Roster.Standing.GONE, 30_000, () -> "stays");
  }

  private static void kill(Trial trial, List<SimNode> workers) {
    workers.forEach(worker -> worker.machine().kill());
    trial.await(
        () -> workers.stream().allMatch(w -> trial.cluster().standing(w) == Roster.Standing.DOWN),
        10_000,
        () -> "the workers are not down");
  }

  /** Empty if the request was granted. */
  private static String refusal(Trial trial, Function<Admin, CompletableFuture<Void>> request) {
    List<String> answers = new ArrayList<>();
    trial
        .cluster()
        .ask(request, (none, failure) -> answers.add(failure == null ? "" : "" + failure));
    trial.await(() -> !answers.isEmpty(), 5_000, () -> "the leader did not answer");
    return answers.get(0);
  }

  private static Run finished(Trial trial) {
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 200, 20), SETTINGS).finish();
    trial.awaitAllCopies();
    // The input is not kept, so nothing can be made again.
    run.owner().job().log().tamper();
    return run;
  }

  private static void retireWhileAway(Trial trial, SimNode leaving, List<SimNode> away) {
    retireWhileAway(trial, List.of(leaving), away);
  }

  private static void retireWhileAway(Trial trial, List<SimNode> leaving, List<SimNode> away) {
    for (SimNode worker : leaving) {
      trial.cluster().ask(admin -> admin.retire(worker.id()), (none, failure) -> {});
    }
    trial.await(
        () ->
            leaving.stream().allMatch(w -> trial.cluster().standing(w) == Roster.Standing.LEAVING),
        10_000,
        () -> "the workers are not leaving");
    away.forEach(worker -> worker.machine().kill());
    trial.sim().runFor(15_000);
    for (SimNode worker : leaving) {
      // This is when `takt retire` returns, and says that the worker may be shut down.
      if (trial.cluster().standing(worker) == Roster.Standing.GONE) {
        worker.machine().kill();
      }
    }
    away.forEach(SimNode::start);
  }
}
