package takt.engine.coordinator.job;

import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;

/**
 * Times a planned change. A new attempt undoes the batch that is under way, so just before a commit
 * it costs that batch's whole time once more, and just after one it costs none of it.
 */
final class NextCommit {
  private final Scope scope;
  private final JobRecord job;
  private final Runnable review;
  private boolean isAwaited;
  private boolean isNow;

  /**
   * @param review must lead to {@link #isNow} if the change is still wanted
   */
  NextCommit(Scope scope, JobRecord job, Runnable review) {
    this.scope = scope;
    this.job = job;
    this.review = review;
  }

  /**
   * Whether this is the moment. If not, a review follows at the next commit, or soon in any case.
   */
  boolean isNow() {
    if (isNow || !job.mode().paced()) {
      return true;
    }
    if (!isAwaited) {
      isAwaited = true;
      Scope waiting = scope.child();
      Runnable come = waiting.guard(() -> come(waiting));
      Metastore.Watch watch = scope.world().metastore().watch(MetastorePaths.head(job.id()), come);
      scope
          .world()
          .loop()
          .schedule(
              BalanceTuning.NEXT_COMMIT_MS,
              () -> {
                watch.cancel();
                come.run();
              });
    }
    return false;
  }

  private void come(Scope waiting) {
    waiting.close();
    isAwaited = false;
    isNow = true;
    review.run();
    isNow = false;
  }
}
