package takt.base;

import java.util.function.LongSupplier;

/**
 * Tells, from another thread, whether a loop that does not answer is at work. A loop that is
 * blocked uses no CPU time, and a frozen process stops its witness too.
 */
public final class LoopWitness {
  /** The time between looks. Two fit into the shortest inquiry that finds a worker dead. */
  public static final long LOOK_MS = 150;

  private final EventLoop loop;
  private final LongSupplier loopCpuNanos;
  private volatile boolean isAwaited;
  private long lastCpuNanos;

  public LoopWitness(EventLoop loop, LongSupplier loopCpuNanos) {
    this.loop = loop;
    this.loopCpuNanos = loopCpuNanos;
  }

  /** Whether the loop has computed since the last look, and still not come to that look's task. */
  public boolean findsLoopBusy() {
    long beforeNanos = lastCpuNanos;
    lastCpuNanos = loopCpuNanos.getAsLong();
    if (isAwaited) {
      return lastCpuNanos > beforeNanos;
    }
    isAwaited = true;
    loop.execute(() -> isAwaited = false);
    return false;
  }
}
