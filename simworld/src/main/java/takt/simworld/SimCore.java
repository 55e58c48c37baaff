package takt.simworld;

import java.util.ArrayDeque;

/**
 * The one core that a process's loop and strands share, where messages have a cost. Tasks wait for
 * it in order. Those that waited together run in one turn, whose messages on one link share a
 * packet.
 */
final class SimCore {
  private final Simulation sim;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
  private final Runnable runNext = this::runNext;
  private long freeAtNanos;
  private long busyNanos;
  private long turn;
  private int leftInTurn;

  SimCore(Simulation sim) {
    this.sim = sim;
  }

  void run(Runnable task) {
    if (ready.isEmpty() && freeAtNanos <= sim.nanos()) {
      turn++;
      task.run();
      return;
    }
    ready.add(task);
    if (ready.size() == 1) {
      sim.at(freeAtNanos, runNext);
    }
  }

  /** Keeps the core busy for longer, and returns until when. */
  long spend(long nanos) {
    busyNanos += nanos;
    freeAtNanos = Math.max(freeAtNanos, sim.nanos()) + nanos;
    return freeAtNanos;
  }

  long turn() {
    return turn;
  }

  long busyNanos() {
    return busyNanos;
  }

  private void runNext() {
    if (leftInTurn == 0) {
      turn++;
      leftInTurn = ready.size();
    }
    leftInTurn--;
    ready.element().run();
    ready.remove();
    if (!ready.isEmpty()) {
      sim.at(freeAtNanos, runNext);
    }
  }
}
