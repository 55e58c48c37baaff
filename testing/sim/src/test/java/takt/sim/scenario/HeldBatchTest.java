package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.StateSpec;
import takt.api.Windows;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.job.SkipChange;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;
import takt.simworld.SimMachine;

/**
 * An exception that is not about values holds its batch, and every way on works. The trial compares
 * each committed row with the plain loop's, so a reject that no skip explains fails a test.
 */
class HeldBatchTest {
  private static final String JOB = "job0";
  private static final Pattern SKIP = Pattern.compile("`takt skip --name job0 (\\S+)`");

  private final AtomicBoolean away = new AtomicBoolean();

  /**
   * Numbers the records of each of 5 keys, in its second stage. There it throws while a service is
   * away, while the parameter is negative, and always for the poison offset of partition 1.
   */
  private record Numbering(BooleanSupplier away, long poison) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) -> {
        Parameter<Long> step = pipeline.parameter("step", Long.class, 1L);
        pipeline
            .source(Key.class)
            .keyBy(key -> Math.floorMod(key.value(), 5))
            .map(
                StateSpec.of("count", Long.class),
                Long.class,
                (key, count, context) -> {
                  count.set(count.orElse(0L) + context.get(step));
                  if (away.getAsBoolean()
                      || context.get(step) < 0
                      || (context.partition() == 1 && context.offset() == poison)) {
                    throw new IllegalStateException("no luck");
                  }
                  return count.orElse(0L);
                })
            .outputWithOrigin("out");
      };
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      long[] counts = new long[5];
      return (batch, records, parameters) -> {
        long step = Long.parseLong(parameters.getOrDefault("step", "1"));
        List<Row> rows = new ArrayList<>();
        for (Input one : records) {
          counts[Math.floorMod(one.bits(), 5)] += step;
          long count = counts[Math.floorMod(one.bits(), 5)];
          rows.add(Row.of("out", batch, (long) one.partition(), one.offset(), count));
        }
        return rows;
      };
    }
  }

  /** Of its three keys' windows that end at 3 s, one throws. */
  private record OneBadWindow() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> Math.floorMod(key.value(), 3))
              .windowOnClock("w", Windows.tumbling(Duration.ofSeconds(1)))
              .aggregate(
                  Aggregator.count(),
                  Boolean.class,
                  (key, window, count) -> {
                    if (key == 2 && window.endMs() == 3000) {
                      throw new IllegalStateException("no luck");
                    }
                    return false;
                  })
              .filter(kept -> kept)
              .output("nothing");
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          batch == 30 ? List.of(Row.reject(30, -1, 3000)) : List.of();
    }
  }

  private Run run(int workers, Settings.Twin twin, long poison) {
    return Runs.paced(
        Runs.cluster(workers, workers),
        new Numbering(away::get, poison),
        Traffic.steady(4, 150, 5),
        Settings.DEFAULT.withTwin(twin));
  }

  /** Runs until the job says that its code throws, and gives that sentence. */
  private static String awaitHold(Run run) {
    for (int looks = 0; looks < 60; looks++) {
      run.sim().runFor(500);
      String said = Runs.clusterView(run.trial()).jobs().get(0).waitingFor();
      if (said.contains("no luck")) {
        return said;
      }
    }
    throw new AssertionError("the job never said why it waits: " + run.owner());
  }

  private static String skipIn(String sentence) {
    Matcher found = SKIP.matcher(sentence);
    assertThat(found.find()).as(sentence).isTrue();
    return found.group(1);
  }

  private static Throwable refusalOf(Run run, Function<Admin, CompletableFuture<Long>> request) {
    return Runs.refusalOf(
        run.trial(),
        admin -> {
          CompletableFuture<Void> done = new CompletableFuture<>();
          var unused =
              request
                  .apply(admin)
                  .handle(
                      (batch, why) ->
                          why == null ? done.complete(null) : done.completeExceptionally(why));
          return done;
        });
  }

  private static Throwable refusalOfSkip(Run run, String record) {
    return refusalOf(run, admin -> admin.skip(JOB, record));
  }

  private static long rejects(Run run) {
    return run.finish().ledger().head().totals().rejects();
  }

  private static void restartWorkers(Run run) {
    run.trial().cluster().workers().forEach(worker -> worker.machine().kill());
    run.trial().cluster().workers().forEach(SimNode::start);
  }

  @ParameterizedTest
  @EnumSource(names = {"OFF", "ON"})
  void aLongOutageRejectsNothingBlamesNoWorkerAndIsTriedEverMoreSlowly(Settings.Twin twin) {
    Run run = run(4, twin, -1).until(60);
    away.set(true);
    long sinceMs = run.sim().unixMs();
    String said = awaitHold(run);
    long attempts = run.ledger().record().fence().attempt();

    run.sim().runFor(60_000);

    assertThat(said)
        .contains("Stage 1", "partition", "offset", "IllegalStateException")
        .doesNotContain("worker");
    assertThat(run.ledger().record().fence().attempt() - attempts).isBetween(10L, 25L);
    ClusterView view = Runs.clusterView(run.trial());
    assertThat(view.jobs().get(0).waitingFor()).contains("no luck");
    assertThat(view.events())
        .noneMatch(one -> one.kind() == ClusterView.Kind.WORKER && one.atMs() >= sinceMs);
    away.set(false);
    assertThat(rejects(run)).isZero();
  }

  @Test
  void aWorkerWhoseCodeAloneMeetsAnOutageIsLeftOut() {
    Trial trial = Runs.cluster(1, 4);
    SimMachine cutOff = trial.cluster().workers().get(1).machine();
    BooleanSupplier call =
        () -> {
          if (away.get() && trial.sim().currentMachine() == cutOff) {
            throw new UncheckedIOException(new ConnectException("no route"));
          }
          return false;
        };
    Run run =
        Runs.paced(trial, new Numbering(call, -1), Traffic.steady(4, 400, 5), Settings.DEFAULT)
            .until(60);
    long fences = run.ledger().record().fence().attempt();
    away.set(true);

    run.sim().runFor(10_000);

    assertThat(run.ledger().record().fence().attempt()).isGreaterThan(fences);
    assertThat(run.ledger().head().committed()).as("the last commit").isGreaterThan(150);
    assertThat(rejects(run)).isZero();
  }

  /**
   * A backlog runs far ahead of the commit, so the poison is met before earlier batches are done.
   */
  @Test
  void allBatchesBeforeTheHeldOneAreCommitted() {
    Run run =
        Runs.submit(
            Runs.cluster(1, 3),
            new Numbering(away::get, 102),
            SimLog.Kind.UNPACED,
            Traffic.steady(4, 50, 5),
            Runs.ONE_ATTEMPT);

    assertThat(skipIn(awaitHold(run))).isEqualTo("1:102");
    assertThat(run.ledger().head().committed()).isEqualTo(19);
  }

  @ParameterizedTest
  @CsvSource({"3, OFF", "4, ON", "6, OFF", "8, ON"})
  void aSkipHoldsThroughNewLeadersAndReplays(int workers, Settings.Twin twin) {
    Run run = run(workers, twin, 302);
    awaitHold(run);
    SimNode leader = run.trial().cluster().leader();
    leader.machine().kill();
    run.sim().runFor(5000);
    leader.start();

    assertThat(refusalOfSkip(run, skipIn(awaitHold(run)))).isNull();
    run.until(61 + new SplittableRandom(workers).nextInt(10));
    restartWorkers(run);

    assertThat(rejects(run)).isOne();
  }

  @Test
  void aWindowCanBeSkipped() {
    Run run =
        Runs.paced(
            Runs.cluster(1, 3), new OneBadWindow(), Traffic.steady(4, 100, 5), Runs.ONE_ATTEMPT);
    String said = awaitHold(run);
    assertThat(said).contains("window of the time 3000 and the key 2");

    assertThat(refusalOfSkip(run, skipIn(said))).isNull();
    restartWorkers(run.until(35));

    assertThat(rejects(run)).isOne();
  }

  @Test
  void aParameterThatMakesTheCodeThrowIsMendedByTheNext() {
    Run run = run(3, Settings.Twin.OFF, -1).until(20);
    assertThat(refusalOf(run, admin -> admin.setParameter(JOB, "step", "-1"))).isNull();
    assertThat(awaitHold(run)).contains("its own code", "`takt set`");

    assertThat(refusalOf(run, admin -> admin.setParameter(JOB, "step", "2"))).isNull();

    assertThat(rejects(run)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"STOP, STOPPED", "CANCEL, CANCELLED"})
  void aHeldJobCanBeEndedAndItsRecordSkippedThen(Owner.Wish wish, JobState state) {
    Run run = run(3, Settings.Twin.OFF, 102);
    awaitHold(run);

    run.owner().request(wish);
    run.trial().await(() -> run.ledger().record().state() == state, 3000, run.owner()::toString);
    assertThat(refusalOfSkip(run, "1:102")).isNull();
    run.owner().request(Owner.Wish.RUN);

    assertThat(rejects(run)).isOne();
  }

  @Test
  void anUpgradeRunsTheHeldBatch() {
    Run run = run(3, Settings.Twin.OFF, 102);
    awaitHold(run);

    assertThat(Runs.refusalOf(run.trial(), admin -> admin.upgrade(JOB, JOB, new byte[0], Map.of())))
        .isNull();
    run.sim().runFor(2000);
    assertThat(refusalOfSkip(run, "1:102")).isNull();

    assertThat(rejects(run)).isOne();
    assertThat(run.manifests()).allMatch(one -> one.revision() == (one.batch() < 20 ? 0 : 1));
  }

  @Test
  void anOutageDuringAReplayIsWaitedOutAndOffersNoSkip() {
    Run run = run(3, Settings.Twin.OFF, -1).until(20);
    away.set(true);
    restartWorkers(run);

    assertThat(awaitHold(run)).contains("replay").doesNotContain("takt skip");
    away.set(false);
    assertThat(rejects(run)).isZero();
  }

  @Test
  void whatCannotBeSkippedIsRefused() {
    Run run = run(3, Settings.Twin.OFF, -1).until(20);

    assertThat(refusalOfSkip(run, "1:7")).hasMessageContaining("committed already");
    assertThat(refusalOfSkip(run, "7/00000000000000ab")).hasMessageContaining("committed already");
    assertThat(refusalOfSkip(run, "4:700")).hasMessageContaining("no partition 4");
    assertThat(refusalOfSkip(run, "the last")).hasMessageContaining("PARTITION:OFFSET");
    assertThat(rejects(run)).isZero();
  }

  @Test
  void skipsHaveABound() {
    Run run = run(3, Settings.Twin.OFF, -1).until(5);
    run.owner().request(Owner.Wish.CANCEL);
    for (int i = 1; i < SkipChange.MAX_SKIPS; i++) {
      String record = "0:" + (1_000_000 + i);
      run.trial().cluster().ask(admin -> admin.skip(JOB, record), (batch, failure) -> {});
    }
    run.sim().runFor(2000);

    assertThat(refusalOfSkip(run, "1:1000000")).isNull();
    assertThat(refusalOfSkip(run, "1:1000000")).as("a repeat").isNull();
    assertThat(refusalOfSkip(run, "2:1000000")).hasMessageContaining("1000 skips");
  }

  @Test
  void aSkipLeavesTheRecordOnceItsBatchHasLeftTheLog() {
    Settings brief =
        Runs.settings(Settings.AUTOMATIC, 1000, Settings.Shuffling.AUTOMATIC).withRetain(1000);
    Run run =
        Runs.paced(
                Runs.cluster(1, 3), new Numbering(away::get, -1), Traffic.steady(4, 3000, 1), brief)
            .until(1);
    assertThat(refusalOfSkip(run, "0:30")).isNull();
    assertThat(refusalOfSkip(run.until(40), "0:2900")).isNull();
    long ended = run.ledger().head().committed() + 1;
    run.trial()
        .await(() -> run.ledger().head().firstLineage() > ended, 280_000, run.owner()::toString);

    assertThat(refusalOfSkip(run, "0:2901")).isNull();

    assertThat(run.ledger().record().parameters())
        .extracting(one -> one.name())
        .containsExactly("skip:0:2900", "skip:0:2901");
  }
}
