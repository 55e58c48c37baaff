package takt.simworld;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Strand;

/**
 * Runs each task in one piece, unless it awaits others, a random while after its turn has come. The
 * time that a task spends computing or waiting for the disk delays what it hands back, and the next
 * task. On a machine with a CPU, its {@link SimThread} decides those times.
 */
final class SimStrand implements Strand {
  /** How soon a paused task is unwound once its process has died. */
  private static final long UNWIND_MS = 500;

  private final Simulation sim;
  private final SimProcess process;
  private final RandomGenerator random;
  private final String name;
  private final Runnable closing;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** Each runs the next task, or goes on with a paused one. */
  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();

  private final @Nullable SimThread thread;
  private long nanos;
  private boolean busy;
  private boolean closed;
  private boolean allowsWaits;

  /** The task that has begun and not ended, if it may wait. */
  private @Nullable PausableTask pausable;

  /** The turns that later tasks have missed meanwhile. */
  private int missedTurns;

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
    tasks.add(task);
    addTurn(this::beginTask);
  }

  @Override
  public void allowWaits(boolean allowed) {
    allowsWaits = allowed;
  }

  @Override
  public void await(Consumer<Runnable> start) {
    PausableTask task = requireNonNull(pausable, "waits have not been allowed");
    if (process.isAlive()) {
      start.accept(() -> addTurn(this::proceed));
      unwindOnceDead(task);
      task.pause();
    }
    if (!process.isAlive()) {
      throw new SimProcess.Stopped();
    }
  }

  private void unwindOnceDead(PausableTask task) {
    sim.after(
        UNWIND_MS,
        () -> {
          if (task.equals(pausable) && process.isAlive()) {
            unwindOnceDead(task);
          } else if (task.equals(pausable)) {
            process.perform(this::proceed);
          }
        });
  }

  private void beginTask() {
    if (pausable != null) {
      missedTurns++;
    } else if (allowsWaits) {
      pausable = new PausableTask(sim, tasks.remove());
      proceed();
    } else {
      tasks.remove().run();
    }
  }

  private void proceed() {
    boolean hasEnded = true;
    try {
      hasEnded = requireNonNull(pausable).proceed();
    } finally {
      pausable = hasEnded ? null : pausable;
    }
    for (; hasEnded && missedTurns > 0; missedTurns--) {
      addTurn(this::beginTask);
    }
  }

  private void addTurn(Runnable turn) {
    if (thread != null) {
      executeOn(thread, turn);
      return;
    }
    turns.add(turn);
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
    turns.remove().run();
    if (turns.isEmpty()) {
      busy = false;
    } else {
      scheduleNext();
    }
  }
}
