package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Traced;
import takt.simworld.Simulation;

/** The judges hold each commit's rows and counters to the plain loop, and a probe its keys. */
class TracedJobTest {
  private record Probed(Run run, KeyProbe probe) {}

  private static Probed submit(Trial trial, int keys, Settings.Twin twin) {
    Traced job = new Traced(keys);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 100, 4), 100, 7);
    log.setMetadata(job::metadata);
    Run run =
        Runs.submit(
            trial,
            job,
            log,
            Runs.settings(Settings.AUTOMATIC, 2_000, Settings.Shuffling.AUTOMATIC).withTwin(twin));
    return new Probed(run, new KeyProbe(trial, run.owner()));
  }

  /** A third of these seeds have state on disk. */
  @Test
  void messagesCountersAndKeysStayExactThroughStorms() {
    assertThat(
            LongStream.range(2_000, 2_000 + Long.getLong("seeds", 12))
                .parallel()
                .map(TracedJobTest::answersInStorm)
                .sum())
        .isGreaterThan(300);
  }

  /** A second copy that goes on from an earlier batch must not add it to the head's sums again. */
  @Test
  void aMemberThatBeginsBehindTheHeadCountsNothingTwice() {
    assertThat(answersInStorm(2_126)).isPositive();
  }

  private static long answersInStorm(long seed) {
    Scenario scenario = new Scenario(new Simulation(seed), 4 + (int) (seed % 5) / 2);
    Probed job =
        submit(
            scenario.trial(),
            seed % 4 < 2 ? 3 : 200,
            seed % 2 == 0 ? Settings.Twin.ON : Settings.Twin.OFF);
    job.run.until(0);
    assertThatCode(scenario::run).as("seed " + seed).doesNotThrowAnyException();
    return job.probe.waitsMs.size();
  }

  @Test
  void readsAreQuickAndMakeNoBatchLateAndAPartnerAnswersForAFrozenWorker() {
    Trial trial = Runs.cluster(1, 8);
    Probed job = submit(trial, 200, Settings.Twin.ON);
    long sinceMs = job.run.until(20).sim().unixMs();
    job.run.until(50);
    assertThat(job.probe.waitsMs).hasSizeGreaterThan(100).allMatch(ms -> ms < 100);
    trial.cluster().workers().get(3).machine().freeze();
    assertThat(job.run.until(90).catchUpMs(sinceMs)).isZero();
    assertThat(job.probe.unanswered).isZero();
    assertThat(job.probe.waitsMs).allMatch(ms -> ms < 400);
  }
}
