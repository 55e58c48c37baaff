package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.log.Manifest;
import takt.engine.protocol.Control;
import takt.engine.protocol.Hold;
import takt.runtime.Programs;
import takt.runtime.Step;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Row;
import takt.sim.workload.Timed;
import takt.sim.workload.Workload;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.testsupport.KnownBug;

/** New code takes over the live state at a batch. Each revision has digests of its own. */
class LiveUpgradeTest {
  /** Counts records, and from its second revision on counts each twice. */
  private record Doubled(LongSupplier lastOld) implements Workload {
    record Count(long n) {}

    static void loadIn(Trial trial) {
      trial
          .cluster()
          .loader()
          .wrapPrograms(
              (spec, usual) ->
                  Programs.compile(
                      adding(1 + spec.code().revision()), Map.of(), Simulation::strandNanos));
    }

    private static Job adding(long step) {
      return (pipeline, options) ->
          pipeline
              .source(Count.class)
              .keyBy(record -> 0L)
              .map(
                  StateSpec.of("count", Long.class),
                  Count.class,
                  (record, count, context) -> {
                    count.set(count.orElse(0L) + step);
                    return new Count(count.get());
                  })
              .output("counts");
    }

    @Override
    public Job job() {
      return adding(1);
    }

    @Override
    public Record decode(long bits) {
      return new Count(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      long[] count = {0};
      return (batch, records, parameters) ->
          records.stream()
              .map(each -> Row.of("counts", count[0] += batch > lastOld.getAsLong() ? 2 : 1))
              .toList();
    }
  }

  private Trial trial = Runs.cluster(1, 8);

  @ParameterizedTest
  @EnumSource(names = {"ON", "OFF"})
  void noAttemptEndsAndNoBatchIsLate(Settings.Twin twin) {
    Run run = submit(twin, 150).until(60);
    JobRecord before = run.ledger().record();
    assertThat(run.view().twinInStep()).isEqualTo(twin == Settings.Twin.ON);
    long sinceMs = run.sim().unixMs();
    long lastOld = upgrade(run, 1);
    JobRecord after = run.until(lastOld + 20).ledger().record();
    assertThat(after.fence()).isEqualTo(before.fence());
    assertThat(run.view().twinInStep()).isEqualTo(twin == Settings.Twin.ON);
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    assertThat(run.manifests()).allMatch(m -> m.revision() == (m.batch() <= lastOld ? 0 : 1));
  }

