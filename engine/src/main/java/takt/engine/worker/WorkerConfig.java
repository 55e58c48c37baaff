package takt.engine.worker;

import takt.engine.plan.Machine;

/**
 * A worker's own settings.
 *
 * @param id stays the same through restarts, even with an empty disk
 * @param host workers with the same host fail together
 * @param lanes threads that compute, for each job
 * @param keptBytes the most that a job keeps of sent parcels, off the heap, for a quick recovery
 */
public record WorkerConfig(String id, String host, int lanes, long keptBytes, Machine machine) {
  public WorkerConfig(String id, String host, int lanes, long keptBytes) {
    this(id, host, lanes, keptBytes, Machine.UNKNOWN);
  }
}
