package takt.kafka;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;

/** The settings with which a topic could lose what it has acknowledged, or change a replay. */
public final class TopicRisks {
  private static final Duration LEAST_RETENTION = Duration.ofDays(1);
  private static final Duration LEAST_EXPIRY = Duration.ofHours(2);

  private final String topic;
  private final Map<String, String> settings;
  private final Map<String, String> risks = new LinkedHashMap<>();

  /** Finds the ways in which a crash could take records from the topic. */
  public TopicRisks(Topics topics, TopicDescription description) throws IOException {
    this(
        description.name(),
        topics.settings(description.name()),
        description.partitions().stream().mapToInt(p -> p.replicas().size()).min().orElse(0),
        Math.min(2, topics.copiesIfOurs().orElse(2)));
  }

  /** The same for a topic that has so many replicas, and needs so many. */
  public TopicRisks(String topic, Map<String, String> itsSettings, int replicas, int wanted) {
    this.topic = topic;
    settings = new LinkedHashMap<>(itsSettings);
    settings.put("replication.factor", String.valueOf(replicas));
    check(
        "replication.factor",
        replicas < wanted,
        "the records go with one broker's disk; use 3 replicas");
    check(
        "min.insync.replicas",
        number("min.insync.replicas") < wanted,
        "a record may be acknowledged with one copy; set it to 2");
    check(
        "flush.messages",
        number("flush.messages") != 1,
        "a record is acknowledged before it is on disk; set it to 1");
    check(
        "unclean.leader.election.enable",
        Boolean.parseBoolean(settings.get("unclean.leader.election.enable")),
        "a replica that lacks records may become the leader; set it to false");
  }

  /**
   * Adds the ways in which records could go before a job has read them for the last time.
   *
   * @param rereadMs see {@link takt.api.connector.SourceContext#rereadMs}
   */
  public TopicRisks asInput(long rereadMs) {
    check("cleanup.policy", isCompacted(), "compaction changes a replay; set it to delete");
    check(
        "retention.bytes",
        number("retention.bytes") >= 0,
        "a burst can push out unread records; set it to -1");
    long retentionMs = number("retention.ms");
    check(
        "retention.ms",
        retentionMs >= 0 && retentionMs < Math.max(rereadMs, LEAST_RETENTION.toMillis()),
        rereadMs > LEAST_RETENTION.toMillis()
            ? "a recovery may need records for three times the longer of --batch and --checkpoint; shorten that, or set it to at least "
                + rereadMs
            : "records may expire unread; keep them for a day or more");
    return this;
  }

  /** Adds the risk that idempotency keys expire before this time. */
  public TopicRisks asKeys(Duration kept) {
    long retentionMs = number("retention.ms");
    check(
        "retention.ms",
        retentionMs >= 0 && retentionMs < kept.toMillis(),
        "a request that is sent again could be stored twice; set it to -1");
    return this;
  }

  /**
   * Adds the risk that a broker forgets a producer while it still takes a stalled worker's write.
   * It refuses one by its timestamp, or has closed the idle connection.
   *
   * @param broker its settings, as far as it shows them
   */
  public void addForOutput(Map<String, String> broker) {
    String name = "producer.id.expiration.ms";
    // Brokers before 3.4 have one setting for both.
    String expiry = broker.getOrDefault(name, broker.get("transactional.id.expiration.ms"));
    String danger = "a broker that has forgotten the job takes a stalled worker's rows again; ";
    if (expiry == null) {
      settings.put(name, "unknown");
      risks.put(
          name,
          danger
              + (broker.isEmpty()
                  ? "allow DescribeConfigs on the cluster, so that Takt can check it"
                  : "these brokers do not say when they forget, and Redpanda does at any time beyond its max_concurrent_producer_ids"));
      return;
    }
    long idleMs = Long.parseLong(broker.getOrDefault("connections.max.idle.ms", "-1"));
    long staleMs = Math.min(oldestWriteMs(), idleMs > 0 ? idleMs : Long.MAX_VALUE);
    if (Long.parseLong(expiry) / 2 < Math.max(LEAST_EXPIRY.toMillis() / 2, staleMs)) {
      settings.put(name, expiry);
      risks.put(
          name,
          danger
              + "set it on the brokers to at least 2 hours, and twice their connections.max.idle.ms");
    }
  }

  private long oldestWriteMs() {
    // Brokers before 3.6 know the bound by the second name.
    String bound =
        settings.getOrDefault(
            "message.timestamp.before.max.ms", settings.get("message.timestamp.difference.max.ms"));
    return bound != null && "CreateTime".equals(settings.get("message.timestamp.type"))
        ? Long.parseLong(bound)
        : Long.MAX_VALUE;
  }

  public boolean isCompacted() {
    return settings.getOrDefault("cleanup.policy", "").contains("compact");
  }

  /** The names of the unsafe settings. */
  public Set<String> names() {
    return Set.copyOf(risks.keySet());
  }

  /** Each risk that is not accepted, with its setting's value and the remedy. */
  public List<String> beyond(Collection<String> accepted) {
    return risks.keySet().stream()
        .filter(name -> !accepted.contains(name))
        .map(name -> name + "=" + settings.get(name) + ": " + risks.get(name))
        .toList();
  }

  /** For a source that runs: a sentence that names each risk which is not accepted, if any. */
  public Optional<String> whyNoLongerSafe(Collection<String> accepted) {
    return Optional.of(beyond(accepted))
        .filter(open -> !open.isEmpty())
        .map(
            open ->
                "topic '%s' is no longer safe (%s). To take the risk instead, give 'takt reconnect' the source's address with accept=%s"
                    .formatted(topic, String.join(". ", open), String.join(",", risks.keySet())));
  }

  /** Throws a message for the user that names every risk which they have not accepted. */
  public void refuseUnless(Set<String> accepted) {
    List<String> open = beyond(accepted);
    if (!open.isEmpty()) {
      throw new IllegalArgumentException(
          "topic '%s' is not safe:%s\nTo take the risk instead, add accept=%s to its address."
              .formatted(
                  topic,
                  open.stream().map(risk -> "\n  " + risk).collect(joining()),
                  String.join(",", risks.keySet())));
    }
  }

  private long number(String name) {
    return Long.parseLong(settings.getOrDefault(name, "-1"));
  }

  private void check(String name, boolean risky, String why) {
    if (risky) {
      risks.put(name, why);
    }
  }
}
