package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.Connection;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;
import takt.kafka.Wire;

/** Makes and tries an input's {@link CutTopic} at a submit, and settles the origin through it. */
final class CutTopicSetup {
  private static final String PREFIX = "takt-cuts-";

  /** Leaves room for the prefix and the id in a topic's name. */
  private static final int MAX_INPUT_NAME = 200;

  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final long RETRY_MS = 20;

  private CutTopicSetup() {}

  /** Empty if the address says that the job keeps its cuts to itself. */
  static Optional<CutTopic.Pin> pin(
      KafkaAddress address, Topics inputTopics, TopicDescription input, Origins origins)
      throws IOException {
    Optional<String> elsewhere = address.option("cuts");
    if (address.option("cuts_config").isPresent() && elsewhere.orElse("none").equals("none")) {
      throw new IllegalArgumentException("cuts_config needs cuts=HOST:PORT");
    }
    if (elsewhere.equals(Optional.of("none"))) {
      return Optional.empty();
    }
    Connection connection = elsewhere.isPresent() ? otherBrokers(address) : address.connection();
    String name = name(input);
    Map<String, String> settings = settings(inputTopics.settings(input.name()), address);
    try (Topics topics = new Topics(connection);
        Wire wire = new Wire(connection, name)) {
      int partitions = input.partitions().size();
      int logs =
          (int) address.number("cut_logs", 1, partitions, CutTopic.usualLogs(topics, partitions));
      TopicDescription cuts = topics.createIfMissing(name, logs, settings);
      new TopicRisks(topics, cuts).asInput().refuseUnless(address.accepted());
      refuseIfUnfit(name, topics.settings(name));
      offer(wire, connection, origins.choose(firstEntries(topics, wire)));
      // Another submit may have offered an origin meanwhile, and both must take the first.
      Origin origin = origins.choose(firstEntries(topics, wire));
      return Optional.of(new CutTopic.Pin(connection, name, settings, origin));
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class) && !e.is(PolicyViolationException.class)) {
        throw e;
      }
      throw new IllegalArgumentException(
          ("%s\nTakt keeps the cuts of topic '%s' in '%s', so that every run makes the same"
                  + " batches. Allow it Create, DescribeConfigs, Read and Write on topics"
                  + " that start with %s, or name other brokers for the cuts with cuts=HOST:PORT."
                  + " With cuts=none instead, a backfill may put late records in other batches.")
              .formatted(e.getMessage(), input.name(), name, PREFIX),
          e);
    }
  }

  /**
   * The cuts of a job whose source is stored in version 1, which names none. Only on brokers that
   * Takt runs is it certain that the job may make and write the topic.
   */
  static CutTopic.@Nullable Pin ofVersion1(PinnedTopic pinned) {
    if (!pinned.ours()) {
      return null;
    }
    return new CutTopic.Pin(
        pinned.connection(),
        name(pinned.topic(), pinned.topicId()),
        keptFor(-1),
        new Origin(pinned.originMs(), Origin.UNKNOWN));
  }

  static String name(TopicDescription input) {
    return name(input.name(), input.topicId().toString());
  }

  private static String name(String input, String id) {
    return PREFIX + input.substring(0, Math.min(input.length(), MAX_INPUT_NAME)) + "-" + id;
  }

  private static Connection otherBrokers(KafkaAddress address) {
    KafkaAddress other;
    try {
      other = KafkaAddress.parse("kafka://" + address.options().get("cuts") + "/cuts", List.of());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cuts must be none, or brokers as HOST:PORT,...", e);
    }
    Map<String, String> options = new HashMap<>();
    address.option("cuts_config").ifPresent(file -> options.put("config", file));
    return new KafkaAddress(other.bootstrap(), other.topic(), options).connection();
  }

  private static Map<String, String> settings(Map<String, String> ofInput, KafkaAddress address) {
    long retentionMs = Long.parseLong(ofInput.getOrDefault("retention.ms", "-1"));
    boolean endless = retentionMs < 0 || retentionMs > Long.MAX_VALUE / 2;
    Map<String, String> settings = keptFor(endless ? -1 : retentionMs + CutTopic.MARGIN.toMillis());
    if (address.accepted().contains("flush.messages") && ofInput.containsKey("flush.messages")) {
      // Cuts need not outlast a loss of power that their records would not.
      settings.put("flush.messages", ofInput.get("flush.messages"));
    }
    return settings;
  }

  private static Map<String, String> keptFor(long retentionMs) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("cleanup.policy", "delete");
    settings.put("message.timestamp.type", "CreateTime");
    settings.put("retention.bytes", "-1");
    settings.put("retention.ms", String.valueOf(retentionMs));
    return settings;
  }

  /** No risk that the user accepts for the input makes these acceptable. */
  private static void refuseIfUnfit(String name, Map<String, String> settings) {
    if (settings.getOrDefault("cleanup.policy", "").contains("compact")
        || "LogAppendTime".equals(settings.get("message.timestamp.type"))) {
      throw new IllegalArgumentException(
          "topic '%s' needs cleanup.policy=delete and message.timestamp.type=CreateTime"
              .formatted(name));
    }
  }

  /** Those of partition 0, up to the first that is no offer. */
  private static List<CutEntry> firstEntries(Topics topics, Wire wire) throws IOException {
    long start = topics.offsets(wire.topic(), 1, OffsetSpec.earliest()).get(0).offset();
    Cursor cursor = CutTopic.cursor(0, start);
    Fetches fetches = new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis);
    List<CutEntry> entries = new ArrayList<>();
    for (long at = -1; at < cursor.offset() && entries.stream().allMatch(CutEntry::isOffer); ) {
      at = cursor.offset();
      entries.addAll(CutEntry.readAll(fetches.awaitMoreOrEnd(cursor)));
    }
    return entries;
  }

  private static void offer(Wire wire, Connection connection, Origin origin) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      ProduceResponse answer =
          wire.ask(
              0,
              () ->
                  CutEntry.append(
                      wire, Map.of(0, CutEntry.offering(origin)), System.currentTimeMillis()),
              ProduceResponse.class,
              PATIENCE);
      Errors error =
          answer == null
              ? Errors.NETWORK_EXCEPTION
              : answer.errorCounts().keySet().iterator().next();
      if (error == Errors.NONE) {
        return;
      }
      if (!(error.exception() instanceof RetriableException)
          || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw connection.failure("write to topic '" + wire.topic() + "'", error.exception());
      }
      wire.refresh();
      wire.poll(RETRY_MS);
    }
  }
}
