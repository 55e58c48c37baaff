package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Context;
import takt.api.Job;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.policy.FailureTuning;
import takt.runtime.Programs;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.WordCount;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.testsupport.KnownBug;

/** A job's code ends its worker's process, as a signal or an abort does. */
class UntracedEndsTest {
  private static final String BAD = "bad";
  private static final long BATCH = 150;
  private static final WordCount WORDS = new WordCount(300, 60_000);

  private Trial trial;
  private Run sound;
  private boolean isSupervised = true;
  private boolean isAwayForAnother;
  private int ends;
  private long mostDown;

  /** Asked for each record of partition 0 in the batch, with its index there. */
  private LongPredicate endsAt = index -> index == 0;

  private long firstOffset = Long.MAX_VALUE;

  /**
   * Each worker may be ended once, and once more for each that is back before the verdict. Those
   * are the ones with too few trails, and the first of each side, whose attempt was too old to
   * leave one.
   */
  @ParameterizedTest
  @CsvSource({"2, OFF", "3, OFF", "4, OFF", "8, OFF", "2, ON", "4, ON", "8, ON"})
  void itIsFailedAndThenEndsNoMore(int workers, Settings.Twin twin) {
    submit(workers, twin);

    await(JobState.FAILED);

    assertThat(trial.cluster().job(BAD).failure())
        .contains("ended the process of a worker", "partition 0, offset " + firstOffset);
    int endsUntilThen = ends;
    sound.finish();
    int untraced = twin == Settings.Twin.ON ? 2 : 1;
    assertThat(ends)
        .isEqualTo(endsUntilThen)
        .isLessThanOrEqualTo(workers + FailureTuning.TRAILS_TO_FAIL - 1 + untraced);
  }

  /** Recoveries are quicker than a worker's start. */
  @ParameterizedTest
  @CsvSource({"3, OFF", "4, OFF", "8, OFF", "4, ON", "8, ON"})
  @KnownBug(id = "C3", failsWith = "the most workers that were down at once")
  void itIsFailedBeforeItHasEndedThemAll(int workers, Settings.Twin twin) {
    // It is a race, which a single run may win.
    for (long seed = 1; seed <= 3; seed++) {
      submit(seed, workers, twin);

      await(JobState.FAILED);

      assertThat(mostDown).as("the most workers that were down at once").isLessThan(workers);
    }
  }

  /** The kernel's OOM killer comes when memory has run out, whatever record is in hand. */
  @Test
  @KnownBug(id = "C3", failsWith = "the job after all those ends")
  void aJobThatEndsItsWorkersOnNoParticularRecordIsFailed() {
    endsAt = index -> index == ends % 14;
    submit(4, Settings.Twin.OFF);

    trial.await(
        () -> ends >= 20 || trial.cluster().job(BAD).state() == JobState.FAILED,
        2 * Trial.PATIENCE_MS,
        () -> "it has ended " + ends);

    assertThat(trial.cluster().job(BAD).state())
        .as("the job after all those ends")
        .isEqualTo(JobState.FAILED);
  }

  @Test
  void onceItIsMendedTheOldTrailsDoNotCount() {
    submit(4, Settings.Twin.OFF);
    await(JobState.FAILED);
    endsAt = index -> false;

    assertThat(Runs.refusalOf(trial, admin -> admin.resume(BAD))).isNull();

    await(JobState.FINISHED);
  }

  @Test
  void killsInOneBatchButOnOtherRecordsFailNoJob() {
    endsAt = index -> index == ends && ends < 8;
    submit(4, Settings.Twin.OFF);

    await(JobState.FINISHED);

    assertThat(ends).isEqualTo(8);
    sound.finish();
  }

  /** Each try waits on the same record for a service that is down, so kills find it there. */
  @Test
  void killsDuringAnOutageFailNoJob() {
    AtomicInteger tries = new AtomicInteger();
    endsAt =
        index -> {
          if (index != 0 || ends == 5) {
            return false;
          } else if (tries.incrementAndGet() % 8 == 0) {
            return true;
          }
          throw new UncheckedIOException(new IOException("the service is down"));
        };
    submit(4, Settings.Twin.OFF);

    await(JobState.FINISHED);

    assertThat(ends).isEqualTo(5);
  }

