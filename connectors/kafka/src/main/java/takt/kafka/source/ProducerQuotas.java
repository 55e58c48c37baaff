package takt.kafka.source;

import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * By topic, the bytes a second that each producer but Takt's own may send to one of Takt's brokers.
 * Those take the quota of the user {@code takt-topic-NAME} for that topic's. Thread-safe.
 */
public final class ProducerQuotas {
  /**
   * In place of a topic: one quota for all topics, which 0.4.0 may have left. It is only ever
   * lifted.
   */
  public static final String EVERY_TOPIC = "";

  /** The quota of Takt's own producers. It tells Takt's quotas from an operator's. */
  private static final double EXEMPT = 1e15;

  private static final String RATE = "producer_byte_rate";
  private static final String USER_PREFIX = "takt-topic-";

  private final Topics topics;

  ProducerQuotas(Topics topics) {
    this.topics = topics;
  }

  /** Those that Takt has set, as the brokers have them. */
  public Map<String, Double> get() throws IOException {
    var all =
        topics.askAnyBroker(
            "read the producers' quotas",
            any -> any.describeClientQuotas(ClientQuotaFilter.all()).entities());
    Map<String, Double> byTopic = new HashMap<>();
    for (ClientQuotaEntity each : all.keySet()) {
      String topic = Objects.toString(each.entries().get(USER), "").replaceFirst(USER_PREFIX, "");
      Double own = all.getOrDefault(entity(topic, KafkaConnection.CLIENT_ID), Map.of()).get(RATE);
      Double rate = all.getOrDefault(entity(topic, null), Map.of()).get(RATE);
      if (rate != null && Objects.equals(own, EXEMPT)) {
        byTopic.put(topic, rate);
      }
    }
    return byTopic;
  }

  /** Sets these, and lifts all others of Takt's. */
  public void set(Map<String, Double> byTopic) throws IOException {
    Set<String> changed = new TreeSet<>(get().keySet());
    changed.addAll(byTopic.keySet());
    List<ClientQuotaAlteration> changes = new ArrayList<>();
    for (String topic : changed) {
      Double rate = byTopic.get(topic);
      changes.add(change(entity(topic, KafkaConnection.CLIENT_ID), rate == null ? null : EXEMPT));
      changes.add(change(entity(topic, null), rate));
    }
    topics.askAnyBroker("set the producers' quotas", any -> any.alterClientQuotas(changes).all());
  }

  /** A null client stands for every other one. */
  private static ClientQuotaEntity entity(String topic, @Nullable String client) {
    Map<String, @Nullable String> entries = new HashMap<>();
    entries.put(CLIENT_ID, client);
    if (!topic.equals(EVERY_TOPIC)) {
      entries.put(USER, USER_PREFIX + topic);
    }
    return new ClientQuotaEntity(entries);
  }

  /** A null rate stands for no limit. */
  private static ClientQuotaAlteration change(ClientQuotaEntity entity, @Nullable Double rate) {
    return new ClientQuotaAlteration(entity, List.of(new ClientQuotaAlteration.Op(RATE, rate)));
  }
}
