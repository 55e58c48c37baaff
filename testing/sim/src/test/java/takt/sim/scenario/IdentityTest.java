package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.identity.FolderMark;
import takt.engine.identity.LeaseNote;
import takt.engine.meta.LeaseRecord;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Tombstone;
import takt.engine.policy.SpaceTuning;
import takt.sim.check.HeldResources;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.SimMetastore;
import takt.simworld.Simulation;
import takt.testsupport.KnownBug;

/** Nodes know their cluster, and delete blocks only for a tombstone. */
class IdentityTest {
  private final Trial trial = Runs.cluster(1, 4);
  private final Simulation sim = trial.sim();
  private final SimCluster cluster = trial.cluster();

  @ParameterizedTest
  @EnumSource
  void everyNodeRefusesTheWrongMetastoreAndChangesNothing(WrongMetastore kind) {
    finishedJob();
    Map<String, List<String>> before = files();
    SimMetastore wrong = kind.make(sim);
    nodes().forEach(node -> node.restartWith(wrong));
    sim.runFor(30_000);

    assertThat(nodes())
        .allMatch(node -> node.machine().refusal().contains("folder belongs to cluster"));
    assertThat(files()).isEqualTo(before);
    startAndAudit();
  }

  @ParameterizedTest
  @EnumSource
  void foldersWithoutAnIdAreAdoptedOnlyByTheirOwnMetastore(WrongMetastore kind) {
    finishedJob();
    makeAsEarlierReleasesDid();
    Map<String, List<String>> before = files();
    SimMetastore wrong =
        sim.metastore().copy(path -> kind == WrongMetastore.FOREIGN && path.lastIndexOf('/') == 0);
    nodes().forEach(node -> node.restartWith(wrong));
    sim.runFor(30_000);

    assertThat(cluster.workers())
        .allMatch(node -> node.machine().refusal().contains("knows none of the jobs"));
    assertThat(files()).isEqualTo(before);
    startAndAudit();
    assertThat(files().values())
        .allMatch(names -> names.stream().anyMatch(name -> name.startsWith(FolderMark.PREFIX)));
  }

  @Test
  void anOldDiskWithoutAnIdAndWithADeletedJobCatchesUp() {
    finishedJob();
    SimNode worker = cluster.workers().get(0);
    SimDisk disk = worker.machine().disk();
    unmark(worker);
    SimDisk.Snapshot old = disk.snapshot();
    trial.cleanUp();

    worker.machine().kill();
    disk.restore(old);
    startAll();
    trial.await(new HeldResources(cluster)::areGone, 30_000, () -> "blocks are left");
  }

