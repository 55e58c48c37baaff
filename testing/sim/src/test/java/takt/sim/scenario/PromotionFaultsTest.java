package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobState;
import takt.engine.job.Promotion;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.protocol.Machine;
import takt.sim.archive.ArchiveJudge;
import takt.sim.archive.SimBucket;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.sink.SimSink;
import takt.simworld.Simulation;

/** Whatever fails during a promotion, each batch is the plain loop's, and is in the sink once. */
class PromotionFaultsTest {
  /** For a longer search: {@code -Dsim.promotions=500}, and then {@code -Dsim.seed=N}. */
  private static final int STORMS = Integer.getInteger("sim.promotions", 6);

  private static final SimSink.Layout SINK = new SimSink.Layout(3, true, 1_000, 1, 1L << 20);

  /** Each is reached with a write to the metastore. */
  enum Step {
    LIVE_JOB_IS_FENCED,
    SHADOW_IS_STOPPING,
    SHADOW_HAS_ITS_CHECKPOINT,
    SHADOW_HAS_STOPPED,
    PROMOTED,
    FIRST_COMMIT,
    FIRST_OWN_CHECKPOINT
  }

  enum Victim {
    LEADER,
    WORKER,
    FROZEN_LEADER,
    EMPTY_DISK,
    ALL
  }

