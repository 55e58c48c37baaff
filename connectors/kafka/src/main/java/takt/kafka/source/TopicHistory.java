package takt.kafka.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;

/**
 * What one process's readers have seen of a topic, for a reader to which a partition is new.
 * Thread-safe.
 */
public final class TopicHistory {
  private static final long LOOK_EVERY_MS = 1_000;

  private record Term(int epoch, long sinceMs) {}

  private final Links links;
  private final Map<Integer, Term> terms = new HashMap<>();
  private final Map<Integer, Node> addresses = new HashMap<>();
  private @Nullable KafkaFuture<?> lookup;
  private long lookedUpMs;
  private volatile long notedMs;

  TopicHistory(Links links) {
    this.links = links;
  }

  /** Notes what a wire knows of all partitions. May be called often. */
  public void note(BrokerRequests wire, long nowMs) {
    if (Math.abs(nowMs - notedMs) < LOOK_EVERY_MS || !wire.knowsTopic()) {
      return;
    }
    notedMs = nowMs;
    for (int partition = wire.partitions() - 1; partition >= 0; partition--) {
      sinceMs(partition, wire.leaderEpoch(partition).orElse(-1), nowMs);
      wire.copies(partition).forEach(this::noteAddress);
    }
  }

  /** When a partition was first seen in this epoch or a later one. Its lead had moved by then. */
  public synchronized long sinceMs(int partition, int epoch, long nowMs) {
    return terms
        .merge(partition, new Term(epoch, nowMs), (old, now) -> old.epoch() < epoch ? now : old)
        .sinceMs();
  }

  /**
   * A broker with its address, which the metadata leaves out for one that is down. Null until that
   * is found; brokers before Kafka 4.0 never give it. Does not wait for them.
   */
  public synchronized @Nullable Node withAddress(Node broker, long nowMs) throws IOException {
    Node known = broker.isEmpty() ? addresses.get(broker.id()) : broker;
    if (known == null
        && (lookup == null || (lookup.isDone() && nowMs - lookedUpMs >= LOOK_EVERY_MS))) {
      lookedUpMs = nowMs;
      var fencedToo = new DescribeClusterOptions().includeFencedBrokers(true);
      lookup =
          links
              .topics()
              .admin()
              .describeCluster(fencedToo)
              .nodes()
              .whenComplete(
                  (all, failure) -> {
                    if (all != null) {
                      all.forEach(this::noteAddress);
                    }
                  });
    }
    return known;
  }

  private synchronized void noteAddress(Node broker) {
    if (!broker.isEmpty()) {
      addresses.put(broker.id(), broker);
    }
  }
}
