package takt.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * How long a wire lets a broker take over each kind of request but a fetch, which has {@link
 * SlowAnswers}. A broker with a slow disk is slow only with writes. No I/O. For one thread.
 */
final class SlowRequests {
  private static final long MAX_TIMEOUT_MS = 60_000;
  private static final long REMEMBERED_MS = 60_000;

  private record Kind(Node broker, ApiKeys request) {}

  private record Late(long tookMs, boolean wasAnswered, long atMs) {}

  private record Open(Kind kind, long sinceMs, long expectedMs, long limitMs) {}

  /** For all wires of the process, since many are made for one task. */
  private static final Map<Kind, Late> LAST_LATE = new ConcurrentHashMap<>();

  private final long usualMs;
  private final Map<Node, Open> open = new HashMap<>();

  SlowRequests(long usualMs) {
    this.usualMs = usualMs;
  }

  /** Hears of a request, and returns its timeout: twice what the last took, if that was late. */
  int begin(Node broker, ApiKeys request, long nowMs) {
    Kind kind = new Kind(broker, request);
    Late last = LAST_LATE.get(kind);
    long grantedMs =
        last == null || nowMs - last.atMs() > REMEMBERED_MS
            ? 0
            : Math.min(MAX_TIMEOUT_MS, 2 * last.tookMs());
    open.put(
        broker,
        new Open(
            kind,
            nowMs,
            last != null && last.wasAnswered() ? grantedMs : 0,
            Math.max(usualMs, grantedMs)));
    return (int) Math.max(usualMs, grantedMs);
  }

  void end(Node broker, boolean wasAnswered, long nowMs) {
    Open ended = open.remove(broker);
    if (ended == null) {
      return;
    }
    // An answer may have waited for the wire's next user.
    long tookMs = Math.min(ended.limitMs(), nowMs - ended.sinceMs());
    if (tookMs >= usualMs) {
      LAST_LATE.put(ended.kind(), new Late(tookMs, wasAnswered, nowMs));
    } else if (wasAnswered) {
      LAST_LATE.remove(ended.kind());
    }
  }

  /** Whether a broker is at work on a request, and has lately answered one as late. */
  boolean isExpected(Node broker, long nowMs) {
    Open its = open.get(broker);
    return its != null && its.expectedMs() > 0 && nowMs < its.sinceMs() + its.expectedMs();
  }
}
