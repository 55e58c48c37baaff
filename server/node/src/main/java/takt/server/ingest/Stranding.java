package takt.server.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out when another coordinator should lead, because this one cannot reach a job's brokers,
 * and only the leader takes input. Times are of a steady clock. Thread-safe.
 */
final class Stranding {
  /** Longer than ingest takes to replace a single broker that is out of reach. */
  private static final long AFTER_MS = 25_000;

  /** A job on a busy cluster waits now and then, though its brokers are there. */
  private static final long OUTAGE_MS = 10_000;

  /** The others may be no better off, and each takeover costs all jobs a moment. */
  private static final long PAUSE_MS = 600_000;

  /** A source that takes input, and what its job does. */
  record Source(Object id, String brokers, boolean runs, boolean waits) {}

  /** By source, since when requests have come and none was served. */
  private final Map<Object, Long> unservedSinceMs = new HashMap<>();

  /** By source, since when its job has waited without a break. */
  private final Map<Object, Long> waitsSinceMs = new HashMap<>();

  private long pausedUntilMs = Long.MIN_VALUE;

  synchronized void requested(Object source, long nowMs) {
    unservedSinceMs.putIfAbsent(source, nowMs);
  }

  /** Hears that a source has taken a request, or that this coordinator is not to blame. */
  synchronized void clear(Object source) {
    unservedSinceMs.remove(source);
    waitsSinceMs.remove(source);
  }

  /**
   * A job that does not run shows nothing of its brokers, so those that run on them speak for it.
   * If there is none, only another coordinator can find out.
   */
  synchronized void jobsAre(List<Source> sources, long nowMs) {
    Map<String, Boolean> allWait = new HashMap<>();
    for (Source source : sources) {
      if (source.runs()) {
        allWait.merge(source.brokers(), source.waits(), Boolean::logicalAnd);
      }
    }
    for (Source source : sources) {
      boolean waits =
          source.runs() ? source.waits() : allWait.getOrDefault(source.brokers(), false);
      jobWaits(source.id(), waits, nowMs);
    }
  }

  /** Hears whether a source's job waits. If that lasts, no coordinator may be better off. */
  synchronized void jobWaits(Object source, boolean waits, long nowMs) {
    if (!waits) {
      waitsSinceMs.remove(source);
    } else if (nowMs - waitsSinceMs.computeIfAbsent(source, unused -> nowMs) >= OUTAGE_MS) {
      unservedSinceMs.remove(source);
    }
  }

  synchronized void clearAll() {
    unservedSinceMs.clear();
    waitsSinceMs.clear();
  }

  /** Whether to give up the lead now. */
  synchronized boolean isDue(long nowMs) {
    if (nowMs < pausedUntilMs
        || unservedSinceMs.entrySet().stream()
            .noneMatch(
                each ->
                    nowMs - each.getValue() >= AFTER_MS
                        && !waitsSinceMs.containsKey(each.getKey()))) {
      return false;
    }
    pausedUntilMs = nowMs + PAUSE_MS;
    return true;
  }
}
