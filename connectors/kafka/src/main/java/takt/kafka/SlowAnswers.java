package takt.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;

/**
 * How long one wire lets each broker take over a fetch. An answer that misses its timeout is lost
 * whole, so a broker that always needs longer would never be read. No I/O. For one thread.
 *
 * <p>Silence alone does not tell a slow broker from one that is cut off. A broker gets more time
 * once it has taken a new connection after a timeout, and it counts as slow only once a late answer
 * has come.
 */
final class SlowAnswers {
  /** A quicker answer comes before anything gives up on its broker or its worker. */
  private static final long SLOW_MS = 2_000;

  /** Large, since each try that is too short is lost time. */
  private static final int GROWTH = 8;

  /** A slow broker's next answer is expected within this many times its last. */
  private static final int LEEWAY = 3;

  private static final long MAX_TIMEOUT_MS = 300_000;
  private static final long REMEMBERED_MS = 60_000;

  private record Late(long tookMs, long bytes, long atMs) {}

  /** For how long a request that is under way may go unanswered. */
  private record Grant(long excusedUntilMs, long expectedUntilMs) {}

  /** For all wires of the process, so that a recovery's readers need not learn it again. */
  private static final Map<Node, Late> LAST_LATE = new ConcurrentHashMap<>();

  private final long usualMs;

  /** The timeout that each broker's last fetch has missed. */
  private final Map<Node, Long> missedMs = new HashMap<>();

  private final Map<Node, Grant> grants = new HashMap<>();

  SlowAnswers(long usualMs) {
    this.usualMs = usualMs;
  }

  /** Hears of a fetch, and returns its timeout. */
  int begin(Node broker, long nowMs) {
    long expectedMs = expectedMs(broker, nowMs);
    long grantedMs =
        Math.min(MAX_TIMEOUT_MS, Math.max(expectedMs, GROWTH * missedMs.getOrDefault(broker, 0L)));
    grant(broker, nowMs, grantedMs, expectedMs);
    return (int) Math.max(usualMs, grantedMs);
  }

  /** Hears of another request. It gets no more time, but a slow broker is slow with it too. */
  void beginOther(Node broker, long nowMs) {
    long expectedMs = expectedMs(broker, nowMs);
    grant(broker, nowMs, expectedMs, expectedMs);
  }

  void endOther(Node broker) {
    grants.remove(broker);
  }

  private void grant(Node broker, long nowMs, long excusedMs, long expectedMs) {
    if (excusedMs > 0) {
      grants.put(broker, new Grant(nowMs + excusedMs, nowMs + expectedMs));
    } else {
      grants.remove(broker);
    }
  }

  private static long expectedMs(Node broker, long nowMs) {
    Late late = LAST_LATE.get(broker);
    return late == null || nowMs - late.atMs() > REMEMBERED_MS ? 0 : LEEWAY * late.tookMs();
  }

  /** A small answer that comes quickly does not show that a larger one would. */
  void answered(Node broker, long tookMs, long bytes, long nowMs) {
    grants.remove(broker);
    missedMs.remove(broker);
    if (tookMs >= Math.min(usualMs, SLOW_MS)) {
      LAST_LATE.put(broker, new Late(tookMs, bytes, nowMs));
    } else {
      LAST_LATE.computeIfPresent(broker, (unused, late) -> 2 * bytes >= late.bytes() ? null : late);
    }
  }

  void unanswered(Node broker, long tookMs, long timeoutMs) {
    grants.remove(broker);
    if (tookMs >= timeoutMs) {
      missedMs.put(broker, timeoutMs);
    }
  }

  /** Whether a broker's silence is within the extra time of its request. */
  boolean isExcused(Node broker, long nowMs) {
    Grant grant = grants.get(broker);
    return grant != null && nowMs < grant.excusedUntilMs();
  }

  /**
   * Whether a broker that has lately been slow is at work on a request, and no slower than then.
   */
  boolean isExpected(Node broker, long nowMs) {
    Grant grant = grants.get(broker);
    return grant != null && nowMs < grant.expectedUntilMs();
  }
}
