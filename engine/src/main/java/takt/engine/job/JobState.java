package takt.engine.job;

/** Where a job stands. */
public enum JobState {
  RUNNING,
  /** Takes a checkpoint at its last committed batch, to stop or to be upgraded. */
  STOPPING,
  STOPPED,
  FINISHED,
  FAILED,
  CANCELLED;

  /** Whether workers hold the job. */
  public boolean isActive() {
    return this == RUNNING || this == STOPPING;
  }
}
