package takt.engine.job;

/** Where a job stands. */
public enum JobState {
  RUNNING,
  /** Takes a checkpoint at its last committed batch, to stop or to be upgraded. */
  STOPPING,
  STOPPED,
  FINISHED,
  FAILED,
  CANCELLED,
  /** Waits for the client that submitted it to store the state of an {@link Export}. */
  IMPORTING;

  /** Whether workers hold the job. */
  public boolean isActive() {
    return this == RUNNING || this == STOPPING;
  }
}
