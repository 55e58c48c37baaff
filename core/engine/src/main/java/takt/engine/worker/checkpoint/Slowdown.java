package takt.engine.worker.checkpoint;

import takt.engine.policy.CheckpointTuning;

/**
 * How many times as long as planned a worker's checkpoints take. It rises quickly while batches are
 * slow and falls slowly, so checkpoints settle at what the job's cores, disks and links have to
 * spare.
 */
final class Slowdown {
  private double factor = 1;
  private boolean wasBehind;
  private long lookedAtMs;

  /**
   * The batches right after a checkpoint's copy all that they change, so they have the least to
   * spare.
   *
   * @param lacksRoom whether kept shuffle buffers may overflow before this checkpoint counts
   */
  void begin(boolean lacksRoom) {
    factor =
        Math.max(
            factor,
            lacksRoom
                ? CheckpointTuning.FIRST_SLOWDOWN_WITHOUT_ROOM
                : CheckpointTuning.FIRST_SLOWDOWN);
  }

  /** It has no bound while the job is behind. */
  double factor() {
    return wasBehind ? Double.POSITIVE_INFINITY : factor;
  }

  /** Called at least every {@link CheckpointTuning#POLL_MS} while a checkpoint is paced. */
  void look(long nowMs, boolean isBehind, double mostFactor) {
    double passedMs = Math.min(CheckpointTuning.POLL_MS, Math.abs(nowMs - lookedAtMs));
    lookedAtMs = nowMs;
    wasBehind = isBehind;
    double change =
        isBehind
            ? passedMs / CheckpointTuning.SLOWING_MS
            : -passedMs / CheckpointTuning.QUICKENING_MS;
    factor = Math.max(1, Math.min(mostFactor, factor * (1 + change)));
  }
}
