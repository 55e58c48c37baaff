package takt.cli.cluster;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import takt.platform.SetupException;

/** Polls for what other processes do. */
final class Waiting {
  private static final long GAP_MS = 25;

  private Waiting() {}

  /** Whether the condition came true within the limit. */
  static boolean until(long limitMs, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (waitedMs > limitMs) {
        return false;
      }
      try {
        Thread.sleep(Math.min(10 * GAP_MS, GAP_MS + waitedMs / 50));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SetupException("interrupted while waiting for the cluster's nodes", e);
      }
    }
    return true;
  }
}