  static Stream<Arguments> steps() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Victim.values()).map(victim -> Arguments.of(step, victim)));
  }

  @ParameterizedTest
  @MethodSource("steps")
  void aFaultAtEachStepCostsOnlyTime(Step step, Victim victim) {
    int seed = Victim.values().length * step.ordinal() + victim.ordinal();
    Trial trial = Runs.cluster(seed, 4);
    SimBucket archive = seed % 3 == 0 ? new SimBucket(trial.sim(), "s3://sim/pay") : null;
    Shadowed jobs =
        Shadowed.ofReleases(
            trial,
            2000,
            Runs.settings(Settings.AUTOMATIC, 1000, Settings.Shuffling.AUTOMATIC),
            archive);
    SimSink sink = Sinks.add(trial, jobs.live, SINK);
    jobs.submitShadowAfter(20);
    jobs.until(Shadowed.SHADOW, 25);
    Fence before = trial.cluster().job(Shadowed.LIVE).fence();
    boolean[] struck = {false};
    trial
        .sim()
        .metastore()
        .observe(
            (writer, changes) -> {
              if (!struck[0] && isReached(step, jobs, before)) {
                struck[0] = true;
                trial.sim().after(0, () -> strike(trial, victim, seed));
              }
            });

    jobs.askForPromotion(Map.of());
    jobs.awaitAnswer();
    long first = jobs.refusal == null ? jobs.firstBatch : jobs.promote();
    trial.await(() -> struck[0], Trial.PATIENCE_MS, () -> step + " was never reached");
    jobs.until(Shadowed.LIVE, Math.max(first, jobs.live.ledger().head().committed()) + 30);

    end(jobs, sink);
  }

  static LongStream seeds() {
    Long only = Long.getLong("sim.seed");
    return only != null ? LongStream.of(only) : LongStream.range(0, STORMS);
  }

  /** It has no upgrades, which would be rollbacks. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aStormLosesAndRepeatsNoRow(long seed) {
    storm(seed, false);
  }

  /** A shadow has no pairs, so the live job's partners have none of the state that it takes. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norIfTheLiveJobHasPairs(long seed) {
    storm(seed, true);
  }

  private static void storm(long seed, boolean hasPairs) {
    Simulation sim = new Simulation(seed);
    if (Boolean.getBoolean("sim.log")) {
      sim.logTo(System.out::println);
    }
    RandomGenerator random = sim.newRandom();
    Shape shape =
        hasPairs
            ? Shape.random(random, random.nextInt(4, 10)).onHostsOf(1)
            : Shape.random(random, random.nextInt(1, 7));
    Trial trial =
        new Trial(sim, seed % 4 == 3 ? shape.on(new Machine(new BitSet(), 8_000)) : shape);
    Settings settings =
        Runs.settings(
                Settings.AUTOMATIC, Pick.of(random, 0L, 500L, 3000L), Settings.Shuffling.AUTOMATIC)
            .withTwin(
                hasPairs || (shape.workers() > 3 && random.nextBoolean())
                    ? Settings.Twin.ON
                    : Settings.Twin.OFF);
    SimBucket archive = seed % 3 == 1 ? new SimBucket(sim, "s3://sim/pay") : null;
    Shadowed jobs = Shadowed.ofReleases(trial, 4000, settings, archive);
    jobs.live.ledger().allowClockError(2 * Storm.COORDINATOR_SKEW_MS);
    SimSink sink = Sinks.add(trial, jobs.live, SINK);
    jobs.submitShadowAfter(random.nextInt(30));
    double share = Pick.of(random, 0.1, 0.3, 1.0);
    List<Fault> faults =
        Stream.of(Fault.values())
            .filter(fault -> fault != Fault.UPGRADE)
            .filter(fault -> fault == Fault.SET_PARAMETER || random.nextDouble() < share)
            .toList();
    long endMs = sim.millis() + random.nextLong(5_000, 20_000);
    Storm storm = new Storm(trial, faults, Pick.scaled(random, 300, 4_000), endMs);

    Runnable calmDown = hasPairs ? Hiccups.begin(trial) : () -> {};

    sim.runFor(random.nextLong(3_000));
    boolean[] isOver = {false};
    insist(jobs, isOver);
    sim.runFor(Math.max(0, endMs - sim.millis()));
    calmDown.run();
    storm.end().run();
    isOver[0] = true;
    jobs.awaitAnswer();
    trial.catchUp(Trial.PATIENCE_MS);
    trial.await(
        () -> trial.cluster().job(Shadowed.LIVE).state() == JobState.RUNNING,
        Trial.PATIENCE_MS,
        () -> "" + jobs.live);
    long first = jobs.promote();
    jobs.until(Shadowed.LIVE, first + 30);

    end(jobs, sink);
  }

  /** A worker with two lanes was the partner of one with one, and has used both for the shadow. */
  @Test
  void aPlaceHasTheLanesThatTheShadowsStateIsOn() {
    Shape uneven = new Shape(6, 1, 2, 2, 3, 1 << 28, Machine.UNKNOWN, Integer.MAX_VALUE);
    Trial trial = new Trial(new Simulation(1), uneven);
    Shadowed jobs =
        Shadowed.ofReleases(trial, 2000, Settings.DEFAULT.withTwin(Settings.Twin.ON), null);
    SimSink sink = Sinks.add(trial, jobs.live, SINK);
    jobs.submitShadowAfter(20);
    jobs.until(Shadowed.SHADOW, 25);
    trial.addWorker();
    trial.sim().runFor(300);
    jobs.until(Shadowed.LIVE, jobs.promote() + 40);

    end(jobs, sink);
  }

  @Test
  void aPromotedJobHasItsPairsAgainAndEitherMemberHasTheShadowsState() {
    Trial trial = new Trial(new Simulation(1), Shape.of(6));
    Shadowed jobs =
        Shadowed.ofReleases(trial, 2000, Settings.DEFAULT.withTwin(Settings.Twin.ON), null);
    SimSink sink = Sinks.add(trial, jobs.live, SINK);
    jobs.submitShadowAfter(20);
    jobs.until(Shadowed.SHADOW, 25);
    jobs.until(Shadowed.LIVE, jobs.promote() + 5);
    Supplier<ClusterView.Job> live =
        () ->
            Runs.clusterView(trial).jobs().stream()
                .filter(job -> job.record().spec().name().equals(Shadowed.LIVE))
                .findAny()
                .orElseThrow();
    trial.await(() -> live.get().twinInStep(), 10_000, () -> "it has " + live.get());
    Fence attempt = jobs.live.ledger().record().fence();
    List<String> firsts = live.get().pairs().stream().map(pair -> pair.get(0)).toList();
    assertThat(firsts).hasSize(3);
    for (SimNode worker : trial.cluster().workers()) {
      if (firsts.contains(worker.id())) {
        worker.machine().kill();
        worker.start();
      }
    }
    jobs.until(Shadowed.LIVE, jobs.live.ledger().head().committed() + 30);
    assertThat(jobs.live.ledger().head().writtenBy()).isEqualTo(attempt);

    end(jobs, sink);
  }

  private static void insist(Shadowed jobs, boolean[] isOver) {
    jobs.refusal = null;
    jobs.askForPromotion(Map.of());
    whenRefused(jobs, isOver);
  }

  private static void whenRefused(Shadowed jobs, boolean[] isOver) {
    jobs.trial
        .sim()
        .after(
            300,
            () -> {
              if (!isOver[0] && jobs.refusal != null) {
                insist(jobs, isOver);
              } else if (!isOver[0] && jobs.firstBatch == null) {
                whenRefused(jobs, isOver);
              }
            });
  }

  private static void end(Shadowed jobs, SimSink sink) {
    Trial trial = jobs.trial;
    jobs.live.request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
    assertThat(sink.lacksNothing()).isTrue();
    assertThat(trial.cluster().job(Shadowed.SHADOW).state()).isEqualTo(JobState.STOPPED);
    trial.audit();
    SimJob job = jobs.live.job();
    jobs.live.archive().ifPresent(archive -> requireRestorable(trial, job, archive));
  }

  /** No description has the first release's code with the shadow's state. */
  private static void requireRestorable(Trial trial, SimJob job, ArchiveJudge archive) {
    Map<Boolean, List<ArchiveJudge.Snapshot>> byPromotion =
        archive.snapshots().stream()
            .collect(Collectors.partitioningBy(one -> one.export().growth().revision() > 0));
    for (ArchiveJudge.Snapshot earlier : byPromotion.get(false)) {
      assertThat(earlier.export().packs())
          .allMatch(
              pack ->
                  pack.blocks().stream()
                      .allMatch(block -> block.id().job() == earlier.export().jobId()));
    }
    SimJob second =
        new SimJob(
            job.name(),
            new Release(2, ((Release) job.workload()).second()),
            job.log(),
            job.settings(),
            job.jarBytes());
    Restores.tryOne(trial.sim(), second, byPromotion.get(true).get(0), archive.history());
  }

  private static boolean isReached(Step step, Shadowed jobs, Fence before) {
    SimCluster cluster = jobs.trial.cluster();
    JobState ofShadow = cluster.job(Shadowed.SHADOW).state();
    Head live = cluster.head(Shadowed.LIVE);
    long last = jobs.promotion().map(Promotion::afterBatch).orElse(Long.MAX_VALUE);
    return switch (step) {
      case LIVE_JOB_IS_FENCED -> !cluster.job(Shadowed.LIVE).fence().equals(before);
      case SHADOW_IS_STOPPING -> ofShadow == JobState.STOPPING;
      case SHADOW_HAS_ITS_CHECKPOINT ->
          ofShadow == JobState.STOPPING
              && cluster.head(Shadowed.SHADOW).checkpoint().batch() == live.committed();
      case SHADOW_HAS_STOPPED -> ofShadow == JobState.STOPPED;
      case PROMOTED -> jobs.promotion().isPresent();
      case FIRST_COMMIT -> live.committed() > last;
      case FIRST_OWN_CHECKPOINT -> live.checkpoint().batch() > last;
    };
  }

  private static void strike(Trial trial, Victim victim, int seed) {
    SimCluster cluster = trial.cluster();
    SimNode worker = cluster.workers().get(seed % cluster.workers().size());
    SimNode leader = cluster.leader();
    switch (victim) {
      case LEADER -> leader.machine().kill();
      case WORKER -> worker.machine().kill();
      case FROZEN_LEADER -> leader.machine().freeze();
      case EMPTY_DISK -> {
        worker.machine().kill();
        worker.machine().disk().wipe();
      }
      case ALL -> cluster.nodes().forEach(node -> node.machine().losePower());
    }
    trial
        .sim()
        .after(
            victim == Victim.FROZEN_LEADER ? 4000 : 1000,
            () -> {
              leader.machine().thaw();
              cluster.nodes().forEach(SimNode::start);
            });
  }
}
