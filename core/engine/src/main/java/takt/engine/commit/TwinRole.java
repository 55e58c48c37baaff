package takt.engine.commit;

import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.job.JobRecord;

/**
 * An attempt's role in its job. Each may commit. All but a second twin also seal the log and take
 * checkpoints.
 */
enum TwinRole {
  ALONE,
  FIRST_TWIN,
  SECOND_TWIN;

  /** Null for an attempt that the record has fenced. */
  static @Nullable TwinRole of(Fence attempt, JobRecord record) {
    if (attempt.equals(record.twin())) {
      return SECOND_TWIN;
    }
    if (!attempt.equals(record.fence()) || !record.state().isActive()) {
      return null;
    }
    return record.twin() == null ? ALONE : FIRST_TWIN;
  }
}
