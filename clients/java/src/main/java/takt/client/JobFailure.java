package takt.client;

import takt.engine.job.JobRecord;

/** The job that a caller waited for, or followed, has failed. */
public final class JobFailure extends TaktException {
  private static final long serialVersionUID = 1;

  private JobFailure(String message) {
    super(message);
  }

  static JobFailure of(JobRecord job) {
    return new JobFailure("job '" + job.spec().name() + "' has failed: " + job.failure());
  }
}
