package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.engine.shuffle.ShuffleFrame;
import takt.engine.worker.move.JoinMessages;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Workload;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.store.StoreMessages.Copies;
import takt.store.StoreMessages.Put;

/** What faults and their repair cost the members that go on, and which workers those are. */
class PairRepairTest {
  private final Simulation sim = new Simulation(1);
  private Trial trial;
  private Run run;
  private Fence attempt;

  /** Each record leaves so many bytes of state, and no row. */
  private record Hoarding(int bytes) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> key.value() % 1000)
              .flatMap(
                  StateSpec.of("texts", String.class),
                  Key.class,
                  (key, state, out) -> state.set("x".repeat(bytes)))
              .output("nothing");
    }
  }

  @Test
  void membersThatStandStillCostOnlyOneBatchAWait() {
    start(8, new Hoarding(1), 100);
    onBothSides().forEach(SimMachine::freeze);
    int before = run.commits().size();
    sim.runFor(3500);
    assertThat(run.commits().subList(before + 2, run.commits().size()))
        .allSatisfy(commit -> assertThat(Run.latencyMs(commit)).isLessThan(usualMs(before) + 10));
  }

  @Test
  void aPartnerThatStandsStillAfterItsPromiseToRelayIsPassedOver() {
    start(8, new Hoarding(1), 100);
    SimMachine sender = member(2, 0);
    SimMachine sendersPartner = member(2, 1);
    SimMachine ownPartner = member(1, 1);
    sim.runFor(run.ledger().record().closesAtMs(committed() + 2) - 5 - sim.unixMs());
    int before = run.commits().size();
    sender.freeze();
    sendersPartner.freeze();
    sim.after(35, ownPartner::freeze);
    sim.after(40, sendersPartner::thaw);
    sim.runFor(1000);
    assertThat(run.commits().subList(before, before + 5)).allMatch(its -> Run.latencyMs(its) < 240);
  }

  @Test
  void framesComeOnceAgainAsSoonAsTheirSenderIsBackInTime() {
    start(8, new Fraud(500), 100);
    List<Long> frames = sent((from, message) -> isFrameOfRecords(message));
    sim.runFor(500);
    int usual = frames.size();
    List<SimMachine> stalled = onBothSides();
    stalled.forEach(SimMachine::freeze);
    sim.runFor(200);
    stalled.forEach(SimMachine::thaw);
    sim.runFor(200);
    frames.clear();
    sim.runFor(500);
    assertThat(frames).hasSize(usual);
  }

  @Test
  void aSlowPairCausesNoDetours() {
    start(8, new Hoarding(1), 100);
    List<Long> detours = sent((from, message) -> isDetour(message));
    List<SimMachine> pair = List.of(member(1, 0), member(1, 1));
    sim.runFor(run.ledger().record().closesAtMs(committed() + 2) - 5 - sim.unixMs());
    pair.forEach(SimMachine::freeze);
    sim.runFor(100);
    pair.forEach(SimMachine::thaw);
    sim.runFor(500);
    assertThat(detours).isEmpty();
  }

  @Test
  void oneThatWakesUpDoesNotHaveItsFramesSentAgain() {
    start(8, new Hoarding(1), 100);
    SimMachine frozen = member(1, 1);
    sim.network().setLatency(5000, 5000);
    sim.runFor(run.ledger().record().closesAtMs(committed() + 2) + 3 - sim.unixMs());
    frozen.freeze();
    sim.runFor(3000);
    List<Long> frames =
        sent(
            (from, message) ->
                !from.equals(frozen) && (isFrameOfRecords(message) || isDetour(message)));
    frozen.thaw();
    sim.runFor(1000);
    assertThat(frames).as("of 210 that the others send in any second").hasSizeLessThan(300);
  }

  @Test
  void aCopyIsSlowWhileBatchesHaveLittleTimeToSpare() {
    start(5, new Hoarding(20_000), 300);
    run.until(100);
    sim.network().setLatency(80_000, 80_000);
    sim.runFor(1000);
    Map<Long, Long> bytes = bytesBySecond((from, message) -> is(CopyAhead.Piece.class, message));
    member(1, 0).kill();
    sim.runFor(1000);
    awaitPairs();
    assertThat(bytes.values().stream().mapToLong(each -> each).sum()).isGreaterThan(8_000_000);
    assertThat(bytes.values()).allMatch(each -> each < 6_500_000);
    isInItsFirstAttempt();
  }

  /** With nothing left of its core a worker has 6 MB a second, where batches alone leave it 2. */
  @ParameterizedTest
  @CsvSource({"900, 20000000", "0, 9000000"})
  void blocksAreRepairedThoughBatchesNeverHaveTimeToSpare(int leftMillicores, long leastBytes) {
    start(4, new Hoarding(20_000), 900);
    run.until(100);
    trial.cluster().workers().forEach(worker -> worker.machine().leave(leftMillicores));
    sim.network().setLatency(60_000, 60_000);
    sim.runFor(32_000);
    Map<Long, Long> bytes = bytesBySecond((from, message) -> is(Copies.class, message));
    SimMachine emptied = member(1, 1);
    emptied.kill();
    emptied.disk().wipe();
    trial.cluster().workers().forEach(SimNode::start);
    sim.runFor(10_000);
    assertThat(bytes.values()).anyMatch(each -> each > leastBytes);
  }

  @Test
  void theBatchesThatANewMemberCatchesUpOnAreNotHeldAgainstIt() {
    start(5, new Fraud(500), 300);
    List<String> members = members();
    SimMachine spare =
        trial.cluster().workers().stream()
            .filter(worker -> !members.contains(worker.id()))
            .findAny()
            .orElseThrow()
            .machine();
    Set<Integer> percents = new HashSet<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (is(JoinMessages.Snapshot.class, message)) {
                sim.after(0, spare::freeze);
                sim.after(1000, spare::thaw);
              } else if (from.equals(spare) && is(Heartbeat.class, message)) {
                MessageCodec.decode(Heartbeat.class, message).jobs().stream()
                    .flatMap(job -> Stream.ofNullable(job.member()))
                    .forEach(member -> percents.add(member.latePercent()));
              }
            });
    member(1, 0).kill();
    sim.runFor(3000);
    awaitPairs();
    assertThat(percents).containsExactly(0);
  }

  @Test
  void aCopyWaitsForABusyLaneOnlyAFewTimes() {
    start(5, new Fraud(500), 300);
    Set<Long> times = new HashSet<>();
    List<Long> pieces =
        sent(
            (from, message) -> {
              boolean isPiece = is(CopyAhead.Piece.class, message);
              times.add(isPiece ? sim.nanos() : 0);
              return isPiece;
            });
    member(1, 0).kill();
    sim.runFor(1000);
    awaitPairs();
    assertThat(pieces).hasSizeGreaterThan(4 * times.size());
  }

  @Test
  void aMemberThatIsShortOfCpuCopiesItsStateBeforeItWritesOn() {
    start(5, new Hoarding(20_000), 600);
    SimMachine first = member(1, 0);
    first.leave(100);
    run.until(100);
    List<Long> chunks = sent((from, message) -> from.equals(first) && isChunk(message));
    trial.await(() -> !chunks.isEmpty(), 20_000, () -> "it wrote no checkpoint");
    sim.network().setLost(message -> is(CopyAhead.Piece.class, message));
    member(1, 1).kill();
    sim.runFor(1000);
    chunks.clear();
    sim.runFor(3000);
    assertThat(chunks).isEmpty();
    sim.runFor(3000);
    assertThat(chunks).as("though the copy has not ended").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theOnlySpareJoinsTheLoneMemberWithTheLeastCpuTimeLeft(int rank) {
    start(9, new Fraud(500), 300);
    trial.cluster().workers().forEach(worker -> worker.machine().leave(400));
    member(rank, 0).leave(280);
    sim.runFor(1000);
    IntStream.of(1, 2, 3).mapToObj(each -> member(each, 1)).toList().forEach(SimMachine::kill);
    sim.runFor(3000);
    assertThat(job().pairs().get(rank)).hasSize(2);
  }

  @Test
  void withoutSparesItGetsTheSecondOfThePairThatHasTheMostLeft() {
    String second = startWithAMemberThatIsShortOfCpu();
    member(1, 1).kill();
    sim.runFor(3000);
    assertThat(job().pairs().get(1)).contains(second);
    assertThat(job().pairs().get(2)).hasSize(1);
    member(1, 0).kill();
    sim.runFor(2000);
    isInItsFirstAttempt();
    assertThat(run.finish().catchUpMs(0)).isZero();
  }

  @Test
  void butNotOfOneWhoseFirstHasJustFallenSilent() {
    String second = startWithAMemberThatIsShortOfCpu();
    SimMachine lost = member(1, 1);
    member(2, 0).freeze();
    sim.runFor(400);
    lost.kill();
    sim.runFor(8000);
    assertThat(job().pairs().get(1)).hasSize(2).doesNotContain(second);
    isInItsFirstAttempt();
  }

  /** That is the first of place 1. Returns the second of place 2, whose first has the most left. */
  private String startWithAMemberThatIsShortOfCpu() {
    start(8, new Fraud(500), 150);
    trial.cluster().workers().forEach(worker -> worker.machine().leave(500));
    member(1, 0).leave(100);
    member(2, 0).leave(700);
    sim.runFor(1000);
    return job().pairs().get(2).get(1);
  }

  @Test
  void aMemberThatStepsInLateDoesNotHurryTheCheckpoint() {
    start(4, new Hoarding(20_000), 600);
    SimMachine first = member(1, 0);
    SimMachine second = member(1, 1);
    run.until(100);
    sim.network()
        .setLost(message -> isChunk(message) || is(Copies.class, message) || isDetour(message));
    sim.runFor(28_000);
    Map<Long, Long> bytes =
        bytesBySecond((from, message) -> from.equals(second) && isChunk(message));
    first.kill();
    sim.network().setLost(message -> false);
    long counted = run.ledger().head().checkpoint().batch();
    trial.await(() -> run.ledger().head().checkpoint().batch() > counted, 20_000, () -> "none");
    assertThat(bytes).hasSizeGreaterThan(2);
  }

  /** They are 5 s apart and planned to take 3.75 s. This state is larger stored than is guessed. */
  @Test
  void checkpointsKeepToTheirPlanWhileAllArePaired() {
    start(4, new Hoarding(20_000), 600);
    run.until(150);
    long mostUnsaved = 0;
    while (committed() < 400) {
      sim.runFor(100);
      mostUnsaved = Math.max(mostUnsaved, committed() - run.ledger().head().checkpoint().batch());
    }
    assertThat(mostUnsaved).isLessThan(120);
  }

  @Test
  void aSpareReplacesAMemberThatDoesNotKeepUp() {
    start(9, new Fraud(500), 400);
    run.owner().job().log().setCost(1_000_000);
    String slow = job().pairs().get(1).get(1);
    member(1, 1).slowDown(20);
    sim.runFor(20_000);
    assertThat(members()).hasSize(8).doesNotContain(slow);
    assertThat(run.catchUpMs(0)).isZero();
    isInItsFirstAttempt();
  }

  @Test
  void andOneOfTwoThatHaveBothBecomeSlow() {
    start(9, new Fraud(500), 400);
    String slower = job().pairs().get(1).get(1);
    member(1, 0).steal(20);
    member(1, 1).steal(30);
    sim.runFor(15_000);
    assertThat(members()).hasSize(8).doesNotContain(slower);
    isInItsFirstAttempt();
  }

  /** The lower its number, the slower a worker is. */
  @Test
  void eachPlaceGetsAQuickMemberAndTheSlowestWorkersNone() {
    cluster(76);
    List<SimNode> workers = trial.cluster().workers();
    IntStream.range(0, 76).forEach(i -> workers.get(i).machine().steal((75 - i) / 4));
    sim.runFor(3000);
    submit(new Fraud(500), 30);
    assertThat(job().pairs()).hasSize(36).allMatch(pair -> number(pair.get(0)) >= 40);
    assertThat(members()).filteredOn(worker -> number(worker) < 4).hasSize(2);
    assertThat(number(job().committer())).isGreaterThanOrEqualTo(64);
  }

  @Test
  void aJobThatAsksForFewWorkersGetsTheQuickest() {
    cluster(12);
    List<SimNode> workers = trial.cluster().workers();
    IntStream.range(0, 12).forEach(i -> workers.get(i).machine().steal(11 - i));
    sim.runFor(3000);
    Settings settings = Settings.DEFAULT.withTwin(Settings.Twin.ON).withSpread(4);
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 30, 4), settings).until(20);
    assertThat(members()).containsExactlyInAnyOrder("w8", "w9", "w10", "w11");
  }

  @Test
  void aJobThatAsksForAllWorkersKeepsNoSpares() {
    cluster(60);
    Settings settings =
        Settings.DEFAULT.withTwin(Settings.Twin.ON).withSpread(Settings.ALL_WORKERS);
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 10, 4), settings).until(2);
    assertThat(members()).hasSize(60);
  }

  @Test
  void onlySomePlacesGetAMemberAtOnce() {
    start(24, new Fraud(500), 300);
    List<SimMachine> lost = IntStream.range(0, 8).mapToObj(rank -> member(rank, 1)).toList();
    lost.forEach(SimMachine::kill);
    sim.network().setLost(message -> is(CopyAhead.Piece.class, message));
    trial.cluster().workers().forEach(SimNode::start);
    sim.runFor(8000);
    assertThat(members()).hasSize(16 + 4);
  }

  @Test
  void aPlaceIsAsBusyAsItsQuickerMember() {
    start(8, new Fraud(500), 400);
    run.owner().job().log().setCost(1_000_000);
    member(1, 0).slowDown(11);
    sim.runFor(30_000);
    isInItsFirstAttempt();
  }

  /** Cold code excuses its lag, so the job keeps its pairs. It must keep its places too. */
  @Test
  void aJobThatIsBehindGivesNoPlaceUpForOneLoss() {
    start(8, new Fraud(500), 400);
    run.owner().job().log().setCost(100_000);
    trial.cluster().workers().forEach(worker -> worker.machine().runCold(80));
    sim.runFor(12_000);
    member(1, 1).kill();
    sim.runFor(3000);
    assertThat(run.catchUpMs(0)).isPositive();
    trial.cluster().workers().forEach(worker -> worker.machine().runCold(58));
    sim.runFor(20_000);
    assertThat(job().pairs()).hasSize(4);
    isInItsFirstAttempt();
  }

  @Test
  void aJobThatGivesItsPairsUpWaitsForAllWhoAreToTakeKeyGroups() {
    start(8, new Fraud(500), 600);
    SimMachine second = member(1, 1);
    run.owner().job().log().setCost(20_000_000);
    sim.network()
        .tap(
            (from, to, message) -> {
              if (to.equals(second.address()) && is(Control.Stop.class, message)) {
                sim.after(0, second::freeze);
                sim.after(500, second::thaw);
              }
            });
    trial.await(
        () -> job().pairs().isEmpty() && job().workers() > 0 && !job().committer().isEmpty(),
        60_000,
        () -> "it kept them");
    assertThat(job().workers()).isEqualTo(8);
  }

  private void start(int workers, Workload workload, int batches) {
    cluster(workers);
    submit(workload, batches);
  }

  private void cluster(int workers) {
    if (Boolean.getBoolean("sim.log")) {
      sim.logTo(System.out::println);
    }
    trial = new Trial(sim, Shape.of(workers));
  }

  private void submit(Workload workload, int batches) {
    Settings settings =
        Runs.settings(Settings.AUTOMATIC, 5000, Settings.Shuffling.AUTOMATIC)
            .withTwin(Settings.Twin.ON);
    run = Runs.paced(trial, workload, Traffic.steady(8, batches, 4), settings).until(20);
    awaitPairs();
    attempt = run.ledger().record().fence();
  }

  private void awaitPairs() {
    trial.await(() -> job().twinInStep(), 30_000, () -> "not all are paired: " + job().pairs());
  }

  private void isInItsFirstAttempt() {
    assertThat(run.ledger().record().fence()).isEqualTo(attempt);
  }

  private long usualMs(int commits) {
    return run.commits().subList(commits - 10, commits).stream()
        .mapToLong(Run::latencyMs)
        .max()
        .orElseThrow();
  }

  /** Gets the sizes of such messages from now on. */
  private List<Long> sent(BiPredicate<SimMachine, byte[]> which) {
    List<Long> sizes = new ArrayList<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (which.test(from, message)) {
                sizes.add((long) message.length);
              }
            });
    return sizes;
  }

  private Map<Long, Long> bytesBySecond(BiPredicate<SimMachine, byte[]> which) {
    Map<Long, Long> bytes = new TreeMap<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (which.test(from, message)) {
                bytes.merge(sim.millis() / 1000, (long) message.length, Long::sum);
              }
            });
    return bytes;
  }

  private static boolean is(Class<? extends Record> type, byte[] message) {
    return MessageCodec.typeOf(message) == type;
  }

  private static boolean isDetour(byte[] message) {
    return MessageCodec.typeOf(message).getSimpleName().equals("PassOn");
  }

  private static boolean isChunk(byte[] message) {
    return is(Put.class, message) && MessageCodec.decode(Put.class, message).ref().id().isChunk();
  }

  private static boolean isFrameOfRecords(byte[] message) {
    return is(ShuffleFrame.class, message)
        && MessageCodec.decode(ShuffleFrame.class, message).purpose().equals("records");
  }

  private static int number(String worker) {
    return Integer.parseInt(worker.substring(1));
  }

  private long committed() {
    return run.ledger().head().committed();
  }

  private ClusterView.Job job() {
    return Runs.clusterView(trial).jobs().get(0);
  }

  private List<String> members() {
    return job().pairs().stream().flatMap(Collection::stream).toList();
  }

  /** Members of two places, so that neither side can run a batch by itself. */
  private List<SimMachine> onBothSides() {
    return List.of(member(1, 1), member(2, 0));
  }

  /** A place's first member has the index 0. */
  private SimMachine member(int rank, int index) {
    return trial.cluster().workers().get(number(job().pairs().get(rank).get(index))).machine();
  }
}
