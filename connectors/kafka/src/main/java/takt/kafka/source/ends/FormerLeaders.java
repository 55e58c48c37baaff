package takt.kafka.source.ends;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import takt.kafka.source.TopicHistory;

/**
 * Watches the brokers that have lost the lead of a reader's partitions, until each has answered or
 * its producers have given up on it. A partition can have several. For one thread.
 */
final class FormerLeaders implements AutoCloseable {
  /** A broker that runs hangs up sooner than this. */
  private static final long PROMPT_MS = 500;

  private record Lead(ProducerPatience partition, Node broker) {}

  private record UnansweredProbe(long leftAtMs, long sinceMs) {}

  private final TopicHistory history;
  private final Map<Lead, Long> leftAtMs = new HashMap<>();
  private final Map<Lead, UnansweredProbe> doubts = new HashMap<>();
  private final Map<Node, FormerLeader> probes = new HashMap<>();

  FormerLeaders(TopicHistory history) {
    this.history = history;
  }

  /** Hears that a partition's lead had left a broker by this time. */
  void add(ProducerPatience partition, Node broker, long atMs) {
    partition.leadLeft(atMs);
    leftAtMs.merge(new Lead(partition, broker), atMs, Math::max);
  }

  /**
   * Like {@link #add}, for a broker that seems sound. It counts only if it does not answer
   * promptly, and until then the partition {@link #isInDoubt}.
   */
  void addIfSilent(ProducerPatience partition, Node broker, long atMs, long nowMs) {
    if (nowMs < atMs + ProducerPatience.STEADY_WAIT_MS) {
      doubts.put(new Lead(partition, broker), new UnansweredProbe(atMs, nowMs));
    }
  }

  boolean isInDoubt(ProducerPatience partition) {
    return doubts.keySet().stream().anyMatch(lead -> lead.partition().equals(partition));
  }

  /** Makes each partition wait on of which a former leader is still silent. */
  void watch(long nowMs) throws IOException {
    Map<Node, Boolean> silent = new HashMap<>();
    for (var each : Map.copyOf(doubts).entrySet()) {
      Lead lead = each.getKey();
      if (!isSilent(lead.broker(), silent, nowMs)) {
        doubts.remove(lead);
      } else if (nowMs - each.getValue().sinceMs() >= PROMPT_MS) {
        doubts.remove(lead);
        add(lead.partition(), lead.broker(), each.getValue().leftAtMs());
      }
    }
    Set<Lead> over = new HashSet<>();
    for (var each : leftAtMs.entrySet()) {
      Lead lead = each.getKey();
      if (lead.partition().mindsFormerLeader(nowMs)
          && nowMs < each.getValue() + ProducerPatience.STEADY_WAIT_MS
          && isSilent(lead.broker(), silent, nowMs)) {
        lead.partition().formerLeaderIsSilent(nowMs);
      } else {
        over.add(lead);
      }
    }
    leftAtMs.keySet().removeAll(over);
    for (Node broker : Set.copyOf(probes.keySet())) {
      if (!silent.getOrDefault(broker, false)) {
        requireNonNull(probes.remove(broker)).close();
      }
    }
  }

  /** A broker whose address is not known cannot be seen to answer. */
  private boolean isSilent(Node broker, Map<Node, Boolean> found, long nowMs) throws IOException {
    Node known = history.withAddress(broker, nowMs);
    return known == null
        || found.computeIfAbsent(
            known, unused -> probes.computeIfAbsent(known, FormerLeader::new).isSilent());
  }

  @Override
  public void close() {
    probes.values().forEach(FormerLeader::close);
  }
}
