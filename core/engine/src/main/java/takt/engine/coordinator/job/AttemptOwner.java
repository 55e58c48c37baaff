package takt.engine.coordinator.job;

import java.util.function.UnaryOperator;
import takt.base.Fence;
import takt.engine.job.JobRecord;

/** What an attempt asks of its job. */
public interface AttemptOwner {
  JobRecord record();

  /** Ends the job's attempt, and starts a new one. */
  void restart(RestartRequest why);

  /** The same, unless that attempt is no longer the job's. */
  void replace(Fence attempt, RestartRequest why);

  /** Whether an attempt may ask to be replaced only for a better placement. */
  boolean mayRearrange();

  /** Whether the attempt is to run no batch, since the job's archive lacks a change. */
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
