package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Message;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.protocol.Heartbeat;
import takt.engine.shuffle.ShuffleFrame;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Costs;
import takt.simworld.SimCpu;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/** What the cluster does, and leaves undone, while a job is behind. */
class BacklogTest {
  private static final int PASS_ON_TAG = 1;
  private static final int HEARTBEAT_TAG = Heartbeat.class.getAnnotation(Message.class).tag();
  private static final int ASK_TAG = ShuffleFrame.Ask.class.getAnnotation(Message.class).tag();

  /** With one partition a worker, a batch then takes 120 ms. */
  private static final long TOO_COSTLY_NANOS = 30_000_000;

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ON"})
  void aJobThatLosesGroundGetsItsPartnersWorkers(Settings.Twin twin) {
    Run run = submit(8, Settings.DEFAULT.withTwin(twin)).until(60);
    assertThat(job(run).twinInStep()).isTrue();
    run.owner().job().log().setCost(TOO_COSTLY_NANOS / 3 * 2);
    run.sim().runFor(10_000);
    assertThat(job(run).workers()).isEqualTo(8);
    assertThat(job(run).twinWorkers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 12_000})
  void aSourceThatWasAwayCostsNoPairs(int awayMs) {
    Run run = submit(4, Settings.DEFAULT.withTwin(Settings.Twin.ON)).until(60);
    hideSource(run, awayMs);
    run.sim().runFor(10_000);
    assertThat(job(run).twinInStep()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 1800})
  void aWorkerThatKeepsPausingInABacklogIsLeftOut(int pauseMs) {
    Run run = overloaded(4);
    worker(run, 1).stutter(pauseMs, 100);
    run.sim().runFor(11_000);
    assertThat(events(run)).anyMatch(text -> text.startsWith("goes on without w1, which paused"));
  }

