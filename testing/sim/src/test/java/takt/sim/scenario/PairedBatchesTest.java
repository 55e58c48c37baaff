package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Tally;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.commit.CommitNews;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.policy.PairTuning;
import takt.engine.shuffle.ShuffleFrame;
import takt.sim.check.MemberJudge;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimCuts;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.sim.workload.Row;
import takt.sim.workload.Tallies;
import takt.sim.workload.Timed;
import takt.sim.workload.Workload;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.store.BlockId;
import takt.store.StoreMessages.Put;

/** How the members of pairs compute. Each commit and each member's state is judged all along. */
class PairedBatchesTest {
  private static final String COPIED = "has its partner's state";

  private final List<String> logged = new ArrayList<>();
  private Simulation sim;
  private Trial trial;
  private Run run;
  private MemberJudge judge;
  private Fence attempt;
  private long sinceMs;
  private long heapBytes = 8L << 30;

  /** A job of one stage, with or without a carry. */
  private record Passing(boolean hasWatermarks) implements Workload {
    record Bits(long bits) {}

    @Override
    public Job job() {
      return (pipeline, options) -> {
        var records = pipeline.source(Bits.class);
        (hasWatermarks
                ? records.watermarks(each -> each.bits() >>> 50, Duration.ofMillis(100))
                : records)
            .output("bits");
      };
    }

    @Override
    public Record decode(long bits) {
      return new Bits(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream().map(each -> Row.of("bits", each.bits())).toList();
    }
  }

  /** Many of its rows are alike, so other records can give the same ones in another order. */
  private record Parities() implements Workload {
    record Parity(long value) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Parity.class)
              .map(Parity.class, bits -> new Parity(bits.value() & 1))
              .output("parities");
    }

    @Override
    public Record decode(long bits) {
      return new Parity(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream().map(each -> Row.of("parities", each.bits() & 1)).toList();
    }
  }

