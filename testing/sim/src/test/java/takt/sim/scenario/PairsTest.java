package takt.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Roster;
import takt.engine.commit.PartnerNews;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/** A job whose places each have two members. */
class PairsTest {
  private Trial trial;
  private Run run;
  private long sinceMs;
  private Fence attempt;

  @Test
  void aNewJobHasTwoMembersOnTwoHostsInEachPlace() {
    start(Shape.of(9).onHostsOf(3), 150);
    assertThat(job().pairs())
        .hasSize(4)
        .allSatisfy(
            pair -> assertThat(node(pair.get(0)).host()).isNotEqualTo(node(pair.get(1)).host()));
    assertThat(job().workers()).isEqualTo(4);
    assertThat(job().twinWorkers()).isEqualTo(4);
    finishesOnTimeInOneAttempt();
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "FROZEN", "CUT_OFF", "CUT_FROM_METASTORE", "CUT_FROM_LOG"})
  void noBatchIsLateWhenOneCommitterFailsAndThenTheOther(Scar scar) {
    start(Shape.of(8), 1150);
    for (int turn = 0; turn < 2; turn++) {
      Runnable mend = scar.inflict(trial, node(job().committer()));
      run.sim().runFor(12_000);
      mend.run();
      run.sim().runFor(1000);
      awaitPairs();
    }
    finishesOnTimeInOneAttempt();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norWhenMembersOfSeveralPlacesStall(int seed) {
    start(Shape.of(12), 300);
    Random random = new Random(seed);
    for (int turn = 0; turn < 10; turn++) {
      stallOneOfThreePlaces(random);
      run.sim().runFor(2030);
    }
    finishesOnTimeInOneAttempt();
  }

  @Test
  void norIsASinkLateThen() {
    trial = new Trial(simulation(), Shape.of(16));
    run = submit(300, Settings.Twin.ON);
    SimSink sink = Sinks.add(trial, run.owner(), new SimSink.Layout(12, true, 1_000, 1, 1 << 20));
    run.until(40);
    Random random = new Random(1);
    long mostBehind = 0;
    for (int turn = 0; turn < 10; turn++) {
      stallOneOfThreePlaces(random);
      for (int look = 0; look < 100; look++) {
        run.sim().runFor(20);
        long closed = run.ledger().record().batchesClosedBy(run.sim().unixMs());
        mostBehind = Math.max(mostBehind, closed - sink.nextListed());
      }
    }
    assertThat(mostBehind).as("closed batches that the sink did not list").isLessThanOrEqualTo(3);
    run.finish();
  }

  /** The root's first member gets all lists of chunks while it is the second for a time. */
  @Test
  void aCheckpointCountsThoughTheCommittersSwapTheirRolesTwice() {
    start(Shape.of(8), 420);
    List<SimNode> root =
        job().pairs().stream()
            .filter(pair -> pair.contains(job().committer()))
            .flatMap(List::stream)
            .map(this::node)
            .toList();
    // Without word of their partners' copies, the other places pass no list on.
    List<String> words = new ArrayList<>();
    for (String id : members().stream().filter(id -> !root.contains(node(id))).toList()) {
      for (long batch = 100; batch < 260; batch++) {
        int seat = trial.cluster().roster().seatOf(id);
        long job = run.ledger().record().id();
        var word = new PartnerNews(job, attempt, seat, null, null, PartnerNews.NONE, batch);
        words.add(new String(MessageCodec.encode(word), ISO_8859_1));
      }
    }
    run.sim()
        .network()
        .setLost(
            bytes ->
                bytes.length < 100
                    && words.stream().anyMatch(new String(bytes, ISO_8859_1)::contains));
    run.until(260);
    swapFrom(root.get(0));

    assertThat(run.ledger().head().checkpoint().batch()).isNegative();
    root.get(1).machine().freeze();
    run.sim().network().setLost(bytes -> false);
    run.sim().runFor(1000);
    root.get(1).machine().kill();
    run.sim().runFor(5000);
    assertThat(run.ledger().head().checkpoint().batch()).isBetween(0L, 260L);
    run.finish();
    trial.audit();
  }

  private void swapFrom(SimNode first) {
    trial.sim().metastore().setReachable(first.machine(), false);
    trial.await(() -> !job().committer().equals(first.id()), 10_000, () -> "it stays the first");
    trial.sim().metastore().heal();
    run.sim().runFor(3000);
  }

  @Test
  void aSpareTakesALostMembersPlace() {
    start(Shape.of(9), 300);
    List<String> before = members();
    node(before.get(2)).machine().kill();
    run.sim().runFor(1000);
    awaitPairs();
    assertThat(members()).hasSize(8).doesNotContain(before.get(2));
    node(before.get(3)).machine().kill();
    finishesOnTimeInOneAttempt();
  }

  @Test
  void aMemberThatFreezesForSecondsAgainAndAgainKeepsItsPlace() {
    start(Shape.of(8), 400);
    List<String> before = members();
    SimNode frozen = node(before.get(2));
    for (int turn = 0; turn < 4; turn++) {
      frozen.machine().freeze();
      run.sim().runFor(3000);
      assertThat(trial.cluster().standing(frozen)).isEqualTo(Roster.Standing.UP);
      frozen.machine().thaw();
      run.sim().runFor(2000);
    }
    assertThat(members()).containsExactlyInAnyOrderElementsOf(before);
    node(before.get(3)).machine().kill();
    finishesOnTimeInOneAttempt();
  }

  @Test
  void aRollingRestartNeedsNoNewAttempt() {
    start(Shape.of(8), 500);
    for (SimNode worker : trial.cluster().workers()) {
      trial.cluster().terminate(worker, worker::start);
      run.sim().runFor(1500);
      awaitPairs();
    }
    finishesOnTimeInOneAttempt();
  }

  @Test
  void aNewLeaderTakesThePairsOverAsTheyRun() {
    start(Shape.of(9), 300);
    String lost = members().get(1);
    trial.cluster().leader().machine().kill();
    node(lost).machine().kill();
    run.sim().runFor(5000);
    awaitPairs();
    assertThat(members()).doesNotContain(lost);
    finishesOnTimeInOneAttempt();
  }

  @Test
  void checkpointsCountWhileTheirWritersKeepDying() {
    start(Shape.of(9), 900);
    for (int turn = 0; turn < 10; turn++) {
      SimNode first = node(job().pairs().get(turn % 4).get(0));
      first.machine().kill();
      run.sim().runFor(4000);
      first.start();
      run.sim().runFor(3000);
      assertThat(run.ledger().head().committed() - run.ledger().head().checkpoint().batch())
          .isLessThan(350);
    }
    finishesOnTimeInOneAttempt();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theLossOfAZoneTakesNoWholePair(int zones) {
    start(Shape.of(36).onHostsOf(36 / zones), 200);
    String zone = trial.cluster().workers().get(0).host();
    trial.cluster().workers().stream()
        .filter(worker -> worker.host().equals(zone))
        .forEach(worker -> worker.machine().losePower());
    run.until(150);
    assertThat(run.ledger().record().fence()).isEqualTo(attempt);
    assertThat(run.finish().catchUpMs(sinceMs)).isLessThan(zones == 2 ? 5000 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 60})
  void aWholePairCostsOneRecovery(int workers) {
    start(Shape.of(workers), 300);
    run.until(120);
    job().pairs().get(1).forEach(id -> node(id).machine().freeze());
    long lostAtMs = run.sim().unixMs();
    run.until(200);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt.attempt() + 1);
    assertThat(job().twinWorkers()).isGreaterThanOrEqualTo(workers / 2 - 2);
    assertThat(run.finish().catchUpMs(lostAtMs)).isBetween(1L, 3000L);
  }

  @Test
  void aJobGetsPairsOnceThereIsRoomAndMorePlacesWithMoreWorkers() {
    trial = new Trial(simulation(), Shape.of(6));
    run = submit(1000, Settings.Twin.AUTO).until(20);
    assertThat(job().pairs()).isEmpty();
    for (int places : new int[] {4, 6}) {
      while (trial.cluster().workers().size() < 2 * places) {
        trial.addWorker();
      }
      trial.await(
          () -> job().pairs().size() == places && job().twinInStep(),
          40_000,
          () -> "it has " + job());
    }
    run.finish();
    trial.audit();
  }

  @Test
  void aMoveKeepsBothMembersOfItsGiversAndTakers() {
    start(Shape.of(8), 400);
    trial.addWorker();
    trial.addWorker();
    run.until(350);
    assertThat(job().pairs()).hasSize(5);
    assertThat(Runs.clusterView(trial).events())
        .map(ClusterView.Event::text)
        .anyMatch(text -> text.contains("moving"))
        .noneMatch(text -> text.contains(" joins w"));
    run.finish();
    trial.audit();
  }

  /** The four that are left would divide into halves of three and one. */
  @Test
  void pairsStayWhicheverWorkersAreLeftForThem() {
    start(Shape.of(6), 400);
    assertThat(job().pairs()).contains(List.of("w0", "w3"));
    List.of("w0", "w3").forEach(id -> node(id).machine().kill());
    run.until(60);
    node("w0").start();
    run.until(100);
    sinceMs = run.sim().unixMs();
    attempt = run.ledger().record().fence();
    node("w1").machine().kill();
    run.until(350);
    assertThat(members()).containsExactlyInAnyOrder("w0", "w2", "w4", "w5");
    finishesOnTimeInOneAttempt();
  }

  private static Simulation simulation() {
    Simulation sim = new Simulation(1);
    if (Boolean.getBoolean("sim.log")) {
      sim.logTo(System.out::println);
    }
    return sim;
  }

  private Run submit(int batches, Settings.Twin twin) {
    return Runs.paced(
        trial, new Fraud(500), Traffic.steady(8, batches, 4), Settings.DEFAULT.withTwin(twin));
  }

  private void start(Shape shape, int batches) {
    trial = new Trial(simulation(), shape);
    run = submit(batches, Settings.Twin.ON).until(20);
    awaitPairs();
    sinceMs = run.sim().unixMs();
    attempt = run.ledger().record().fence();
  }

  private void stallOneOfThreePlaces(Random random) {
    List<List<String>> places = new ArrayList<>(job().pairs());
    Collections.shuffle(places, random);
    for (List<String> pair : places.subList(0, 3)) {
      SimMachine machine = node(pair.get(random.nextInt(2))).machine();
      machine.freeze();
      run.sim().after(550, machine::thaw);
    }
  }

  private void awaitPairs() {
    trial.await(
        () -> job().twinInStep(), 60_000, () -> "not all places are paired: " + job().pairs());
  }

  private void finishesOnTimeInOneAttempt() {
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    assertThat(run.ledger().head().writtenBy()).isEqualTo(attempt);
    trial.audit();
  }

  private ClusterView.Job job() {
    return Runs.clusterView(trial).jobs().get(0);
  }

  private List<String> members() {
    return job().pairs().stream().flatMap(Collection::stream).toList();
  }

  private SimNode node(String id) {
    return trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
