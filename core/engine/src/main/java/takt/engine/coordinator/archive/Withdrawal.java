package takt.engine.coordinator.archive;

import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Archived;
import takt.engine.policy.ArchiveTuning;

/**
 * Decides when a job takes back values and skips that its archive's store has failed to confirm, so
 * that it can run on. No batch has run with them. Used on the loop.
 *
 * <p>The store may have the change all the same, or take it later. So the {@link Archiver} first
 * notes a serial beyond that description's, and then files a {@linkplain OwnershipRecords ownership
 * record} with that serial and the former decisions. That outdates the description, and contends
 * with a restored job as a change does. Only then is the job's record changed. If a leader ends in
 * between, its successor writes a description with a later serial still, whose ownership record has
 * the last word.
 */
final class Withdrawal {
  /** The last record whose decisions this leader has known to be in the archive. */
  private @Nullable JobRecord confirmed;

  private long confirmedAtMs;

  void saw(JobRecord job, Archived noted, long nowMs) {
    if (noted.hasDecisionsOf(job)) {
      confirmed = job;
      confirmedAtMs = nowMs;
    } else if (job.state() != JobState.RUNNING) {
      // An export of it may now have the change.
      giveUp();
    }
  }

  /** The record to go back to, if a change has waited long enough and can be taken back. */
  @Nullable JobRecord dueFor(JobRecord job, Archived noted, long nowMs) {
    return confirmed != null
            && nowMs - confirmedAtMs >= ArchiveTuning.CHANGE_PATIENCE_MS
            && job.state() == JobState.RUNNING
            && !noted.hasDecisionsOf(job)
            && undoes(confirmed, job)
            && noted.hasDecisionsOf(confirmed)
        ? confirmed
        : null;
  }

  /**
   * Says whether a description that is about to be written has a change that may be withdrawn, and
   * so must be marked as a {@link takt.engine.job.TentativeChange}. If it has one that may not, the
   * store can have that unmarked from now on, so it is never withdrawn.
   *
   * @param job as the description has it
   * @param isPossible whether all nodes know of withdrawals
   */
  boolean mayFollow(long decisions, JobRecord job, Archived noted, boolean isPossible) {
    if (decisions == noted.decisions()) {
      return false;
    }
    if (!isPossible
        || confirmed == null
        || !noted.hasDecisionsOf(confirmed)
        || !undoes(confirmed, job)) {
      giveUp();
    }
    return confirmed != null;
  }

  /** Whether only parameters and skips set the two records' decisions apart. */
  static boolean undoes(JobRecord confirmed, JobRecord job) {
    return job.upgrade() == null
        && job.withParameters(confirmed.parameters()).decisions() == confirmed.decisions();
  }

  /** Leaves the change to wait for the store. */
  void giveUp() {
    confirmed = null;
  }
}
