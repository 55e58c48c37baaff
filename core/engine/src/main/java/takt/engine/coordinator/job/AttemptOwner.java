package takt.engine.coordinator.job;

import java.util.function.UnaryOperator;
import takt.base.Fence;
import takt.engine.job.JobRecord;

/** What an attempt asks of its job. */
public interface AttemptOwner {
  JobRecord record();

  /** Ends all of the job's attempts, and starts a new one. */
  void restart(RestartRequest why);

  /** Ends one attempt. If its twin can, that goes on; if not, a new attempt starts. */
  void replace(Fence attempt, RestartRequest why);

  /** Whether an attempt may ask to be replaced only for a better placement. */
  boolean mayRearrange();

  /**
   * Whether the job has a twin, which would go on during a pause of this attempt so that no batch
   * is late.
   */
  boolean hasTwin();

  /** Whether the attempts are to run no batch, since the job's archive lacks a change. */
  boolean onlyPublishes();

  /**
   * The last batch that may be planned. Only a shadow has one, which rises while an attempt runs.
   */
  long allowedThrough();

  HeldBatch held();

  /** See {@link takt.engine.protocol.AttemptStart#singlyBefore}. */
  long singlyBefore();

  FailedTries tries();

  void change(UnaryOperator<JobRecord> change);

  void fail(String why);
}
