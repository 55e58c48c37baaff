package takt.engine.coordinator;

import takt.engine.job.JobRecord;

/** What the rest of a leader may know of one of its jobs. */
public interface LedJob {
  JobRecord record();

  /** A sentence that says why it stands still; empty while it moves. */
  String waitingFor();

  /** Whether it commits nothing. A job that waits only for its sink still commits. */
  boolean standsStill();

  /** Whether its code is new to most workers. */
  boolean isCold();

  /** Whether a worker may still have state that only it has. */
  boolean mayNeed(int seat);

  /**
   * Whether waiting for a silent worker costs less than doing without it: the job is overloaded, so
   * that a rebuild would only deepen its backlog.
   */
  boolean canWaitFor(int seat);

  /** The partner that keeps the job on time while this worker is silent, or -1 without one. */
  int standInFor(int seat);

  /** Whether it has left out a worker that answers. */
  boolean goesOnWithout(int seat);

  /**
   * Hears that a worker's heap was full. If the job catches up there, it goes on one batch at a
   * time. Returns whether that may free memory, so that no job need fail yet.
   */
  boolean slowDownFor(int seat);
}
