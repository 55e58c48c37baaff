package takt.client;

import takt.engine.job.JobSpec;

/** The job, output or batch that a request names does not exist, or no longer does. */
public final class NotFoundException extends TaktException {
  private static final long serialVersionUID = 1;

  private final boolean hasExpired;

  public NotFoundException(String message) {
    this(message, false);
  }

  public NotFoundException(String message, boolean hasExpired) {
    super(message);
    this.hasExpired = hasExpired;
  }

  /** Whether the job is there, and retention has removed batches before its reader got them. */
  public boolean hasExpired() {
    return hasExpired;
  }

  /** For a batch that lies before a job that started from an export. */
  public static NotFoundException beforeFirst(JobSpec job, long batch) {
    return new NotFoundException(
        "job '%s' started from an export, and its first batch is %d; batch %d belongs to the job that was exported"
            .formatted(job.name(), job.firstBatch(), batch));
  }

  static NotFoundException deleted(String job) {
    return new NotFoundException("job '" + job + "' has been deleted");
  }
}
