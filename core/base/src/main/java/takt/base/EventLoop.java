package takt.base;

import java.util.concurrent.Executor;

/**
 * The one thread that owns a node's protocol state. Its tasks never block. A task that throws stops
 * the node. {@link #execute} and the clocks may be called from any thread; tasks from one thread
 * run in order, and never inside the call.
 */
public interface EventLoop extends Executor {
  /** Monotonic. */
  long nanos();

  /** This machine's Unix time, which may be wrong and may jump. */
  long wallMicros();

  Timer scheduleNanos(long delayNanos, Runnable task);

  default long millis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  default Timer schedule(long delayMs, Runnable task) {
    return scheduleNanos(delayMs * 1_000_000, task);
  }

  /** A task that has been scheduled. */
  interface Timer {
    Timer NONE = () -> {};

    /** Called on the loop, this keeps the task from running. */
    void cancel();
  }
}
