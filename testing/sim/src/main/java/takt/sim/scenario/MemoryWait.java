package takt.sim.scenario;

import takt.engine.coordinator.ClusterView;

/**
 * Recognises an iterative job that waits for a lost worker's memory. Its records cannot go to disk,
 * and may not fit the heaps of a few kilobytes that some seeds have.
 */
final class MemoryWait {
  private static final long TINY_HEAP_BYTES = 10_000;

  private MemoryWait() {}

  static boolean mayHoldUp(Owner owner, Shape shape) {
    var job = owner.ledger().record();
    return job != null && job.mode().iterates() && shape.machine().heapBytes() < TINY_HEAP_BYTES;
  }

  /** Whether the leader tells the job's user of it. */
  static boolean isExplained(Owner waiter, ClusterView view) {
    return view.jobs().stream()
        .filter(job -> job.record().spec().name().equals(waiter.job().name()))
        .anyMatch(job -> job.waitingFor().contains("more workers, since its state takes"));
  }
}
