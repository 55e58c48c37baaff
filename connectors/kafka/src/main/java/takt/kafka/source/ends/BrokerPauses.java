package takt.kafka.source.ends;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Gives records their grace again after a broker has paused, however briefly. One that was sent
 * meanwhile is still on its way into the log when the broker first answers again. A reader always
 * has a request with each leader, so a pause shows as a late answer. No I/O.
 */
public final class BrokerPauses {
  /** Healthy brokers are often late by less, and a shorter hold would make fetches too many. */
  private static final long LEAST_MS = 25;

  /** After longer pauses, {@link ProducerPatience} waits too. */
  private static final long MAX_DRAIN_MS = 250;

  private static final class Broker {
    final RecentDelays delays = new RecentDelays();

    /** The last pause lay between these times. */
    long fromMs;

    long toMs;
    long graceEndMs;
    long drainedAtMs;
  }

  private final long graceMs;
  private final Map<Integer, Broker> brokers = new HashMap<>();

  public BrokerPauses(long graceMs) {
    this.graceMs = graceMs;
  }

  /**
   * How late an answer must be to count, and how long a broker may hold a fetch during a grace. A
   * pause that is longer than the grace then cannot hide in the two.
   */
  public long halfGraceMs() {
    return Math.max(LEAST_MS, graceMs / 2);
  }

  /** Hears of the answer to a request that the broker was free to hold for so long. */
  public void answered(Node from, long askedAtMs, int holdMs, long nowMs) {
    Broker broker = broker(from);
    if (broker.delays.excessMs(nowMs - askedAtMs - holdMs) >= halfGraceMs()) {
      // A broker is busy after a pause, and may be late again before it has taken all in.
      broker.fromMs = askedAtMs < settledAtMs(from) ? broker.fromMs : askedAtMs;
      broker.toMs = nowMs;
      long waitMs = Math.min(2 * halfGraceMs(), nowMs - askedAtMs);
      broker.graceEndMs = Math.max(broker.graceEndMs, nowMs + waitMs);
    }
    if (holdMs == 0) {
      broker.delays.add(nowMs - askedAtMs);
    }
  }

  /**
   * A broker takes a producer's requests in turn, so more may follow a record that it held up,
   * until one comes that was stamped after the pause.
   */
  public void gave(Node from, List<TopicRecord> records, long nowMs) {
    Broker broker = broker(from);
    if (nowMs < settledAtMs(from) && !records.isEmpty()) {
      long timeMs = records.get(records.size() - 1).timeMs();
      if (timeMs >= broker.toMs) {
        broker.drainedAtMs = 0;
      } else if (timeMs >= broker.fromMs - graceMs) {
        broker.drainedAtMs = nowMs + Math.min(MAX_DRAIN_MS, broker.toMs - broker.fromMs);
      }
    }
  }

  /** From when on the end of a log on this broker has all that its last pause held up. */
  long settledAtMs(Node node) {
    Broker broker = broker(node);
    return Math.max(broker.graceEndMs, broker.drainedAtMs);
  }

  /** How long pauses may put off one end. A broker that always pauses would close no batch. */
  long maxWaitMs() {
    return 2 * halfGraceMs() + MAX_DRAIN_MS;
  }

  private Broker broker(Node node) {
    return brokers.computeIfAbsent(node.id(), unused -> new Broker());
  }
}
