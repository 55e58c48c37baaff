package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.RejectedException;
import takt.api.Stream;
import takt.api.Windows;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;

/** A job whose windows give nothing does not run on, or end as finished. */
class BrokenWindowsTest {
  /** By this batch the watermark has begun. */
  private static final long LATE_FROM = 30;

  /** Its three keys' windows on the clock all throw. */
  private record Throwing(long windowMs) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> Math.floorMod(key.value(), 3))
              .windowOnClock("w", Windows.tumbling(Duration.ofMillis(windowMs)))
              .<Long, Long>aggregate(
                  Aggregator.count(),
                  Long.class,
                  (key, window, count) -> {
                    throw new IllegalArgumentException("a bug");
                  })
              .output("nothing");
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          batch > 0 && batch * intervalMs % windowMs == 0
              ? Collections.nCopies(3, Row.reject(batch, -1, batch * intervalMs))
              : List.of();
    }
  }

  /** Its watermark follows the clock, and its window's records lie long before. */
  private record Behind() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .map(Long.class, (key, context) -> context.clockMs())
              .watermarks(clockMs -> clockMs, Duration.ZERO)
              .filter(clockMs -> clockMs >= 100 * LATE_FROM)
              .map(Long.class, clockMs -> -5000L)
              .keyBy(timeMs -> 0)
              .window("w", Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
              .aggregate(Aggregator.count(), Long.class, (key, window, count) -> count)
              .output("nothing");
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream()
              .filter(record -> batch >= LATE_FROM)
              .map(
                  record ->
                      Row.of(
                          "w-late",
                          batch,
                          (long) record.partition(),
                          record.offset(),
                          -5000L,
                          "-5000"))
              .toList();
    }
  }

  /** Like {@link Behind}, but a second branch rejects each record that would be late. */
  private record RejectingTheLate() implements Mute {
    private static boolean isOld(long batch, int partition) {
      return batch >= LATE_FROM && partition > 0;
    }

    @Override
    public Job job() {
      return (pipeline, options) -> {
        Stream<Long> times =
            pipeline
                .source(Key.class)
                .map(Long.class, (key, context) -> context.clockMs())
                .watermarks(clockMs -> clockMs, Duration.ZERO)
                .map(
                    Long.class,
                    (clockMs, context) ->
                        isOld(context.batch(), context.partition()) ? -5000L : clockMs);
        times
            .keyBy(timeMs -> 0)
            .window("w", Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
            .aggregate(Aggregator.count(), Long.class, (key, window, count) -> count)
            .filter(count -> false)
            .output("nothing");
        times.filter(
            timeMs -> {
              if (timeMs < 0) {
                throw new RejectedException("too old");
              }
              return false;
            });
      };
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream()
              .filter(record -> isOld(batch, record.partition()))
              .map(record -> Row.reject(batch, record.partition(), record.offset()))
              .toList();
    }
  }

  private static Run run(Mute job, int batches) {
    return Runs.paced(Runs.cluster(1, 3), job, Traffic.steady(8, batches, 5), Runs.ONE_ATTEMPT);
  }

  @Test
  void manyRecordsDoNotPayForWindowsThatThrow() {
    Run run = run(new Throwing(2000), 300);

    assertThatThrownBy(run::finish).hasMessageContainingAll("that reach a step", "a bug");
    assertThat(run.ledger().head().totals().rejects()).isLessThanOrEqualTo(10);
  }

  @Test
  void aFewWindowsThatAllThrowDoNotFinish() {
    Run run = run(new Throwing(60_000), 50);

    assertThatThrownBy(run::finish).hasMessageContainingAll("every timer or window", "a bug");
  }

  @Test
  void recordsThatAreNearlyAllLateDoNotFinish() {
    Run run = run(new Behind(), 150);

    assertThatThrownBy(run::finish).hasMessageContaining("are late");
  }

  @Test
  void aRecordThatIsRejectedDoesNotCountAsLate() {
    assertThat(run(new RejectingTheLate(), 80).finish().ledger().head().totals().lateForWindows())
        .isZero();
  }

  @Test
  void recordsThatStayLateStopAJob() {
    Run run = run(new Behind(), 600);

    assertThatThrownBy(run::finish).hasMessageContaining("are late");
    assertThat(run.ledger().head().committed()).isLessThan(400);
  }

  /** The batch that a job fails at, if a worker is lost every so many batches. */
  private static long failingBatch(Mute job, int batches, int every) {
    Run run = run(job, batches);
    assertThatThrownBy(
            () -> {
              for (int batch = every; batch < batches; batch += every) {
                run.until(batch);
                SimNode worker = run.trial().cluster().workers().get(batch / every % 3);
                worker.machine().kill();
                run.sim().runFor(500);
                worker.start();
              }
              run.finish();
            })
        .hasMessageContaining("is not committed, since");
    return run.ledger().head().committed();
  }

  @Test
  void recoveriesDoNotPutOffAFailure() {
    assertThat(failingBatch(new Throwing(5000), 400, 70))
        .isEqualTo(failingBatch(new Throwing(5000), 400, 400));
    assertThat(failingBatch(new Behind(), 600, 140))
        .isEqualTo(failingBatch(new Behind(), 600, 600));
  }

  @Test
  void aJobThatFailedForLatenessGoesOnWhenItIsResumed() {
    Trial trial = Runs.cluster(1, 3);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 150, 5), 100, 7);
    SimJob job = new SimJob("late", new Behind(), log, Runs.ONE_ATTEMPT, 0);
    trial.cluster().loader().add(job);
    trial.sim().runFor(5000);
    trial.cluster().ask(admin -> admin.submit(job.submission()), (done, failure) -> {});
    await(trial, JobState.FAILED);

    trial.cluster().ask(admin -> admin.resume("late"), (done, failure) -> {});

    await(trial, JobState.FINISHED);
  }

  private static void await(Trial trial, JobState state) {
    Supplier<JobRecord> job = () -> trial.cluster().job("late");
    trial.await(
        () -> job.get() != null && job.get().state() == state,
        Trial.PATIENCE_MS,
        () -> "it is not " + state + ": " + job.get());
  }
}
