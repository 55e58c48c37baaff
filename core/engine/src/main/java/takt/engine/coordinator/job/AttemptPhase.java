package takt.engine.coordinator.job;

import takt.base.Roster;
import takt.engine.coordinator.recovery.Recovery;
import takt.engine.job.JobRecord;
import takt.engine.protocol.Heartbeat;

/** How far an attempt has come. It begins as one of the first two, and only moves down the list. */
sealed interface AttemptPhase {
  /** What it waits for, if it does not commit and no worker says why. */
  default WaitCause cause(JobRecord job, Roster roster) {
    return new WaitCause("the workers to start", WaitCause.CHECK_WORKERS);
  }

  /** The last committed batch that it has run, or that it goes on from. */
  long committed();

  /** By its committer's last heartbeat, and before the first by where it goes on from. */
  default long lagMs(JobRecord job, long nowMs) {
    return job.lagMs(committed(), nowMs);
  }

  /** Whether it has committed a batch, and has more to run. */
  default boolean hasOwnBatches() {
    return false;
  }

  /** Whether it is known to rebuild key groups, which the next attempt would begin anew. */
  default boolean rebuilds() {
    return false;
  }

  /** An earlier leader started it, and its committer has not told the layout yet. */
  record Adopting() implements AttemptPhase {
    @Override
    public long committed() {
      return -1;
    }
  }

  /** The workers stop the attempt before it. */
  record Recovering(Recovery recovery, @Override long committed) implements AttemptPhase {
    @Override
    public WaitCause cause(JobRecord job, Roster roster) {
      return new WaitCause(recovery.waitingFor(), WaitCause.CHECK_WORKERS);
    }
  }

  /** It has a layout. */
  sealed interface UnderWay extends AttemptPhase {
    StartedAttempt started();

    /** The phase after a report of its committer. */
    Reporting after(Heartbeat.Commits latest, long nowMs);
  }

  /** Its committer has not reported yet. */
  record Starting(@Override StartedAttempt started) implements UnderWay {
    @Override
    public long committed() {
      return started.afterBatch();
    }

    @Override
    public boolean rebuilds() {
      return committed() >= 0 && !started.layout().rebuilt().isEmpty();
    }

    @Override
    public Reporting after(Heartbeat.Commits latest, long nowMs) {
      return new Running(started, latest, 0);
    }
  }

  /** Its committer has. */
  sealed interface Reporting extends UnderWay {
    /** The latest report. */
    Heartbeat.Commits commits();

    @Override
    default WaitCause cause(JobRecord job, Roster roster) {
      WaitCause cause = WaitCause.of(job, commits(), this instanceof Ending);
      return roster.lacksSecondHost() ? cause.onOneHost() : cause;
    }

    @Override
    default long committed() {
      return commits().committed();
    }

    @Override
    default long lagMs(JobRecord job, long nowMs) {
      return commits().timing().lagMs();
    }
  }

  /**
   * It rebuilds, or runs batches.
   *
   * @param rebuildMs how long its rebuild took; 0 until one has ended
   */
  record Running(
      @Override StartedAttempt started, @Override Heartbeat.Commits commits, long rebuildMs)
      implements Reporting {
    /** The time since it began, or ended its rebuild. */
    long calmMs(long nowMs) {
      return nowMs - started.sinceMs() - rebuildMs;
    }

    @Override
    public boolean hasOwnBatches() {
      return committed() > started.afterBatch();
    }

    @Override
    public boolean rebuilds() {
      return commits.rebuilding();
    }

    boolean endsRebuildWith(Heartbeat.Commits latest) {
      return commits.rebuilding() && !latest.rebuilding();
    }

    @Override
    public Reporting after(Heartbeat.Commits latest, long nowMs) {
      return new Running(
          started, latest, endsRebuildWith(latest) ? nowMs - started.sinceMs() : rebuildMs);
    }
  }

  /** It has nothing left to run, and waits for its {@link AttemptEnding}. */
  record Ending(@Override StartedAttempt started, @Override Heartbeat.Commits commits)
      implements Reporting {
    @Override
    public Reporting after(Heartbeat.Commits latest, long nowMs) {
      return new Ending(started, latest);
    }
  }
}
