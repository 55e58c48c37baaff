package takt.simworld;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * A loop or a strand on a {@link SimCpu}. A task's code runs in one piece, and leaves a list of
 * steps: work, waits, and what it sends or hands over between them. The thread then plays those in
 * slices, so others see each effect only once the work before it has had a core.
 */
final class SimThread {
  /** A thread's pace is a moving average over about this much of its work. */
  private static final double PACE_MEMORY_NANOS = 20e6;

  private sealed interface Step {}

  private static final class Compute implements Step {
    final Work kind;
    long leftNanos;

    Compute(Work kind) {
      this.kind = kind;
    }
  }

  private record Wait(long nanos) implements Step {}

  private record Effect(LongConsumer atNanos) implements Step {}

  private final Simulation sim;
  private final SimProcess process;
  private final SimCpu cpu;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private boolean awake;
  private long turn;
  private int leftInTurn;
  private long clockNanos;
  private long playedUntilNanos;

  /** How many times as long its work has lately taken as on a core of its own. */
  private double pace = 1;

  /** Its time on a core, as the scheduler counts it. */
  long hadNanos;

  long ranNanos;

  SimThread(Simulation sim, SimProcess process, SimCpu cpu) {
    this.sim = sim;
    this.process = process;
    this.cpu = cpu;
  }

  Costs costs() {
    return cpu.costs;
  }

  /** Queues a task, which waits for the next {@link #wake} if the thread sleeps. */
  void add(Runnable task) {
    tasks.add(task);
  }

  /** Not for a running task. */
  void wake() {
    if (!awake) {
      awake = true;
      cpu.wake(this);
    }
  }

  /** Tasks that waited together run in one turn, whose messages on one link share a packet. */
  long turn() {
    return turn;
  }

  /**
   * The time that the running task has reached. It has yet to wait for its core, so this is an
   * estimate from the thread's pace.
   */
  long clockNanos() {
    return clockNanos;
  }

  void compute(Work kind, long workNanos) {
    long nanos = process.machine().nanosFor((long) (workNanos * cpu.slowness), clockNanos);
    Compute step = steps.peekLast() instanceof Compute last && last.kind == kind ? last : null;
    if (step == null) {
      step = new Compute(kind);
      steps.add(step);
    }
    step.leftNanos += nanos;
    clockNanos += (long) (nanos * pace);
  }

  void waitUntil(long trueNanos) {
    if (trueNanos > clockNanos) {
      steps.add(new Wait(trueNanos - clockNanos));
      clockNanos = trueNanos;
    }
  }

  /** Gives an effect the true time at which the running task's steps so far are done. */
  void then(LongConsumer atNanos) {
    steps.add(new Effect(atNanos));
  }

  /** Uses a core from now on, for a slice at most, and returns for how long. */
  long play(long sliceNanos) {
    long waitedNanos = steps.peek() instanceof Compute ? sim.nanos() - playedUntilNanos : 0;
    long tookNanos = 0;
    while (tookNanos == 0 && wantsCore()) {
      if (steps.isEmpty()) {
        runNextTask();
      }
      tookNanos = playSteps(sliceNanos);
    }
    playedUntilNanos = sim.nanos() + tookNanos;
    ranNanos += tookNanos;
    pace = (pace * PACE_MEMORY_NANOS + tookNanos + waitedNanos) / (PACE_MEMORY_NANOS + tookNanos);
    return tookNanos;
  }

  boolean wantsCore() {
    return process.runs() && (steps.isEmpty() ? !tasks.isEmpty() : !(steps.peek() instanceof Wait));
  }

  /** It has given up its core, and wants none now. */
  void rest() {
    if (!process.runs()) {
      process.whenThawed(this::resume);
    } else if (steps.poll() instanceof Wait wait) {
      sim.at(sim.nanos() + wait.nanos(), this::resume);
    } else {
      awake = false;
    }
  }

  private void resume() {
    playedUntilNanos = sim.nanos();
    cpu.wake(this);
  }

  private void runNextTask() {
    if (leftInTurn == 0) {
      turn++;
      leftInTurn = tasks.size();
    }
    leftInTurn--;
    clockNanos = sim.nanos();
    sim.currentThread = this;
    try {
      process.perform(tasks.remove());
    } finally {
      sim.currentThread = null;
    }
  }

  private long playSteps(long sliceNanos) {
    long tookNanos = 0;
    while (process.isAlive() && !steps.isEmpty() && !(steps.peek() instanceof Wait)) {
      if (steps.peek() instanceof Compute work) {
        long nanos = Math.min(work.leftNanos, sliceNanos - tookNanos);
        process.noteBusy(work.kind, nanos);
        tookNanos += nanos;
        work.leftNanos -= nanos;
        if (work.leftNanos > 0) {
          break;
        }
      }
      if (steps.remove() instanceof Effect effect) {
        effect.atNanos().accept(sim.nanos() + tookNanos);
      }
    }
    return tookNanos;
  }
}
