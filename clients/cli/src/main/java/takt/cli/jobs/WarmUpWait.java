package takt.cli.jobs;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import takt.client.TaktClient;
import takt.client.UnavailableException;
import takt.engine.coordinator.job.WaitCause;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.engine.log.Published;
import takt.engine.meta.Protection;
import takt.engine.policy.WarmUpTuning;
import takt.server.rehearsal.Rehearsals;

/**
 * Waits until a new job whose workers rehearse it can take its load. The job is submitted by then,
 * so whatever else keeps it only ends the wait.
 */
record WarmUpWait(TaktClient client, String name, Consumer<String> tell) {
  private static final long LOOK_MS = 100;
  private static final long LONGEST_MS = 2 * WarmUpTuning.LONGEST_WAIT_MS;

  /** A job that has gained nothing for so long is not waited for. */
  private static final long NO_GAIN_MS = 10_000;

  /**
   * A sink's progress is stored only twice a second, so it is seen this fresh only now and then.
   */
  private static final long ON_TIME_MS = 400;

  void await() {
    long endMs = steadyMs() + LONGEST_MS;
    try {
      if (running().filter(job -> Rehearsals.suit(job.spec())).isPresent() && awaitStart(endMs)) {
        tell.accept(
            name + (awaitOnTime(endMs) ? ": ready" : ": not on time yet; see 'takt status'"));
      }
    } catch (UnavailableException e) {
      tell.accept(name + ": cannot tell whether it is ready: " + e.getMessage());
    }
  }

  /** Returns whether workers have rehearsed the job. */
  private boolean awaitStart(long endMs) {
    boolean isRehearsed = false;
    long loadedByMs = steadyMs() + NO_GAIN_MS;
    while (steadyMs() < (isRehearsed ? endMs : loadedByMs)
        && running().filter(job -> job.originMs() == JobRecord.NO_ORIGIN).isPresent()) {
      if (!isRehearsed && client.waitingFor(name).contains(WaitCause.WARM_UP.what())) {
        isRehearsed = true;
        tell.accept(name + ": the workers warm its code up, for half a minute at most");
      }
      pause();
    }
    return isRehearsed;
  }

  private boolean awaitOnTime(long endMs) {
    long leastMs = Long.MAX_VALUE;
    for (long gainedAtMs = steadyMs();
        steadyMs() < Math.min(endMs, gainedAtMs + NO_GAIN_MS);
        pause()) {
      JobRecord job = running().filter(JobRecord::hasSchedule).orElse(null);
      if (job == null) {
        return false;
      }
      long lateMs = System.currentTimeMillis() - job.closesAtMs(lastOut(job) + 1);
      if (lateMs < ON_TIME_MS) {
        awaitProtection(Math.min(endMs, steadyMs() + NO_GAIN_MS));
        return true;
      }
      gainedAtMs = lateMs < leastMs ? steadyMs() : gainedAtMs;
      leastMs = Math.min(leastMs, lateMs);
    }
    return false;
  }

  /** A second copy that starts before the load has nothing to catch up with. */
  private void awaitProtection(long endMs) {
    while (steadyMs() < endMs
        && Optional.ofNullable(client.inspect(name).protection())
            .filter(its -> its.state() == Protection.State.MISSING)
            .isPresent()) {
      pause();
    }
  }

  /** The last batch that is committed and in every sink. */
  private long lastOut(JobRecord job) {
    long last = client.catalog().head(job).committed();
    for (SinkRoute sink : SinkRoute.of(job)) {
      Optional<Published> published =
          client.catalog().readLatest(sink.publishedPath(job.id()), Published.FORMAT);
      last = Math.min(last, published.map(Published::throughBatch).orElse(-1L));
    }
    return last;
  }

  private Optional<JobRecord> running() {
    return client.catalog().latestJob(name).filter(job -> job.state() == JobState.RUNNING);
  }

  private static void pause() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
  }

  private static long steadyMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