  /** Each attempt then both ends a worker and reports a failure. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void anOutageInAnotherPartitionDoesNotExcuseIt(int workers) {
    isAwayForAnother = true;
    submit(workers, Settings.Twin.OFF);

    await(JobState.FAILED);

    assertThat(trial.cluster().job(BAD).failure()).contains("ended the process of a worker");
    assertThat(ends).isLessThanOrEqualTo(workers + FailureTuning.TRAILS_TO_FAIL);
  }

  /** As when the outage's partition comes first on the same lane, until a worker returns. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void anOutageThatCutsMostTriesShortDoesNotExcuseIt(int workers) {
    AtomicInteger tries = new AtomicInteger();
    endsAt =
        index -> {
          if (index == 0 && tries.incrementAndGet() % 4 != 0) {
            throw new UncheckedIOException(new IOException("the service is down"));
          }
          return index == 1;
        };
    submit(workers, Settings.Twin.OFF);

    await(JobState.FAILED);

    assertThat(trial.cluster().job(BAD).failure()).contains("offset " + (firstOffset + 1));
    assertThat(ends).isLessThanOrEqualTo(workers + FailureTuning.TRAILS_TO_FAIL);
  }

  /** Every other try passes the record on which the kills come, and meets the outage later. */
  @Test
  void killsOnARecordBeforeTheOutagesFailNoJob() {
    AtomicInteger tries = new AtomicInteger();
    endsAt =
        index -> {
          if (index == 1 && ends < 8) {
            throw new UncheckedIOException(new IOException("the service is down"));
          }
          return index == 0 && ends < 8 && tries.incrementAndGet() % 2 == 0;
        };
    submit(4, Settings.Twin.OFF);

    await(JobState.FINISHED);

    assertThat(ends).isEqualTo(8);
  }

  @Test
  void aJobWhoseWorkersStayAwayIsNamedAndGoesOn() {
    isSupervised = false;
    endsAt = index -> index == 0 && ends < 3;
    submit(6, Settings.Twin.OFF);
    trial.await(() -> ends == 3, Trial.PATIENCE_MS, () -> "it has ended " + ends);
    trial.sim().runFor(6000);

    ClusterView view = Runs.clusterView(trial);
    assertThat(view.events())
        .anyMatch(
            event -> event.job().equals(BAD) && event.text().contains("its code may have ended"));
    await(JobState.FINISHED);
  }

  private void await(JobState state) {
    trial.await(
        () -> trial.cluster().job(BAD) != null && trial.cluster().job(BAD).state() == state,
        2 * Trial.PATIENCE_MS,
        () -> "it is not " + state + " after " + ends + " ends");
  }

  private void submit(int workers, Settings.Twin twin) {
    submit(1, workers, twin);
  }

  private void submit(long seed, int workers, Settings.Twin twin) {
    trial = Runs.cluster(seed, workers);
    firstOffset = Long.MAX_VALUE;
    Job job =
        (pipeline, options) ->
            pipeline
                .source(WordCount.Line.class)
                .map(WordCount.Line.class, this::pass)
                .output("out");
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, program) ->
                spec.name().equals(BAD)
                    ? Programs.compile(job, Map.of(), Simulation::strandNanos)
                    : program);
    Traffic traffic = Traffic.steady(4, 200, 60);
    SimLog beside = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 300, 2), 100, 7);
    sound =
        new Run(
            trial,
            trial.submit(new SimJob("sound", WORDS, beside, Runs.ONE_ATTEMPT, 100)),
            new ArrayList<>());
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, 100, 7);
    SimJob bad = new SimJob(BAD, WORDS, log, Settings.DEFAULT.withTwin(twin), 100);
    trial.cluster().loader().add(bad);
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(bad.submission()))).isNull();
  }

  private WordCount.Line pass(WordCount.Line line, Context context) {
    SimMachine here = trial.sim().currentMachine();
    if (context.batch() == BATCH && context.partition() == 0 && here.isRunning()) {
      firstOffset = Math.min(firstOffset, context.offset());
      if (endsAt.test(context.offset() - firstOffset)) {
        end(here);
      }
    }
    if (isAwayForAnother && context.batch() == BATCH && context.partition() == 1) {
      throw new UncheckedIOException(new IOException("the service is down"));
    }
    return line;
  }

  private void end(SimMachine machine) {
    machine.kill();
    ends++;
    List<SimNode> workers = trial.cluster().workers();
    mostDown =
        Math.max(mostDown, workers.stream().filter(each -> !each.machine().isRunning()).count());
    if (isSupervised) {
      trial
          .sim()
          .after(
              4000,
              () ->
                  workers.stream()
                      .filter(each -> each.machine().equals(machine))
                      .forEach(SimNode::start));
    }
  }
}