  /** Each record takes 4 kB in the shuffle. */
  private record Wide() implements Mute {
    record Padded(long key, String text) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .map(Padded.class, key -> new Padded(key.value() % 50, "x".repeat(4000)))
              .keyBy(Padded::key)
              .flatMap(
                  StateSpec.of("counts", Long.class),
                  Key.class,
                  (padded, state, out) -> state.set(state.orElse(0L) + 1))
              .output("nothing");
    }
  }

  private record Counting() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(Key::value)
              .scan(
                  StateSpec.of("counts", Long.class),
                  new Tally<Key, Long>(0L, (key, context) -> 1L, Long::sum),
                  Key.class,
                  (key, count) -> key)
              .filter(key -> false)
              .output("nothing");
    }
  }

  @Test
  void everyPromiseHoldsThroughStorms() {
    long agreements =
        LongStream.range(1000, 1024).parallel().map(seed -> storm(seed, 4 + (int) seed % 6)).sum();
    assertThat(agreements).isGreaterThan(2000);
  }

  @Test
  void andOnAGridOfFourHops() {
    assertThat(storm(5, 33)).isGreaterThan(200);
  }

  /** Two places lack a partner, and which members are short of CPU time keeps changing. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void membersThatChangePlacesHaveTheRightState(long seed) {
    start(seed, Shape.of(12).splittingEagerly(), new Tallies(3), 12, 100);
    RandomGenerator random = sim.newRandom();
    List.of(member(0, random.nextInt(2)), member(3, random.nextInt(2))).forEach(SimMachine::kill);
    Hiccups.begin(trial);
    sim.network().setStraggling(0.02);
    for (int turn = 0; turn < 20; turn++) {
      trial.cluster().workers().forEach(worker -> worker.machine().leave(random.nextInt(600)));
      sim.runFor(400);
    }
    run.finish();
    assertThat(logged).filteredOn(line -> line.contains(" more; ")).hasSizeGreaterThan(2);
    assertThat(judge.agreements()).isPositive();
  }

  @Test
  void hotKeysAreSplitAlikeWhileFramesMixOverFourHops() {
    start(1, Shape.of(32).splittingEagerly(), new Tallies(3), 32, 45);
    Hiccups.begin(trial);
    sim.network().setStraggling(0.01);
    run.finish();
    assertThat(run.manifests()).filteredOn(each -> each.splitKeys().length > 0).hasSize(45);
    assertThat(judge.wholeBatches()).isGreaterThan(40);
  }

  /**
   * The guess is never settled, so only the basis can tell. Some members take the wrong batch, and
   * some only the next, which begins at the wrong cut and ends at the right one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongGuessOfACutIsNeitherCommittedNorVerified(boolean guesserDies) {
    start(2, Shape.of(9).splittingEagerly(), new Timed(30, 2000), 4, 110);
    for (int turn = 0; turn < 6; turn++) {
      long pauseMs = 20L * (turn % 3);
      log().guessWrongOnce(machine -> sim.after(0, () -> after(machine, pauseMs, guesserDies)));
      sim.runFor(1000);
      trial.cluster().workers().forEach(worker -> worker.start());
      sim.runFor(500);
    }
    run.finish();
    assertThat(logged)
        .anyMatch(line -> line.contains("other cuts") || line.contains("different cuts"));
  }

  /**
   * A batch's last record has the key of the next batch's first, so only a member that takes it for
   * the next batch's splits that key. In a backlog, one frame has that batch and an earlier one, in
   * which all members split. A lone member's frames reach both the misled and the others.
   */
  @Test
  void aWrongGuessThatSplitsAKeyIsNotTakenForImpureCode() {
    start(2, Shape.of(6).splittingEagerly(), new Counting(), 3, 60);
    member(1, 1).kill();
    Set<SimMachine> guesser = new HashSet<>(Set.of(member(0, 0)));
    long first = run.ledger().head().committed() + 20;
    SimLog calm = log().calmIn(sim);
    log()
        .setRecords(
            (partition, offset) -> {
              long batch = offset / 4 - first;
              if (batch < 0) {
                return calm.record(partition, offset);
              } else if (batch == 2 && guesser.remove(sim.currentMachine())) {
                log().guessWrongOnce(machine -> {});
              }
              boolean repeats = offset % 4 == 0 || (offset % 4 == 2 && batch == 1);
              return (repeats ? offset - 1 : offset) << 8 | partition;
            });
    sim.runFor(run.ledger().record().closesAtMs(first) - sim.unixMs());
    trial.cluster().workers().forEach(worker -> worker.machine().freeze());
    sim.runFor(450);
    trial.cluster().workers().forEach(worker -> worker.machine().thaw());
    run.finish();
    assertThat(logged)
        .anyMatch(line -> line.contains("other cuts") || line.contains("different cuts"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobOfOneStageOutlastsAWrongGuessAndALoss(boolean hasWatermarks) {
    start(3, Shape.of(7), new Passing(hasWatermarks), 6, 150);
    log().guessWrongOnce(machine -> sim.after(250, machine::kill));
    sim.runFor(1000);
    awaitPairs();
    finishesOnTimeInOneAttempt();
    assertThat(logged).anyMatch(line -> line.contains(COPIED));
  }

  /** The first members read each batch one record early, and store their rows at once. */
  @Test
  void noBlockOfAWrongGuessIsNamedThoughItHasTheRightRows() {
    submit(3, Shape.of(6), new Parities(), 1, 60);
    Sinks.add(trial, run.owner(), new SimSink.Layout(1, false, 1_000, 1, 1 << 20));
    awaitStart();
    IntStream.range(0, job().pairs().size()).forEach(rank -> log().guessWrongOn(member(rank, 0)));
    run.until(25);
    IntStream.range(0, job().pairs().size()).forEach(rank -> member(rank, 0).kill());
    run.finish();
  }

  /** No leader makes it the second meanwhile, so it goes on to seal the log. */
  @Test
  void aFirstCommitterThatJoinsAnewSealsEachBatchOnce() {
    heapBytes = 32 << 20;
    start(6, Shape.of(4), new Wide(), 100, 120);
    SimMachine first = machineOf(job().committer());
    List<SimNode> coordinators = trial.cluster().coordinators();
    coordinators.forEach(each -> each.machine().freeze());
    loseMessagesOf(first);
    trial.await(() -> !run.ledger().head().pages().isEmpty(), 9_000, () -> "nothing is sealed");
    assertThat(logged).anyMatch(line -> line.contains(COPIED));
    coordinators.forEach(each -> each.machine().thaw());
    run.finish();
    trial.audit();
  }

  /** All the first one's news of a checkpoint comes after that has counted. */
  @Test
  void aSecondCommitterTakesOverNoOrderThatIsCarriedOut() {
    start(4, Shape.of(8), new Timed(30, 2000), 8, 250);
    List<String> root =
        job().pairs().stream().filter(its -> its.contains(job().committer())).findAny().get();
    SimMachine first = machineOf(root.get(0));
    List<SimNode> coordinators = trial.cluster().coordinators();
    coordinators.forEach(each -> each.machine().freeze());
    var cut = sim.network().cut(first, machineOf(root.get(1)));
    trial.await(() -> checkpointed() >= 0, 8_000, () -> "no checkpoint counts");
    long counted = checkpointed();
    run.until(run.ledger().head().committed() + 2);
    first.freeze();
    cut.heal();
    coordinators.forEach(each -> each.machine().thaw());
    run.until(240);
    assertThat(run.ledger().head().writtenBy()).isEqualTo(attempt);
    assertThat(checkpointed()).isGreaterThan(counted);
  }

  @Test
  void aLateMemberThatSkipsEmptyBatchesHasItsPartnersBasis() {
    submit(1, Shape.of(8), new Timed(30, 2000), Traffic.steady(8, 60, 4).withPauses(30, 60));
    log().setCuts(new SimCuts());
    log().knowOnlyThePast();
    awaitStart();
    run.until(40);
    after(member(1, 1), 600, false);

    finishesOnTimeInOneAttempt();
    assertThat(logged).noneMatch(line -> line.contains("copies its state anew"));
  }

  @Test
  void aLateMemberCatchesUpFromTheFramesThatOthersHaveKept() {
    start(4, Shape.of(8), new Timed(30, 2000), 8, 100);
    loseMessagesOf(member(1, 0));
    sim.runFor(1000);
    member(1, 1).kill();
    finishesOnTimeInOneAttempt();
    assertThat(logged).noneMatch(line -> line.contains(COPIED));
  }

  /** Its partner is then lost, so that all further rows of the place come from the copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberJoinsWithoutAPauseAndGoesOnAlone(boolean hasTable) {
    start(5, Shape.of(10), hasTable ? new Enriched(300, 0) : new Timed(300, 2000), 12, 200);
    for (int side = 0; side < 2; side++) {
      SimMachine lost = member(2, side);
      lost.kill();
      sim.runFor(500);
      trial.cluster().workers().forEach(worker -> worker.start());
      awaitPairs();
    }
    finishesOnTimeInOneAttempt();
    assertThat(logged).filteredOn(line -> line.contains(COPIED)).hasSize(2);
  }

  @Test
  void oneThatTheRingsHaveLeftBehindJoinsAnew() {
    heapBytes = 32 << 20;
    start(6, Shape.of(4), new Wide(), 100, 80);
    SimMachine late = member(0, 1);
    SimMachine partner = member(0, 0);
    loseMessagesOf(late);
    sim.runFor(3000);
    awaitPairs();
    partner.kill();
    finishesOnTimeInOneAttempt();
    assertThat(logged).anyMatch(line -> line.contains("too far behind to catch up"));
  }

  /** It must not become the job's slowest worker just when its place has no other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherMemberOfAPlaceSendsNoMoreWhenOneStalls(boolean isLost) {
    start(8, Shape.of(8), new Wide(), 16, 80);
    SimMachine stalled = member(3, 0);
    SimMachine other = member(3, 1);
    long[] sentBytes = {0};
    sim.network()
        .tap((from, to, message) -> sentBytes[0] += from.equals(other) ? message.length : 0);
    sim.runFor(500);
    long usualBytes = sentBytes[0];
    if (isLost) {
      stalled.kill();
      sim.runFor(500);
    } else {
      stalled.freeze();
    }
    sentBytes[0] = 0;
    sim.runFor(500);
    assertThat(sentBytes[0]).isBetween(usualBytes / 2, usualBytes * 13 / 10);
    stalled.thaw();
    finishesOnTimeInOneAttempt();
  }

  @Test
  void rowsAreStoredOnceAndAtOnceByTheMemberThatHasThem() {
    start(7, Shape.of(8), new Passing(false), 4, 200);
    Map<BlockId, Long> putAfterMs = new HashMap<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (MessageCodec.typeOf(message) == Put.class) {
                BlockId id = MessageCodec.decode(Put.class, message).ref().id();
                putAfterMs.putIfAbsent(
                    id, sim.unixMs() - run.ledger().record().closesAtMs(id.batch()));
              }
            });
    run.until(15);
    BlockId usual = run.manifests().get(15).blocks().get(0).id();
    String maker = trial.cluster().roster().member(usual.maker()).id();
    trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(maker))
        .forEach(worker -> worker.machine().freeze());
    run.until(17);

    putAfterMs.keySet().removeIf(id -> id.place() != usual.place() || id.batch() < 15);
    assertThat(putAfterMs.keySet())
        .extracting(BlockId::batch)
        .containsOnly(15L, 16L, 17L)
        .hasSize(3);
    List<Long> byBatch =
        putAfterMs.keySet().stream()
            .sorted(Comparator.comparing(BlockId::batch))
            .map(putAfterMs::get)
            .toList();
    assertThat(byBatch.get(1) - byBatch.get(2))
        .isBetween(PairTuning.HEAD_START_MS, PairTuning.HEDGE_MS - 1);
  }

  @Test
  void aMemberHearsOfACommitOnceAndWhileOneOfItsParentsStandsStill() {
    start(7, Shape.of(8), new Passing(false), 4, 200);
    Map<String, List<Long>> heard = new HashMap<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (MessageCodec.typeOf(message) == ShuffleFrame.class) {
                byte[] body = MessageCodec.decode(ShuffleFrame.class, message).body();
                if (MessageCodec.typeOf(body) == CommitNews.class) {
                  long done = MessageCodec.decode(CommitNews.class, body).done();
                  heard.computeIfAbsent(to, any -> new ArrayList<>()).add(done);
                }
              }
            });
    run.until(16);
    assertThat(heard).hasSize(6);
    heard.values().forEach(its -> assertThat(its).containsOnlyOnce(12L, 13L, 14L, 15L));

    String committer = Runs.clusterView(trial).jobs().get(0).committer();
    trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(committer))
        .forEach(worker -> worker.machine().freeze());
    run.until(25);
    heard.values().forEach(its -> assertThat(its).containsAnyOf(20L, 21L).containsAnyOf(22L, 23L));
  }

  @Test
  void impureCodeFailsByName() {
    assertThatThrownBy(() -> start(7, Shape.of(4), new Moody(), 4, 100))
        .hasMessageContaining("stage 1 (moods) is not deterministic: partners");
  }

  /** For too short a time to be taken for lost. */
  private void loseMessagesOf(SimMachine machine) {
    Runnable heal = sim.network().isolate(List.of(machine))::heal;
    sim.runFor(450);
    sim.machines().forEach(other -> sim.network().reset(machine, other));
    heal.run();
  }

  /** A pause makes its frames of the wrong batch lose the race. */
  private void after(SimMachine guesser, long pauseMs, boolean dies) {
    if (pauseMs > 0) {
      guesser.freeze();
      sim.after(pauseMs, guesser::thaw);
    }
    if (dies) {
      sim.after(150, guesser::kill);
    }
  }

  /** Returns how often partners' verified batches were compared. */
  private static long storm(long seed, int workers) {
    Scenario scenario = new Scenario(new Simulation(seed), workers, true);
    assertThat(scenario).as("seed %d on %d workers", seed, workers).satisfies(Scenario::run);
    return scenario.judges().stream().mapToLong(MemberJudge::agreements).sum();
  }

  private long checkpointed() {
    return run.ledger().head().checkpoint().batch();
  }

  private void start(long seed, Shape shape, Workload workload, int partitions, int batches) {
    submit(seed, shape, workload, partitions, batches);
    awaitStart();
  }

  private void submit(long seed, Shape shape, Workload workload, int partitions, int batches) {
    submit(seed, shape, workload, Traffic.steady(partitions, batches, 4));
  }

  private void submit(long seed, Shape shape, Workload workload, Traffic traffic) {
    sim = new Simulation(seed);
    sim.setHeapBytes(heapBytes);
    sim.logTo(Boolean.getBoolean("sim.log") ? System.out::println : logged::add);
    trial = new Trial(sim, shape);
    trial.cluster().loader().wrapPrograms((spec, program) -> judge.watch(program));
    Settings settings = Runs.settings(50, 3_000, Shuffling.GRID).withTwin(Settings.Twin.ON);
    run = Runs.paced(trial, workload, traffic, settings);
    judge = new MemberJudge(run.ledger());
  }

  private void awaitStart() {
    run.until(10);
    awaitPairs();
    sinceMs = sim.unixMs();
    attempt = run.ledger().record().fence();
  }

  private void awaitPairs() {
    trial.await(() -> job().twinInStep(), 30_000, () -> "not all are paired: " + job().pairs());
  }

  private void finishesOnTimeInOneAttempt() {
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
    assertThat(run.ledger().head().writtenBy()).isEqualTo(attempt);
  }

  private SimLog log() {
    return run.owner().job().log();
  }

  private ClusterView.Job job() {
    return Runs.clusterView(trial).jobs().get(0);
  }

  private SimMachine member(int rank, int side) {
    return machineOf(job().pairs().get(rank).get(side));
  }

  private SimMachine machineOf(String id) {
    return trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(id))
        .findFirst()
        .orElseThrow()
        .machine();
  }
}
