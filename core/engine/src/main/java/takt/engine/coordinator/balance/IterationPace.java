package takt.engine.coordinator.balance;

import org.jspecify.annotations.Nullable;
import takt.base.Fence;

/** Times an attempt's iterations from its first measurement on, since heartbeats may be rare. */
final class IterationPace {
  private record Start(Fence attempt, long committed, long atMs) {}

  private @Nullable Start start;

  /** The mean so far, or 0 until a commit has been seen. */
  double iterationMs(Fence attempt, long committed, long nowMs) {
    if (start == null || !start.attempt.equals(attempt) || nowMs < start.atMs) {
      start = new Start(attempt, committed, nowMs);
    }
    long iterations = committed - start.committed;
    return iterations <= 0 ? 0 : (double) (nowMs - start.atMs) / iterations;
  }
}
