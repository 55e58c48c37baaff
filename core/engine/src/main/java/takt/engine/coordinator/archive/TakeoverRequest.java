package takt.engine.coordinator.archive;

import java.io.IOException;
import takt.engine.job.ArchiveStore;
import takt.engine.policy.ArchiveTuning;

/**
 * An object by which a restored job asks a running original job to leave the description as it is
 * for a while. A restored job whose writes take longer than the original job's pauses would else
 * never win it. It is only a request: the {@link ArchiveOwnership} still passes by a conditional
 * write. Calls block, and come one at a time.
 */
final class TakeoverRequest {
  private static final String NAME = "knock";
  private static final long NEVER = Long.MAX_VALUE;

  private volatile long heardAtMs = NEVER;

  static void make(ArchiveStore store) throws IOException {
    store.write(NAME, new byte[1]);
  }

  static void withdraw(ArchiveStore store) throws IOException {
    store.delete(NAME);
  }

  /**
   * Whether the owner should put a write off. It removes the knock of a restored job that has not
   * come.
   */
  boolean isHeard(ArchiveStore store, long nowMs) throws IOException {
    heardAtMs = store.sizeOf(NAME).isEmpty() ? NEVER : Math.min(heardAtMs, nowMs);
    if (heardAtMs < nowMs - ArchiveTuning.KNOCK_MS) {
      withdraw(store);
      heardAtMs = NEVER;
    }
    return heardAtMs != NEVER;
  }
}
