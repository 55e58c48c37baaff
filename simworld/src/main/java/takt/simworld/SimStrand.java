package takt.simworld;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Strand;

/**
 * Runs each task in one piece, a random while after its turn has come. The time that a task spends
 * computing or waiting for the disk delays what it hands back, and the next task. On a machine with
 * a CPU, its {@link SimThread} decides those times.
 */
final class SimStrand implements Strand {
  private final Simulation sim;
  private final SimProcess process;
  private final RandomGenerator random;
  private final String name;
  private final Runnable closing;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final @Nullable SimThread thread;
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
    thread = process.newThread();
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      throw new IllegalStateException(this + " was given a task after it was closed");
    }
    if (thread != null) {
      executeOn(thread, task);
      return;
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
    return thread == null ? nanos : thread.clockNanos();
  }

  void compute(long durationNanos) {
    if (thread == null) {
      nanos += process.machine().nanosFor(durationNanos, nanos);
    } else {
      thread.compute(Work.OTHER, durationNanos);
    }
  }

  void waitUntil(long trueNanos) {
    if (thread == null) {
      nanos = Math.max(nanos, trueNanos);
    } else {
      thread.waitUntil(trueNanos);
    }
  }

  @Override
  public String toString() {
    return "strand " + name;
  }

  private void executeOn(SimThread own, Runnable task) {
    own.add(
        () -> {
          sim.currentStrand = this;
          own.compute(Work.OTHER, own.costs().taskNanos());
          task.run();
        });
    process.onceReached(atNanos -> sim.at(atNanos, own::wake));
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
