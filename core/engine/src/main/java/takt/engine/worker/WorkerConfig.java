package takt.engine.worker;

import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Machine;
import takt.runtime.Splitting;

/**
 * A worker's own settings.
 *
 * @param id stays the same through restarts, even with an empty disk
 * @param host workers with the same host fail together
 * @param lanes threads that compute, for each job
 * @param keptBytes the most that a job keeps of sent shuffle buffers, off the heap, for a quick
 *     recovery
 * @param hotRecordsPerMs see {@link Splitting}
 * @param wholeFrameBytes see {@link ShuffleTuning#WHOLE_FRAME_BYTES}
 * @param formerIncarnation of the last process that ran on its folder, or 0
 */
public record WorkerConfig(
    String id,
    String host,
    int lanes,
    long keptBytes,
    Machine machine,
    int hotRecordsPerMs,
    int wholeFrameBytes,
    long formerIncarnation) {
  public WorkerConfig(String id, String host, int lanes, long keptBytes, Machine machine) {
    this(
        id,
        host,
        lanes,
        keptBytes,
        machine,
        Splitting.USUAL_RECORDS_PER_MS,
        ShuffleTuning.WHOLE_FRAME_BYTES,
        0);
  }

  public WorkerConfig(String id, String host, int lanes, long keptBytes) {
    this(id, host, lanes, keptBytes, Machine.UNKNOWN);
  }

  /**
   * For an attempt that cannot lower it later, until the code is warm. Half is what rented machines
   * of one core were seen to take.
   */
  public int coldHotRecordsPerMs() {
    return (hotRecordsPerMs + 1) / 2;
  }

  public WorkerConfig after(long incarnation) {
    return new WorkerConfig(
        id, host, lanes, keptBytes, machine, hotRecordsPerMs, wholeFrameBytes, incarnation);
  }
}
