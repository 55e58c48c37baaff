package takt.engine.coordinator.job;

import java.util.function.UnaryOperator;
import takt.engine.job.JobRecord;

/** What an attempt asks of its job. */
public interface AttemptOwner {
  JobRecord record();

  /** Ends all of the job's attempts, and starts a new one. */
  void restart(RestartRequest why);

  /** Ends one attempt. If its twin can, that goes on; if not, a new attempt starts. */
  void replace(AttemptSupervisor attempt, RestartRequest why);

  /** Whether an attempt may ask to be replaced only for a better placement. */
  boolean mayRearrange();

  /** Whether a twin would go on meanwhile, so that no batch would be late by it. */
  boolean hasTwin();

  void change(UnaryOperator<JobRecord> change);

  void fail(String why);
}