  @Test
  @KnownBug(id = "P47", failsWith = "[the attempt after the upgrade]")
  void norDoesThatOfAJobWithAnArchive() {
    ArchivedRun run = new ArchivedRun(1);
    var cluster = run.trial.cluster();
    run.until(run.trial, 60);
    JobRecord before = cluster.job(ArchivedRun.NAME);
    var options = before.spec().code().options();
    byte[] jar = run.jobOn(run.trial).jar();

    run.ask(run.trial, admin -> admin.upgrade(ArchivedRun.NAME, ArchivedRun.NAME, jar, options));
    run.await("the upgrade", () -> cluster.job(ArchivedRun.NAME).spec().code().revision() == 1);

    assertThat(cluster.job(ArchivedRun.NAME).fence())
        .as("the attempt after the upgrade")
        .isEqualTo(before.fence());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aRebuildRunsEachBatchWithItsOwnRevision(int lost) {
    Run run = submit(Settings.Twin.OFF, 400).until(10);
    upgrade(run, 1);
    run.until(upgrade(run, 2) + 5);
    assertThat(run.ledger().record().spec().predecessors()).hasSize(2);
    var victims = trial.cluster().workers().subList(0, lost);
    victims.forEach(worker -> worker.machine().kill());
    victims.forEach(worker -> worker.start());
    run.until(390);
    assertThat(run.ledger().record().spec().predecessors()).isEmpty();
    assertThat(run.finish().manifests().stream().map(Manifest::revision).distinct())
        .containsExactly(0, 1, 2);
  }

  @Test
  void workersThatHoldForALostLeaderGoOnWithTheOldCode() {
    Run run = submit(Settings.Twin.OFF, 150).until(10);
    loseLeaderInAnUpgrade(run);
    assertThat(run.finish().manifests()).allMatch(manifest -> manifest.revision() == 0);
  }

  /** The workers still have the first try's code, under the same revision. */
  @Test
  void aSecondTryWithOtherOptionsEndsNoAttempt() {
    Run run = submit(Settings.Twin.OFF, 250).until(10);
    loseLeaderInAnUpgrade(run);
    Fence before = run.until(120).ledger().record().fence();
    SimJob job = run.owner().job();

    assertThat(
            Runs.refusalOf(
                trial,
                admin ->
                    admin.upgrade(job.name(), job.name(), job.jar(), Map.of("note", "second"))))
        .isNull();

    JobRecord after = run.until(200).ledger().record();
    assertThat(after.spec().code().revision()).isEqualTo(1);
    assertThat(after.fence()).isEqualTo(before);
  }

  @Test
  void withPairsOneMemberOfEachPlaceIsEnough() {
    Run run = submitPaired();
    Fence before = run.ledger().record().fence();
    long sinceMs = run.sim().unixMs();
    List<SimMachine> firsts = side(0).subList(0, 2);
    onFirstHold(
        () -> {
          firsts.forEach(SimMachine::freeze);
          trial.sim().after(2_000, () -> firsts.forEach(SimMachine::thaw));
        });
    long lastOld = upgrade(run, 1);
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    assertThat(run.ledger().head().writtenBy()).isEqualTo(before);
    assertThat(run.manifests()).allMatch(m -> m.revision() == (m.batch() <= lastOld ? 0 : 1));
  }

  /** The others are a whole grid, which has committed past the holds when the leader writes. */
  @Test
  void andNoBatchOfTheOldCodeIsRecordedAsOneOfTheNew() {
    Run run = submitPaired();
    List<SimMachine> seconds = side(1);
    SimMachine leader = trial.cluster().leader().machine();
    onFirstHold(
        () -> {
          var cut = trial.sim().network().cutOneWay(List.of(leader), seconds);
          trial.sim().after(250, () -> trial.sim().metastore().setReachable(leader, false));
          trial.sim().after(1_700, () -> trial.sim().metastore().heal());
          trial.sim().after(1_900, cut::heal);
        });
    run.owner().upgrade();
    List<Manifest> unlike = new ArrayList<>();
    for (int look = 0; look < 100; look++) {
      run.sim().runFor(100);
      JobSpec spec = run.ledger().record().spec();
      run.manifests().stream()
          .filter(m -> !spec.predecessors().isEmpty() && m.revision() != spec.revisionAt(m.batch()))
          .forEach(unlike::add);
    }
    assertThat(unlike).isEmpty();
    assertThat(run.finish().ledger().record().spec().code().revision()).isEqualTo(1);
  }

  /** The member has halted by the time it hears of the upgrade, and its partner is then lost. */
  @Test
  void norIsStateKeptThatTheOldCodeMadeAfterTheHold() {
    trial = new Trial(new Simulation(1), Shape.of(5));
    long[] lastOld = {Long.MAX_VALUE};
    Doubled.loadIn(trial);
    Settings onePair = Settings.DEFAULT.withTwin(Settings.Twin.ON).withSpread(2);
    Run run = Runs.paced(trial, new Doubled(() -> lastOld[0]), Traffic.steady(1, 150, 4), onePair);
    run.until(60);
    assertThat(side(1)).hasSize(1);
    SimMachine first = side(0).get(0);
    SimMachine loose = side(1).get(0);
    String[] receiver = {""};
    boolean[] hasHalted = {false};
    trial.sim().logTo(line -> hasHalted[0] |= line.contains("cannot go on"));
    trial.sim().network().tap((from, to, bytes) -> receiver[0] = to);
    trial
        .sim()
        .network()
        .setLost(
            bytes ->
                !hasHalted[0]
                    && receiver[0].equals(loose.address())
                    && Set.of(Hold.class, Control.Load.class).contains(MessageCodec.typeOf(bytes)));
    lastOld[0] = upgrade(run, 1);
    run.until(lastOld[0]);
    trial.sim().metastore().setReachable(loose, false);
    trial.sim().network().cut(first, loose);
    run.until(lastOld[0] + 1);
    run.owner().job().log().failOnceOn(loose);
    first.kill();
    trial.sim().after(300, trial.sim().metastore()::heal);
    run.finish();
    assertThat(hasHalted).containsExactly(true);
  }

  private Run submitPaired() {
    trial = new Trial(new Simulation(1), Shape.of(8));
    return submit(Settings.Twin.ON, 250).until(60);
  }

  private List<SimMachine> side(int index) {
    List<String> ids =
        Runs.clusterView(trial).jobs().get(0).pairs().stream().map(its -> its.get(index)).toList();
    return trial.cluster().workers().stream()
        .filter(worker -> ids.contains(worker.id()))
        .map(SimNode::machine)
        .toList();
  }

  private void loseLeaderInAnUpgrade(Run run) {
    run.owner().upgrade();
    BooleanSupplier asked = onFirstHold(() -> trial.cluster().leader().machine().freeze());
    trial.await(asked, 10_000, () -> "no worker was asked to hold");
  }

  /** Returns whether it has come to that. */
  private BooleanSupplier onFirstHold(Runnable action) {
    boolean[] asked = {false};
    trial
        .sim()
        .network()
        .tap(
            (from, to, bytes) -> {
              if (!asked[0] && isHold(bytes)) {
                asked[0] = true;
                trial.sim().after(0, action);
              }
            });
    return () -> asked[0];
  }

  /** The old code cannot know when the new one has work. A short pause makes a run to skip. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRunOfEmptyBatchesIsSkippedAcrossAnUpgrade(boolean feedsBack) {
    Settings brisk =
        new Settings(
                10, 50, Settings.AUTOMATIC, 1_000, Settings.DAY_MS, Settings.Shuffling.DIRECT, true)
            .withTwin(Settings.Twin.OFF);
    Workload workload = feedsBack ? new Timed(5, 1_000) : new Fraud(500);
    Run run =
        Runs.paced(trial, workload, Traffic.steady(8, 2, 2).withPauses(1, 3_000), brisk)
            .until(2_000);
    long lastOld = upgrade(run, 1);
    run.until(lastOld - 20);
    trial.cluster().workers().forEach(worker -> worker.machine().freeze());
    run.sim().runFor(350);
    trial.cluster().workers().forEach(worker -> worker.machine().thaw());

    List<Manifest> skipped = run.finish().manifests().stream().filter(Manifest::isSkipped).toList();
    assertThat(skipped)
        .as("the skipped runs")
        .noneMatch(its -> its.batch() <= lastOld + 1 && its.lastBatch() > lastOld)
        .anyMatch(its -> its.lastBatch() == lastOld);
  }

  /** A stored upgrade of ef2796fd may have moved a store to an earlier stage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerEndsTheOldCodesBatchesBeforeItBeginsTheNewOnes(boolean inAReplay) {
    long[] lastOld = {Long.MAX_VALUE};
    Set<SimMachine> onNewCode = new HashSet<>();
    List<Long> overtaken = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.startsWith("run") && args[0] instanceof Step step) {
            SimMachine machine = trial.sim().currentMachine();
            if (step.batch() > lastOld[0]) {
              onNewCode.add(machine);
            } else if (onNewCode.contains(machine)) {
              overtaken.add(step.batch());
            }
          }
          return true;
        });
    Settings alone = Settings.DEFAULT.withTwin(Settings.Twin.OFF);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 150, 2), alone).until(10);
    long last = upgrade(run, 1);
    run.until(inAReplay ? last + 5 : last - 3);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    run.sim().runFor(2_000);
    lastOld[0] = last;
    trial.cluster().workers().forEach(worker -> worker.start());
    run.until(last + 40);

    assertThat(onNewCode).isNotEmpty();
    assertThat(overtaken).as("old batches that ran after new ones").isEmpty();
  }

  private static boolean isHold(byte[] message) {
    return MessageCodec.typeOf(message) == Hold.class;
  }

  private Run submit(Settings.Twin twin, int batches) {
    Spy.varyDigestsByRevision(trial);
    return Runs.paced(
        trial, new Fraud(500), Traffic.steady(8, batches, 2), Settings.DEFAULT.withTwin(twin));
  }

  /** Returns the last batch of the revision before. */
  private long upgrade(Run run, int revision) {
    run.owner().upgrade();
    trial.await(
        () -> run.ledger().record().spec().code().revision() == revision,
        10_000,
        () -> "the job is not upgraded");
    return run.ledger().record().spec().predecessors().get(revision - 1).lastBatch();
  }
}
