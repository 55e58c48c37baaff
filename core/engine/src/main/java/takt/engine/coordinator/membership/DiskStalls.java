package takt.engine.coordinator.membership;

import java.util.HashMap;
import java.util.Map;
import takt.engine.policy.FailureTuning;

/**
 * Each worker's longest recent stall. A slow disk is idle while its worker waits for a slower one,
 * so its present state says little.
 */
final class DiskStalls {
  private record Stall(long atMs, long lengthMs) {}

  private final Map<String, Stall> longest = new HashMap<>();

  void heard(String worker, long stalledMs, long nowMs) {
    if (stalledMs >= Math.max(FailureTuning.DISK_WELL_MS, recentMs(worker, nowMs))) {
      longest.put(worker, new Stall(nowMs, stalledMs));
    }
  }

  /** Whether a worker's disk has lately stalled for about this long. */
  boolean hadTheLike(String worker, long stalledMs, long nowMs) {
    return FailureTuning.DISK_STALL_TIMES * recentMs(worker, nowMs) >= stalledMs;
  }

  private long recentMs(String worker, long nowMs) {
    Stall last = longest.get(worker);
    return last == null || nowMs - last.atMs > FailureTuning.DISK_DOUBT_MS ? 0 : last.lengthMs;
  }
}
