package takt.client;

import java.time.Duration;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;

/**
 * Tells when an upgrade that the leader has stored is done: no batch is left for the code before
 * it, and a restored job would run the new code too.
 *
 * @param before the job before the request
 */
public record UpgradeWait(MetastoreReads catalog, JobRecord before, long revision) {
  private static final Duration POLL = Duration.ofMillis(50);

  /** How far an upgrade has come. */
  enum Stage {
    UNDER_WAY,
    DONE,
    /** The job has failed or was cancelled before it was done. */
    AWAITS_RESUME
  }

  /** For the promotion of a shadow, which the live job's record shows. */
  public static UpgradeWait ofPromotion(MetastoreReads catalog, JobRecord live, JobRecord shadow) {
    return new UpgradeWait(
        catalog, live, live.spec().promotionOf(shadow.id()).orElseThrow().revision());
  }

  /** Waits for about this long at most, and says whether the upgrade is done. */
  public boolean isDoneWithin(Duration limit) {
    long endNanos = System.nanoTime() + limit.toNanos();
    while (true) {
      Stage stage = stageOf(catalog.jobOrThrow(before.spec().name()));
      if (stage != Stage.UNDER_WAY || System.nanoTime() - endNanos > 0) {
        return stage == Stage.DONE;
      }
      Waits.sleep(POLL.toMillis());
    }
  }

  Stage stageOf(JobRecord now) {
    try {
      // A job that was at rest is at work only for the upgrade, and takes no other change yet.
      boolean isCalm = before.state().isActive() || now.state() != JobState.STOPPING;
      if (isCalm && hasOnlyItsCodeLeft(now)) {
        return Stage.DONE;
      }
    } catch (UnavailableException e) {
      return Stage.UNDER_WAY;
    }
    // The archive of a job that has stopped goes on to its last checkpoint.
    boolean archiveGoesOn = now.state() == JobState.STOPPED && now.spec().archiving() != null;
    return LogFollower.hasEnded(now) && !archiveGoesOn ? Stage.AWAITS_RESUME : Stage.UNDER_WAY;
  }

  private boolean hasOnlyItsCodeLeft(JobRecord now) {
    Head head = catalog.head(now);
    boolean hasIt =
        (before.state().isActive() ? now.spec().code() : now.latestCode()).revision() >= revision;
    if (now.spec().archiving() != null) {
      // An entry that is missing, as in a cluster that has come back empty, confirms nothing.
      return hasIt
          && catalog.archived(now).filter(its -> its.hasCode(revision, now, head)).isPresent();
    }
    return hasIt
        && (!now.state().isActive() || head.committed() + 1 >= now.spec().firstBatchOfCode());
  }
}
