package takt.kafka.sink;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns the cluster's time into one that a topic's brokers take. They refuse a timestamp that is
 * far from their own clock, and name the range that they would take.
 *
 * <p>It also keeps a job's timestamps from falling within a partition, since some consumers take a
 * key's highest for its latest row. Workers' estimates of the time differ, and can be set back.
 * Thread-safe.
 */
final class BrokerTime {
  private static final Pattern RANGE = Pattern.compile("within \\[(-?\\d{1,19}), (-?\\d{1,19})]");

  /** How far a topic of Takt's lets a time lie behind, and Kafka by default lets one lie ahead. */
  private static final long USUAL_BOUND_MS = Duration.ofHours(1).toMillis();

  /**
   * A timestamp that is further ahead comes from a wrong clock, and later rows do not keep to it.
   */
  private static final long MOST_LEAD_MS = Duration.ofMinutes(1).toMillis();

  private final Map<Integer, Long> lastByPartition = new ConcurrentHashMap<>();
  private volatile long aheadMs;

  /** The timestamp of a partition's next write. */
  long next(int partition, long clusterMs) {
    return lastByPartition.merge(partition, of(clusterMs), BrokerTime::notBelow);
  }

  /** Hears of a write of the job's that a partition has, which may be another publisher's. */
  void found(int partition, long timestampMs) {
    lastByPartition.merge(partition, timestampMs, BrokerTime::notBelow);
  }

  private static long notBelow(long lastMs, long nextMs) {
    return lastMs - nextMs > MOST_LEAD_MS ? nextMs : Math.max(lastMs, nextMs);
  }

  private long of(long clusterMs) {
    return clusterMs + aheadMs;
  }

  /**
   * Learns from the message about a refused timestamp.
   *
   * @param nowMs the cluster's time when it came, so that a write which was merely late changes
   *     little
   */
  void refused(String message, long nowMs) {
    Matcher range = RANGE.matcher(message);
    if (!range.find()) {
      return;
    }
    lastByPartition.clear();
    long lowest = Long.parseLong(range.group(1));
    long highest = Long.parseLong(range.group(2));
    // A side without a bound lies before 1970, or has overflowed.
    boolean bothBound = lowest > 0 && highest > lowest;
    long marginMs = bothBound ? Math.min(USUAL_BOUND_MS, (highest - lowest) / 2) : USUAL_BOUND_MS;
    if (of(nowMs) < lowest) {
      aheadMs = lowest + marginMs - nowMs;
    } else if (highest > 0 && of(nowMs) > highest) {
      aheadMs = highest - marginMs - nowMs;
    }
  }
}