  @Test
  void aJobThatBeginsWithABacklogIsProtectedOnceThatIsGone() {
    Trial trial = Runs.cluster(1, 8);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 1000, 4), 100, 7);
    log.setBacklog(50);
    log.setCost(4_000_000);
    Settings paired = Settings.DEFAULT.withTwin(Settings.Twin.ON);
    Run run = Runs.submit(trial, new Fraud(500), log, paired).until(1);
    run.paired(30_000);
    assertThat(lagMs(run.until(run.ledger().head().committed() + 20))).isLessThan(400);
  }

  @Test
  void aWorkerThatStallsInABacklogStays() {
    Run run = overloaded(4);
    long attempt = run.ledger().record().fence().attempt();
    worker(run, 1).freeze();
    run.sim().runFor(2000);
    worker(run, 1).thaw();
    run.sim().runFor(12_000);
    assertThat(events(run)).noneMatch(text -> text.contains("is down"));
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt);
  }

  @Test
  void oneThatStaysFrozenIsStillFound() {
    Run run = overloaded(4);
    worker(run, 1).freeze();
    run.sim().runFor(4000);
    assertThat(job(run).workers()).isEqualTo(3);
  }

  @Test
  void aWorkerThatIsSlowerThanOthersStays() {
    Traffic traffic = Traffic.steady(128, 1000, 1);
    Run run = Runs.paced(Runs.cluster(1, 8), new Fraud(500), traffic, Runs.ONE_ATTEMPT);
    run.owner().job().log().setCost(3_500_000);
    run.until(30);
    worker(run, 1).slowDown(2.5);
    run.sim().runFor(15_000);
    assertThat(events(run)).noneMatch(text -> text.startsWith("goes on without"));
  }

  @Test
  void aStarvedWorkerKeepsItsKeyGroups() {
    Run run = overloaded(26);
    worker(run, 3).steal(40);
    run.sim().runFor(15_000);
    assertThat(events(run)).noneMatch(text -> text.contains("short of CPU time"));
  }

  @Test
  void nobodyAsksForAFrameThatIsMerelyLate() {
    Run run = overloaded(9);
    long[] asks = {0};
    run.sim().network().tap((from, to, message) -> asks[0] += isAskByDetour(message) ? 1 : 0);
    worker(run, 1).freeze();
    run.sim().runFor(150);
    worker(run, 1).thaw();
    run.sim().runFor(200);
    assertThat(asks[0]).as("asks").isZero();
  }

  @Test
  void aCutLinkIsStillRoutedAround() {
    Run run = overloaded(4);
    long attempt = run.ledger().record().fence().attempt();
    long committed = run.ledger().head().committed();
    run.sim().network().cut(worker(run, 1), worker(run, 2));
    run.sim().runFor(6000);
    assertThat(run.ledger().head().committed()).isGreaterThan(committed + 35);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt);
  }

  @Test
  void aWorkerThatCannotSendToItsPeersIsNotTakenBack() {
    Run run = submit(4, Runs.ONE_ATTEMPT).until(30);
    long sinceMs = run.sim().unixMs();
    List<SimMachine> peers = List.of(worker(run, 0), worker(run, 2), worker(run, 3));
    SimNetwork.Cut cut = run.sim().network().cutOneWay(List.of(worker(run, 1)), peers);
    run.sim().runFor(25_000);
    assertThat(run.catchUpMs(sinceMs)).isBetween(1L, 5000L);

    cut.heal();
    run.sim().runFor(10_000);
    assertThat(job(run).workers()).isEqualTo(4);
  }

  /** Routine heartbeats are over a second apart here, and 4.8 s among 600 workers. */
  @Test
  void aLargeClustersLeaderHearsOfALagTwiceASecond() {
    Settings settings = Runs.ONE_ATTEMPT.withSpread(2);
    Run run = Runs.paced(Runs.cluster(1, 130), new Fraud(500), Traffic.steady(2, 99, 4), settings);
    run.until(5).owner().job().log().setCost(2 * TOO_COSTLY_NANOS);
    run.sim().runFor(1000);
    String leader = requireNonNull(run.trial().cluster().leader()).machine().address();
    Map<String, Integer> beats = new HashMap<>();
    run.sim()
        .network()
        .tap(
            (from, to, message) -> {
              if (to.equals(leader) && isHeartbeat(message)) {
                beats.merge(from.address(), 1, Integer::sum);
              }
            });
    run.sim().runFor(3000);
    assertThat(Collections.max(beats.values())).isGreaterThanOrEqualTo(6);
  }

  /** Nobody waits for most of them, since only four compute. */
  @Test
  void workersThatFreezeTogetherAreFoundTogether() {
    Run run =
        Runs.paced(
                Runs.cluster(1, 36),
                new Fraud(500),
                Traffic.steady(4, 99, 4),
                Runs.ONE_ATTEMPT.withSpread(4))
            .until(20);
    long job = run.ledger().record().id();
    Map<Boolean, List<SimNode>> byPart =
        run.trial().cluster().workers().stream()
            .collect(
                Collectors.partitioningBy(
                    worker ->
                        Runs.clusterView(run.trial())
                                .heartbeats()
                                .get(worker.id())
                                .job(job)
                                .load()
                                .groups()
                                .length
                            > 0));
    byPart.get(true).subList(0, 2).forEach(worker -> worker.machine().freeze());
    byPart.get(false).subList(24, 32).forEach(worker -> worker.machine().freeze());
    run.sim().runFor(1500);
    assertThat(events(run)).filteredOn(text -> text.contains("is down")).hasSize(10);
  }

  @Test
  void aWorkerThatIsCutOffDuringACatchUpCostsUnderTenSeconds() {
    Run run = aThirdBusy();
    hideSource(run, 4000);
    long sinceMs = run.sim().unixMs();
    List<SimMachine> peers =
        IntStream.of(0, 2, 3, 4, 5, 6, 7).mapToObj(i -> worker(run, i)).toList();
    run.sim().network().cut(List.of(worker(run, 1)), peers);
    run.sim().runFor(11_000);
    assertThat(run.catchUpMs(sinceMs)).as("catch-up in ms").isBetween(1L, 10_000L);
  }

  @Test
  void aWorkerThatKeepsPausingForSecondsCostsUnderTenSeconds() {
    Run run = aThirdBusy();
    long sinceMs = run.sim().unixMs();
    worker(run, 1).stutter(1800, 200);
    run.sim().runFor(14_000);
    assertThat(run.catchUpMs(sinceMs)).as("catch-up in ms").isBetween(1L, 10_000L);
  }

  @Test
  void aWorkerThatFreezesDuringACatchUpIsFoundAsSoonAsAnyOther() {
    Run run = aThirdBusy();
    hideSource(run, 4000);
    run.sim().runFor(1000);
    assertThat(lagMs(run)).isGreaterThan(2000);
    worker(run, 1).freeze();
    run.sim().runFor(1500);
    assertThat(events(run)).contains("w1 is down: it does not answer");
  }

  @ParameterizedTest
  @CsvSource({"1500, 700", "1200, 1500", "3000, 300"})
  void otherLongPausesCostUnderTenSecondsToo(int pauseMs, int awakeMs) {
    Run run = aThirdBusy();
    long sinceMs = run.sim().unixMs();
    worker(run, 1).stutter(pauseMs, awakeMs);
    run.sim().runFor(25_000);
    assertThat(run.catchUpMs(sinceMs)).isBetween(1L, 10_000L);
  }

  @ParameterizedTest
  @CsvSource({"3000, false", "60000, true"})
  void aBusyLoopIsNotDeadUnlessItNeverEnds(int busyMs, boolean isFoundDead) {
    Simulation sim = new Simulation(1);
    sim.setCpus(name -> name.startsWith("w") ? new SimCpu(sim, Costs.LOCAL, 1, 1, 0) : null);
    Trial trial = new Trial(sim, Shape.of(4));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 200, 4), Runs.ONE_ATTEMPT);
    requireNonNull(worker(run.until(50), 1).process()).occupyLoop(busyMs);
    sim.runFor(6000);
    assertThat(events(run).stream().anyMatch(text -> text.contains("is down")))
        .isEqualTo(isFoundDead);
  }

  @Test
  void aPauseDuringAWriteIsNoHungDisk() {
    Run run = submit(8, Runs.ONE_ATTEMPT).until(30);
    worker(run, 1).disk().hang(4300);
    run.sim().runFor(200);
    run.trial().cluster().nodes().forEach(node -> node.machine().freeze());
    run.sim().runFor(4000);
    run.trial().cluster().nodes().forEach(node -> node.machine().thaw());
    run.sim().runFor(2000);
    assertThat(events(run)).noneMatch(text -> text.contains("is down"));
  }

  @Test
  void theLossOfAMemberPutsNoCheckpointOff() {
    Settings often = Runs.settings(50, 2000, Settings.Shuffling.AUTOMATIC);
    Run run = submit(8, often.withTwin(Settings.Twin.ON)).until(60);
    long counted = run.ledger().head().checkpoint().batch();
    run.trial()
        .await(
            () -> run.ledger().head().checkpoint().batch() > counted,
            5000,
            () -> "no checkpoint counts");
    long before = run.ledger().head().checkpoint().batch();
    worker(run, 1).kill();
    run.sim().runFor(3000);
    assertThat(run.ledger().head().checkpoint().batch()).isGreaterThan(before);
  }

  private static Run aThirdBusy() {
    Traffic traffic = Traffic.steady(16, 900, 1);
    Run run = Runs.paced(Runs.cluster(1, 8), new Fraud(500), traffic, Runs.ONE_ATTEMPT);
    run.owner().job().log().setCost(16_000_000);
    return run.until(70);
  }

  private static void hideSource(Run run, long forMs) {
    List<Runnable> mends =
        run.trial().cluster().workers().stream()
            .map(worker -> run.owner().job().log().cutOff(worker.machine()))
            .toList();
    run.sim().runFor(forMs);
    mends.forEach(Runnable::run);
  }

  /** Its tag takes two bytes. */
  private static boolean isHeartbeat(byte[] message) {
    return message[0] == (byte) (2 * HEARTBEAT_TAG) && message[1] == 1;
  }

  /** A message to pass on has its tag, the address, and the length of the one that it holds. */
  private static boolean isAskByDetour(byte[] message) {
    if (!LinksTest.is(PASS_ON_TAG, message)) {
      return false;
    }
    int lengthAt = 2 + message[1] / 2;
    return message[lengthAt + (message[lengthAt] < 0 ? 2 : 1)] == 2 * ASK_TAG;
  }

  private static Run overloaded(int workers) {
    Run run = submit(workers, Runs.ONE_ATTEMPT).until(30);
    run.owner().job().log().setCost(TOO_COSTLY_NANOS);
    run.trial().await(() -> lagMs(run) > 2500, 30_000, () -> "the job keeps up");
    return run;
  }

  private static Run submit(int workers, Settings settings) {
    return Runs.paced(
        Runs.cluster(1, workers), new Fraud(500), Traffic.steady(workers, 1000, 4), settings);
  }

  private static long lagMs(Run run) {
    return run.ledger().record().lagMs(run.ledger().head().committed(), run.sim().unixMs());
  }

  private static SimMachine worker(Run run, int index) {
    return run.trial().cluster().workers().get(index).machine();
  }

  private static ClusterView.Job job(Run run) {
    return Runs.clusterView(run.trial()).jobs().get(0);
  }

  private static List<String> events(Run run) {
    return Runs.clusterView(run.trial()).events().stream().map(ClusterView.Event::text).toList();
  }
}
