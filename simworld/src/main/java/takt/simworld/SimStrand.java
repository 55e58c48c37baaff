package takt.simworld;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import takt.base.Strand;

/**
 * Runs each task in one piece, a random while after its turn has come. The time that a task spends
 * computing or waiting for the disk delays what it hands back, and the next task.
 */
final class SimStrand implements Strand {
  private final Simulation sim;
  private final SimProcess process;
  private final RandomGenerator random;
  private final String name;
  private final Runnable closing;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long nanos;
  private boolean busy;
  private boolean closed;

  SimStrand(
      Simulation sim, SimProcess process, RandomGenerator random, String name, Runnable closing) {
    this.sim = sim;
    this.process = process;
    this.random = random;
    this.name = name;
    this.closing = closing;
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      throw new IllegalStateException(this + " was given a task after it was closed");
    }
    tasks.add(task);
    if (!busy) {
      busy = true;
      scheduleNext();
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      closing.run();
    }
  }

  /** The true time that the running task has reached. */
  long nanos() {
    return nanos;
  }

  void compute(long durationNanos) {
    long stepNanos = process.machine().nanosFor(durationNanos, nanos);
    nanos += stepNanos;
    if (sim.network().packetNanos > 0) {
      process.core.spend(stepNanos);
    }
  }

  void waitUntil(long trueNanos) {
    nanos = Math.max(nanos, trueNanos);
  }

  @Override
  public String toString() {
    return "strand " + name;
  }

  private void scheduleNext() {
    waitUntil(sim.nanos());
    compute(random.nextLong(5_000, (random.nextInt(32) == 0 ? 15 : 1) * sim.taskNanos));
    process.runAt(nanos, this::runNext);
  }

  private void runNext() {
    waitUntil(sim.nanos());
    sim.currentStrand = this;
    tasks.remove().run();
    if (tasks.isEmpty()) {
      busy = false;
    } else {
      scheduleNext();
    }
  }
}
