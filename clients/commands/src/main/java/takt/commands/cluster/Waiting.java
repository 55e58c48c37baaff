package takt.commands.cluster;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import takt.platform.SetupException;

/** Polls for what other processes do. */
public final class Waiting {
  private static final long LONGEST_GAP_MS = 200;

  private Waiting() {}

  /** Whether the condition came true within the limit. */
  public static boolean until(long limitMs, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (waitedMs > limitMs) {
        return false;
      }
      try {
        Thread.sleep(Math.min(LONGEST_GAP_MS, 2 + waitedMs / 20));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SetupException("interrupted while waiting for the cluster's nodes", e);
      }
    }
    return true;
  }
}
