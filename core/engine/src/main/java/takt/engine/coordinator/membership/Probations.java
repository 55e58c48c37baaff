package takt.engine.coordinator.membership;

import java.util.HashMap;
import java.util.Map;
import takt.engine.policy.FailureTuning;

/**
 * Says when a worker that was marked down has earned its return: it must have answered every ping
 * for a while. That time doubles with each repeat, since each wrong return stalls the jobs again.
 */
final class Probations {
  private static final class Probation {
    long lengthMs;
    long untilMs;
  }

  private final Map<Integer, Probation> bySeat = new HashMap<>();

  void begin(int seat, long leastMs, long nowMs) {
    bySeat.values().removeIf(old -> nowMs - old.untilMs > FailureTuning.FORGIVE_MS);
    Probation its = bySeat.computeIfAbsent(seat, unused -> new Probation());
    long repeatMs = its.lengthMs == 0 ? 0 : Math.max(FailureTuning.QUARANTINE_MS, 2 * its.lengthMs);
    its.lengthMs = Math.min(FailureTuning.FORGIVE_MS, Math.max(leastMs, repeatMs));
    its.untilMs = nowMs + its.lengthMs;
  }

  /** The worker has missed pings, so its time starts anew. */
  void restart(int seat, long nowMs) {
    Probation its = bySeat.get(seat);
    if (its != null) {
      its.untilMs = nowMs + its.lengthMs;
    }
  }

  void lift(int seat) {
    bySeat.remove(seat);
  }

  boolean holds(int seat, long nowMs) {
    Probation its = bySeat.get(seat);
    return its != null && nowMs < its.untilMs;
  }
}
