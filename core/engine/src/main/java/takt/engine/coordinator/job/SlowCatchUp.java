package takt.engine.coordinator.job;

import java.util.ArrayDeque;
import java.util.Deque;
import takt.engine.job.JobRecord;
import takt.engine.policy.FailureTuning;

/**
 * Has a job catch up one batch at a time once a worker's heap was full. A job that is behind holds
 * many batches at once, with their input, shuffle buffers, rows and undo logs, and none of those
 * can go to disk. Nothing of it is stored: under a new leader the heap may fill once more.
 */
final class SlowCatchUp {
  /** When it has slowed down, within {@link FailureTuning#SLOWDOWNS_MS}, by the loop. */
  private final Deque<Long> beganAtMs = new ArrayDeque<>();

  private long committed = -1;
  private long singlyBefore;

  /** What a worker said when it first gave this job up, and when one last did. */
  private String firstLack = "";

  private long lackedAtMs;

  void committed(long batch) {
    committed = Math.max(committed, batch);
  }

  long singlyBefore() {
    return singlyBefore;
  }

  /** Returns whether it begins now, and so needs a new attempt. */
  boolean maybeBegin(JobRecord job, long clusterMs, long loopMs) {
    beganAtMs.removeIf(atMs -> loopMs - atMs > FailureTuning.SLOWDOWNS_MS);
    if (!job.hasSchedule()
        || committed + 1 < singlyBefore
        || beganAtMs.size() >= FailureTuning.MOST_SLOWDOWNS
        || !job.isBehind(committed + 1, clusterMs - FailureTuning.CATCHING_UP_MS)) {
      return false;
    }
    singlyBefore = job.batchesClosedBy(clusterMs);
    beganAtMs.add(loopMs);
    return true;
  }

  /** Hears that the job goes on, though a worker has given it up. */
  void excuse(String lack, long loopMs) {
    firstLack = hasLackedLately(loopMs) ? firstLack : lack;
    lackedAtMs = loopMs;
  }

  /** Quotes the first lack too, since a JVM gives only its first few such errors a stack. */
  String failure(String lack, long loopMs) {
    return hasLackedLately(loopMs) && !lack.equals(firstLack)
        ? lack + " Before it was tried again: " + firstLack
        : lack;
  }

  private boolean hasLackedLately(long loopMs) {
    return !firstLack.isEmpty() && loopMs - lackedAtMs < FailureTuning.SAME_LACK_MS;
  }

  /** Whether heaps may still be full of what it held before. */
  boolean hasJustBegun(long loopMs) {
    return !beganAtMs.isEmpty() && loopMs - beganAtMs.getLast() < FailureTuning.FREEING_MS;
  }
}
