package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import takt.api.connector.Semantics;
import takt.base.CpuUse;
import takt.base.Messenger;
import takt.base.Metastore.Found;
import takt.base.Protocol;
import takt.base.Roster;
import takt.base.StoredFormat;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.meta.TolerantJobs;
import takt.engine.policy.Intervals;
import takt.engine.protocol.ClusterClock.ClocksAre;
import takt.engine.protocol.ClusterClock.ClocksAsked;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** The cluster stores nothing that an earlier release cannot read while one of its nodes runs. */
class ClusterLevelTest {
  private final Trial trial = Runs.cluster(1, 3);
  private final SimCluster cluster = trial.cluster();

  /** What the node "old" says of its protocol. */
  private final AtomicInteger protocol = new AtomicInteger();

  @Test
  void aNewClusterHasTheLatestLevel() {
    assertThat(cluster.roster().level()).isEqualTo(Protocol.VERSION);
  }

  @Test
  void theLevelWaitsForAnOldWorker() {
    goBackToLevelZero();
    addOldWorker();

    risesOnlyOnceTheOldNodeIsUpgraded();
  }

  @Test
  void theLevelWaitsForAnOldCoordinator() {
    goBackToLevelZero();
    addOldCoordinator();

    risesOnlyOnceTheOldNodeIsUpgraded();
  }

  @Test
  void aNodeThatIsLongGoneDoesNotHoldItBack() {
    goBackToLevelZero();
    addOldCoordinator().machine().kill();
    cluster.coordinators().forEach(SimNode::start);

    trial.sim().runFor(Intervals.ABSENT_FROM_UPGRADE_MS - 10_000);
    assertThat(cluster.roster().level()).isZero();
    trial.await(() -> cluster.roster().hasLevel(Protocol.VERSION), 30_000, () -> "it did not rise");
  }

  @Test
  void anOldWorkerIsRefusedAfterwards() {
    SimNode old = addOldWorker();
    trial.sim().runFor(5_000);

    assertThat(cluster.standing(old)).isEqualTo(Roster.Standing.GONE);
    assertThat(events()).anyMatch(text -> text.startsWith("old cannot join: it runs an earlier"));
  }

  @Test
  void aJobGetsTheLatestSemanticsOnlyWithTheLevel() {
    goBackToLevelZero();
    addOldCoordinator();
    cluster.coordinators().forEach(SimNode::start);
    trial.sim().runFor(10_000);
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 400, 2), Runs.ONE_ATTEMPT).until(30);
    String path = MetastorePaths.job(run.owner().job().name());
    assertThat(stored(path).data()[0]).as("its version").isEqualTo((byte) 5);
    assertThat(JobRecord.FORMAT.decode(stored(path).data()).latestCode().semantics())
        .isEqualTo(Semantics.V5);

    protocol.set(Protocol.VERSION);
    assertThat(run.finish().ledger().record().spec().code().semantics()).isEqualTo(Semantics.V6);
    assertThat(stored(path).data()[0]).as("its version").isEqualTo((byte) 6);
  }

  @Test
  void aTolerantJarIsNamedAtOnceAndRunsUntilTheLevelRises() {
    goBackToLevelZero();
    addOldCoordinator();
    cluster.coordinators().forEach(SimNode::start);
    trial.sim().runFor(10_000);
    var log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 900, 2), 100, 7);
    Run run = Runs.submit(trial, new Fraud(500), log, Runs.ONE_ATTEMPT, 1000).until(30);
    cluster.coordinators().forEach(node -> node.machine().kill());
    trial.sim().runFor(100);
    String path = MetastorePaths.job(run.owner().job().name());
    JobRecord job = JobRecord.FORMAT.decode(stored(path).data());
    plant(path, JobRecord.FORMAT, job.withCode(job.spec().code().with(Semantics.V4), null));
    cluster.coordinators().forEach(SimNode::start);
    run.until(200);
    assertThat(events()).contains(TolerantJobs.NOTICE);

    protocol.set(Protocol.VERSION);
    trial.await(() -> cluster.roster().hasLevel(Protocol.VERSION), 5_000, () -> "it did not rise");
    trial.sim().runFor(2_000);
    long last = run.ledger().head().committed();
    trial.sim().runFor(15_000);
    assertThat(run.ledger().head().committed()).isEqualTo(last);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains("takt upgrade");
  }

  private void risesOnlyOnceTheOldNodeIsUpgraded() {
    cluster.coordinators().forEach(SimNode::start);
    trial.sim().runFor(Intervals.ABSENT_FROM_UPGRADE_MS + 30_000);
    assertThat(stored(MetastorePaths.ROSTER).data()[0]).as("its version").isEqualTo((byte) 4);
    assertThat(events()).anyMatch(text -> text.contains("upgrade of Takt waits for old"));

    protocol.set(Protocol.VERSION);
    trial.await(() -> cluster.roster().hasLevel(Protocol.VERSION), 5_000, () -> "it did not rise");
    assertThat(stored(MetastorePaths.ROSTER).data()[0]).as("its version").isEqualTo((byte) 5);
  }

  /** Leaves the coordinators stopped. */
  private void goBackToLevelZero() {
    cluster.coordinators().forEach(node -> node.machine().kill());
    trial.sim().runFor(100);
    Roster now = cluster.roster();
    plant(
        MetastorePaths.ROSTER,
        MetastorePaths.ROSTER_FORMAT,
        new Roster(now.version() + 1, now.copies(), now.members()));
  }

  private SimNode addOldWorker() {
    return cluster.add(
        "old",
        "old",
        world -> {
          Messenger messenger = new Messenger(world);
          Scope scope = new Scope(world);
          var self = new Roster.Member("old", messenger.address(), "old", 1, 7, Roster.Standing.UP);
          scope.every(
              500,
              () ->
                  cluster
                      .coordinators()
                      .forEach(
                          to ->
                              messenger.send(to.machine().address(), beat(self, scope.millis()))));
        });
  }

  private Heartbeat beat(Roster.Member self, long sequence) {
    var disk = new Heartbeat.DiskState(0, 1L << 40, 1L << 40, 0, 0);
    return new Heartbeat(
        self,
        Machine.UNKNOWN,
        sequence,
        0,
        0,
        0,
        null,
        disk,
        true,
        CpuUse.UNKNOWN,
        List.of(),
        new long[0],
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        protocol.get());
  }

  private SimNode addOldCoordinator() {
    SimNode old =
        cluster.add(
            "old",
            "old",
            world -> {
              Messenger messenger = new Messenger(world);
              messenger.on(
                  ClocksAsked.class,
                  (from, asked) -> {
                    long nowMs = world.loop().wallMicros() / 1000;
                    messenger.send(from, new ClocksAre(asked, nowMs, nowMs, false, protocol.get()));
                  });
            });
    List<Coordinators.Entry> all =
        new ArrayList<>(
            Coordinators.FORMAT.decode(stored(MetastorePaths.COORDINATORS).data()).all());
    all.add(new Coordinators.Entry("old", old.machine().address(), ""));
    plant(MetastorePaths.COORDINATORS, Coordinators.FORMAT, new Coordinators(all));
    return old;
  }

  private <M extends Record> void plant(String path, StoredFormat<M> format, M value) {
    trial
        .sim()
        .metastore()
        .plant(path, new Found(format.encode(value), stored(path).version() + 1));
  }

  private Found stored(String path) {
    return requireNonNull(trial.sim().metastore().peek(path));
  }

  private List<String> events() {
    return Runs.clusterView(trial).events().stream().map(ClusterView.Event::text).toList();
  }
}
