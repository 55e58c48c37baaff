package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.base.Message;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.policy.CheckpointTuning;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.store.StoreMessages;
import takt.testsupport.KnownBug;

/** Three workers, of which the last is alone on its host. */
class TwoHostsTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  private final Trial trial = new Trial(new Simulation(1), Shape.of(3).onHostsOf(2));
  private final SimNode alone = trial.cluster().workers().get(2);

  @Test
  void aJobGoesOnWithTwoWorkersOfOneHost() {
    Run run = submit(1400, SETTINGS).until(100);
    alone.machine().kill();
    run.until(1399);
  }

  @Test
  @KnownBug(id = "N1", failsWith = "Only one host has workers up")
  void aJobGoesOnWithTwoWorkersOfOneHostHoweverMuchLineageItWrites() {
    Run run = submitHeavy();
    alone.machine().kill();
    run.finish();
  }

  /** The committer changes on the way, and the host that was left loses its disks in the end. */
  @ParameterizedTest
  @EnumSource(
      value = Settings.Twin.class,
      names = {"OFF", "ON"})
  void theLineageOfALongOutageOutlastsTheHostThatWasLeft(Settings.Twin twin) {
    Run run = submit(2400, SETTINGS.withTwin(twin)).until(100);
    alone.machine().kill();
    List<SimNode> others = trial.cluster().workers().subList(0, 2);
    for (int turn = 0; turn < 4; turn++) {
      run.until(700 + 400 * turn);
      others.get(turn % 2).machine().kill();
      others.get(turn % 2).start();
    }
    assertThat(run.until(2300).ledger().head().tail()).hasSizeLessThan(700);

    others.forEach(worker -> worker.machine().kill());
    others.forEach(worker -> worker.machine().disk().wipe());
    trial.cluster().workers().forEach(SimNode::start);
    run.finish().trial().audit();
  }

  @Test
  void aStormEndsItsLastFaultForAJobThatMustWaitAndForNoOther() {
    Run run = submitHeavy();
    trial.goOnWith(alone::start);
    trial.sim().metastore().setDown(true);
    alone.machine().kill();
    assertThatThrownBy(() -> trial.finish(3_000)).hasMessageContaining("no progress");
    assertThat(alone.machine().isRunning()).isFalse();

    trial.sim().metastore().setDown(false);
    run.finish().trial().audit();
    assertThat(alone.machine().isRunning()).isTrue();
  }

  @Test
  void aJobThatWaitsSaysWhyAtOnceAndGoesOnWhenTheHostIsGivenUp() {
    // So many partitions' cuts fill the tail in about two minutes.
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(1000, 1400, 1), SETTINGS).until(100);
    alone.machine().kill();
    long committed;
    do {
      committed = run.ledger().head().committed();
      trial.sim().runFor(3_000);
    } while (run.ledger().head().committed() > committed);
    assertThat(committed).isGreaterThan(1000);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor())
        .contains("Only one host", "takt retire --force");

    giveUp();
    run.finish().trial().audit();
  }

  @Test
  void aSubmitThatWaitsToStoreItsJarSaysWhy() {
    alone.machine().kill();
    trial.await(() -> trial.cluster().roster().lacksSecondHost(), 10_000, () -> "it is still up");
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 20, 1), 100, 7);
    Owner owner = trial.submit(new SimJob("job", new Fraud(50), log, SETTINGS, 1000));
    trial.sim().runFor(5_000);
    assertThat(owner.ledger().record()).isNull();
    assertThat(Runs.clusterView(trial).events())
        .map(ClusterView.Event::text)
        .anyMatch(text -> text.contains("its jar") && text.contains("takt retire --force"));

    giveUp();
    trial.finish(Trial.PATIENCE_MS);
  }

  /** The host's disks take a while to get the output that was written without it. */
  @Test
  void theInputOfAnOutageIsHeldPastItsEnd() {
    Run run = submit(4_000, SETTINGS.withRetain(5_000)).until(100);
    alone.machine().kill();
    long before = run.ledger().head().committed();
    run.until(300);
    alone.start();
    run.until(1_200);
    assertThat(run.ledger().head().released().batch()).isLessThanOrEqualTo(before);

    List<SimNode> others = trial.cluster().workers().subList(0, 2);
    run.until(3_500);
    assertThat(run.ledger().head().released().batch()).isGreaterThan(3_400);
    others.forEach(worker -> worker.machine().kill());
    others.forEach(worker -> worker.machine().disk().wipe());
    others.forEach(SimNode::start);
    run.finish().trial().audit();
  }

  /** Repair can take hours after a long outage. Here it stands still. */
  @Test
  void theInputOfAnOutageIsHeldUntilTheOtherHostHasItsOutput() {
    Settings settings =
        new Settings(500, 10, 8, 2_000, Settings.DAY_MS, Settings.Shuffling.DIRECT, true);
    Run run = submit(2_000, settings.withTwin(Settings.Twin.OFF)).until(20);
    alone.machine().kill();
    long before = run.ledger().head().committed();
    run.until(60);
    loseRepairs();
    alone.start();
    trial.sim().runFor(CheckpointTuning.REGAINED_HOST_MS + 30_000);
    assertThat(run.ledger().head().released().batch()).isLessThanOrEqualTo(before);

    // Workers that have just started know nothing of the outage.
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    trial.sim().runFor(CheckpointTuning.REGAINED_HOST_MS + 30_000);
    assertThat(run.ledger().head().released().batch()).isLessThanOrEqualTo(before);

    trial.sim().network().setLost(message -> false);
    trial.await(() -> run.ledger().head().held() == null, 60_000, () -> "the hold does not end");
    run.owner().request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
    run.owner().job().log().tamper();
    trial.cluster().workers().subList(0, 2).forEach(worker -> worker.machine().kill());
    trial.readAll(run.owner());
  }

  /** No checkpoint counts during the outage, and no worker that saw it is left. */
  @Test
  void theInputOfAShortOutageIsHeldByACommitterThatNeverSawIt() {
    Settings settings =
        new Settings(500, 10, 8, 20_000, Settings.DAY_MS, Settings.Shuffling.DIRECT, true);
    Run run = submit(2_000, settings.withTwin(Settings.Twin.OFF)).until(90);
    alone.machine().kill();
    Head before = run.ledger().head();
    run.until(before.committed() + 10);
    assertThat(run.ledger().head().checkpoint()).isEqualTo(before.checkpoint());

    loseRepairs();
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    trial.sim().runFor(1_000);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    trial.sim().runFor(CheckpointTuning.REGAINED_HOST_MS + 120_000);
    assertThat(run.ledger().head().released().batch()).isLessThanOrEqualTo(before.committed());

    trial.sim().network().setLost(message -> false);
    trial.await(
        () -> run.ledger().head().released().batch() > before.committed() + 10,
        120_000,
        () -> "the hold does not end");
  }

  /** A member keeps the whole tree in a heap of 1 GiB. */
  @Test
  void manyJobsThatWaitShareTheRoomInTheMetastore() {
    alone.machine().kill();
    trial.await(() -> trial.cluster().roster().lacksSecondHost(), 10_000, () -> "it is still up");
    for (int i = 0; i < 16; i++) {
      Runs.submit(
          trial, new Heavy(45), SimLog.Kind.UNPACED, Traffic.steady(1, 1, 1), Runs.ONE_ATTEMPT);
    }
    trial.sim().runFor(30_000);
    assertThat(trial.sim().metastore().sizeBytes()).isBetween(60L << 20, 72L << 20);
    assertThat(Runs.clusterView(trial).jobs())
        .allMatch(job -> job.waitingFor().contains("Only one host"));

    alone.start();
    trial.finish(Trial.PATIENCE_MS);
  }

  @Test
  void aJobThatMustWaitExcusesNoOtherJobsDelay() {
    submit(10_000, SETTINGS);
    submitHeavy();
    trial.goOnWith(alone::start);
    alone.machine().kill();
    assertThatThrownBy(() -> trial.finish(20_000)).hasMessageContaining("no progress");
    assertThat(alone.machine().isRunning()).isFalse();
  }

  private void loseRepairs() {
    int repair = StoreMessages.Copies.class.getAnnotation(Message.class).tag();
    trial.sim().network().setLost(message -> message[0] == 2 * repair);
  }

  private Run submit(int batches, Settings settings) {
    return Runs.paced(trial, new Fraud(50), Traffic.steady(2, batches, 1), settings);
  }

  /** Its manifests have 100 KB each. */
  private Run submitHeavy() {
    Run run =
        Runs.submit(
            trial, new Heavy(100), SimLog.Kind.UNPACED, Traffic.steady(1, 1, 1), Runs.ONE_ATTEMPT);
    trial.sim().runUntil(() -> run.ledger().head().committed() >= 5, Trial.PATIENCE_MS);
    return run;
  }

  private void giveUp() {
    trial.cluster().ask(admin -> admin.retireByForce(alone.id()), (none, failure) -> {});
  }
}
