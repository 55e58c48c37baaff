package takt.simworld;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A task that can stop in the middle while the simulation goes on. It has a thread to keep its
 * stack, but that and the simulation's thread take turns, so a seed still decides everything.
 */
final class PausableTask {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          work -> {
            Thread thread = new Thread(work, "pausable-task");
            thread.setDaemon(true);
            return thread;
          });

  private final Semaphore ownTurn = new Semaphore(0);
  private final Semaphore simulationsTurn = new Semaphore(0);
  private @Nullable Throwable thrown;
  private boolean isDone;

  PausableTask(Simulation sim, Runnable task) {
    THREADS.execute(
        () -> {
          ownTurn.acquireUninterruptibly();
          try {
            sim.runOnThisThread(task);
          } catch (RuntimeException | Error e) {
            thrown = e;
          }
          isDone = true;
          simulationsTurn.release();
        });
  }

  /** Runs it until it pauses or ends, and throws what it throws. Returns whether it has ended. */
  boolean proceed() {
    ownTurn.release();
    simulationsTurn.acquireUninterruptibly();
    if (thrown instanceof RuntimeException exception) {
      throw exception;
    } else if (thrown instanceof Error error) {
      throw error;
    }
    return isDone;
  }

  /** Called by the task itself. */
  void pause() {
    simulationsTurn.release();
    ownTurn.acquireUninterruptibly();
  }
}