  @Test
  void everyNodeRefusesAnOldCopyOfTheMetastore() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 120, 3), Runs.ONE_ATTEMPT).until(20);
    SimMetastore old = sim.metastore().copy(path -> true);
    run.finish();
    nodes().forEach(node -> node.restartWith(old));
    sim.runFor(30_000);

    assertThat(nodes()).allMatch(node -> node.machine().refusal().contains("is older"));
    assertThat(old.writes()).isZero();
    startAndAudit();
  }

  /** The coordinators share the members' machines, and were put back with them. */
  @Test
  void workersThatRunOnDeleteNothingForTheLeaderOfAnOldCopy() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 3), Runs.ONE_ATTEMPT).until(20);
    SimMetastore old = sim.metastore().copy(path -> true);
    run.finish();
    trial.awaitAllCopies();
    cluster.coordinators().forEach(node -> node.machine().kill());
    SimMetastore restored = sim.metastore().copy(path -> true);
    cluster.workers().forEach(node -> node.restartWith(restored));
    sim.runFor(1_000);
    Map<String, List<String>> before = files();

    restored.paths().forEach(path -> restored.plant(path, null));
    old.paths().forEach(path -> restored.plant(path, old.peek(path)));
    cluster.coordinators().forEach(IdentityTest::unmark);
    cluster.coordinators().forEach(node -> node.restartWith(restored));
    sim.runFor(30_000);

    assertThat(nodes()).allMatch(node -> node.machine().refusal().contains("is older"));
    assertThat(restored.peek(MetastorePaths.head(run.ledger().record().id())))
        .as("the head, to which nothing is committed a second time")
        .extracting(Metastore.Found::version)
        .isEqualTo(old.peek(MetastorePaths.head(run.ledger().record().id())).version());
    for (SimNode worker : cluster.workers()) {
      assertThat(worker.machine().disk().names()).containsAll(before.get(worker.id()));
    }
  }

  /** The coordinators were put back with the members, and lead alone for a while. */
  @Test
  void workersRefuseAnOldCopyThoughItsLeaseHasPassedTheirNotes() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 3), Runs.ONE_ATTEMPT).until(20);
    SimMetastore old = sim.metastore().copy(path -> true);
    run.finish();
    sim.runFor(10_000);
    nodes().forEach(node -> node.machine().kill());
    cluster.coordinators().forEach(IdentityTest::unmark);
    cluster.coordinators().forEach(node -> node.restartWith(old));
    sim.runFor(120_000);
    Map<String, List<String>> before = files();
    cluster.workers().forEach(node -> node.restartWith(old));
    sim.runFor(30_000);

    for (SimNode worker : cluster.workers()) {
      assertThat(worker.machine().refusal()).contains("is older");
      assertThat(worker.machine().disk().names()).isEqualTo(before.get(worker.id()));
    }
  }

  @Test
  void workersRefuseAnOldCopyThatManyLeadersHaveLed() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 3), Runs.ONE_ATTEMPT).until(20);
    SimMetastore old = sim.metastore().copy(path -> true);
    run.finish();
    sim.runFor(10_000);
    nodes().forEach(node -> node.machine().kill());
    cluster.coordinators().forEach(IdentityTest::unmark);
    for (int round = 0; round < 40; round++) {
      cluster.coordinators().forEach(node -> node.restartWith(old));
      sim.runFor(20_000);
    }
    Map<String, List<String>> before = files();

    cluster.workers().forEach(node -> node.restartWith(old));
    sim.runFor(30_000);

    for (SimNode worker : cluster.workers()) {
      assertThat(worker.machine().refusal()).contains("is older");
      assertThat(worker.machine().disk().names()).isEqualTo(before.get(worker.id()));
    }
  }

  @Test
  void aWorkerWhoseLastLeaderIsForgottenEndsAloneAndSaysWhy() {
    finishedJob();
    sim.runFor(10_000);
    SimNode away = cluster.workers().get(0);
    away.machine().kill();
    for (int round = 0; round < LeaseRecord.EARLIER_KEPT + 20; round++) {
      cluster.coordinators().forEach(node -> node.machine().kill());
      cluster.coordinators().forEach(SimNode::start);
      sim.runFor(5_000);
    }

    away.start();
    sim.runFor(10_000);

    assertThat(away.machine().refusal()).contains("too many leaders", "data/lease-*");
    assertThat(nodes()).filteredOn(node -> !node.machine().isRunning()).containsExactly(away);

    SimDisk disk = away.machine().disk();
    disk.names().stream().filter(name -> name.startsWith(LeaseNote.PREFIX)).forEach(disk::lose);
    startAll();
  }

  @Test
  void aWorkerThatWasAwayForManyLeadersJoins() {
    finishedJob();
    sim.runFor(10_000);
    cluster.workers().get(0).machine().kill();
    for (int round = 0; round < 20; round++) {
      cluster.coordinators().forEach(node -> node.machine().kill());
      cluster.coordinators().forEach(SimNode::start);
      sim.runFor(3_000);
    }
    startAll();
  }

  @Test
  void anOldCopyOfTheMetastoreHasNoLaterJobDeleted() {
    SimMetastore old = sim.metastore().copy(path -> true);
    finishedJob();
    for (SimNode node : nodes()) {
      SimDisk disk = node.machine().disk();
      disk.names().stream().filter(name -> name.startsWith(LeaseNote.PREFIX)).forEach(disk::lose);
    }
    Map<String, List<String>> before = files();
    nodes().forEach(node -> node.restartWith(old));
    sim.runFor(30_000);

    assertThat(nodes()).allMatch(node -> node.machine().isRunning());
    before.forEach(
        (node, names) ->
            assertThat(files().get(node))
                .containsAll(names.stream().filter(name -> name.endsWith(".seg")).toList()));
  }

  /** A copy that is younger than the coordinators' last note looks like requests that were lost. */
  @Test
  void aCopyOfTheMetastoreThatIsFiveSecondsOldIsRefused() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 80, 3), Runs.ONE_ATTEMPT).until(25);
    SimMetastore old = sim.metastore().copy(path -> true);
    run.until(75);
    nodes().forEach(node -> node.restartWith(old));
    sim.runFor(1_000);

    assertThat(cluster.coordinators())
        .allMatch(node -> node.machine().refusal().contains("is older"));
    assertThat(old.writes()).isZero();
  }

  @Test
  @KnownBug(id = "L1", failsWith = "[why it refuses]")
  void anEarlierReleasesOldDiskWhoseJobsItDeletedCatchesUp() {
    finishedJob();
    SimNode worker = cluster.workers().get(0);
    SimDisk.Snapshot old = worker.machine().disk().snapshot();
    trial.cleanUp();
    worker.machine().kill();
    worker.machine().disk().restore(old);
    makeAsEarlierReleasesDid();
    nodes().forEach(SimNode::start);
    sim.runFor(5_000);

    assertThat(worker.machine().refusal()).as("why it refuses").isEmpty();
  }

  /** It has the bytes of a folder that meets another cluster's metastore, and may be the last. */
  @Test
  void suchADiskIsKeptAndJoinsOnceItIsEmptied() {
    finishedJob();
    SimNode worker = cluster.workers().get(0);
    SimDisk disk = worker.machine().disk();
    SimDisk.Snapshot old = disk.snapshot();
    trial.cleanUp();
    worker.machine().kill();
    disk.restore(old);
    makeAsEarlierReleasesDid();
    List<String> before = files().get(worker.id());
    nodes().forEach(SimNode::start);
    sim.runFor(5_000);

    assertThat(worker.machine().refusal()).contains("knows none of the jobs", "an empty --dir");
    assertThat(files().get(worker.id())).isNotEmpty().isEqualTo(before);
    assertThat(nodes()).filteredOn(node -> !node.machine().isRunning()).containsExactly(worker);

    disk.wipe();
    worker.start();
    sim.runFor(10_000);
    assertThat(nodes()).allMatch(node -> node.machine().isRunning());
  }

  @Test
  void aSubmissionThatIsCutShortLeavesNoBlocks() {
    SimLog log = new SimLog(sim, SimLog.Kind.PACED, Traffic.steady(4, 50, 2), 100, 7);
    SimJob job = new SimJob("cut", new Fraud(500), log, Runs.ONE_ATTEMPT, 10_000);
    cluster.loader().add(job);
    cluster.ask(admin -> admin.submit(job.submission()), (none, failure) -> {});
    while (files().values().stream().flatMap(List::stream).noneMatch(f -> f.contains("CODE"))) {
      assertThat(sim.millis()).as("the time by which the jar is stored").isLessThan(60_000);
      sim.runFor(1);
    }
    cluster.coordinators().forEach(node -> node.machine().kill());
    startAll();

    assertThat(cluster.job("cut")).isNull();
    trial.await(new HeldResources(cluster)::areGone, 30_000, () -> "blocks are left");
  }

  @Test
  void lateWritesOfDeletedJobsLeaveTheirNamesakesAlone() {
    Namesakes script = new Namesakes(cluster);
    for (int round = 1; round <= 4; round++) {
      sim.runFor(1_000);
      script.renew();
      int deletions = round;
      trial.await(() -> script.deletions() == deletions, 10_000, () -> "no deletion");
    }
    script.end();
    trial.cleanUp();
  }

  @Test
  void theOldestTombstonesMakeRoom() {
    finishedJob();
    nodes().forEach(node -> node.machine().kill());
    LongStream.rangeClosed(1, SpaceTuning.TOMBSTONES_KEPT)
        .mapToObj(number -> new Tombstone(number, number).path())
        .forEach(path -> sim.metastore().plant(path, new Metastore.Found(new byte[0], 0)));
    startAll();
    trial.cleanUp();

    assertThat(tombstones())
        .hasSize(SpaceTuning.TOMBSTONES_KEPT)
        .doesNotContain(new Tombstone(1, 1).path());
  }

  private void finishedJob() {
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 50, 3), Runs.ONE_ATTEMPT);
    run.finish();
    trial.awaitAllCopies();
  }

  private void makeAsEarlierReleasesDid() {
    nodes().forEach(node -> node.machine().kill());
    nodes().forEach(IdentityTest::unmark);
    sim.metastore().paths().stream()
        .filter(
            path ->
                path.startsWith(MetastorePaths.CLUSTER) || path.startsWith(MetastorePaths.DELETED))
        .forEach(path -> sim.metastore().plant(path, null));
  }

  private static void unmark(SimNode node) {
    SimDisk disk = node.machine().disk();
    disk.names().stream().filter(name -> !name.startsWith("blocks-")).forEach(disk::lose);
  }

  private void startAndAudit() {
    nodes().forEach(node -> node.machine().kill());
    startAll();
    trial.audit();
  }

  private void startAll() {
    nodes().forEach(SimNode::start);
    sim.runFor(10_000);
    assertThat(nodes()).allMatch(node -> node.machine().isRunning());
    assertThat(cluster.roster().seats(Roster.Standing::answers)).hasSize(4);
  }

  private List<String> tombstones() {
    return sim.metastore().paths().stream()
        .filter(path -> path.startsWith(MetastorePaths.DELETED + "/"))
        .toList();
  }

  private List<SimNode> nodes() {
    return Stream.concat(cluster.coordinators().stream(), cluster.workers().stream()).toList();
  }

  private Map<String, List<String>> files() {
    return nodes().stream()
        .collect(Collectors.toMap(SimNode::id, node -> node.machine().disk().names()));
  }
}
