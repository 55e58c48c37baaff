package takt.kafka.source.cuts;

import java.io.IOException;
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
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.retention.Groups;
import takt.kafka.source.schemas.SchemaLog;

/** Makes and tries an input's {@link CutTopic} at a submit, and settles the origin through it. */
public final class CutTopicSetup {
  static final String PREFIX = "takt-cuts-";

  /** Leaves room for the prefix, the id and a suffix in a topic's name. */
  private static final int MAX_INPUT_NAME = 200;

  private CutTopicSetup() {}

  /** Empty if the address says that the job keeps its cuts to itself. */
  public static Optional<CutTopic.Pin> pin(
      KafkaAddress address,
      Topics inputTopics,
      TopicDescription input,
      OriginChoice origins,
      long rereadMs)
      throws IOException {
    KafkaConnection connection = brokers(address);
    if (connection == null) {
      return Optional.empty();
    }
    String name = name(input);
    Map<String, String> settings = settings(inputTopics.settings(input.name()), address);
    try (Topics topics = new Topics(connection);
        BrokerRequests wire = new BrokerRequests(connection, name)) {
      int partitions = input.partitions().size();
      int logs =
          (int) address.number("cut_logs", 1, partitions, CutTopic.usualLogs(topics, partitions));
      TopicDescription cuts = topics.createIfMissing(name, logs, settings);
      LostCuts.refuseIfUnknown(inputTopics, input.topicId().toString(), topics, name);
      new TopicRisks(topics, cuts).asInput(rereadMs).refuseUnless(address.accepted());
      refuseIfUnfit(name, topics.settings(name));
      TopicOrigin offered = origins.choose(firstEntries(topics, wire));
      if (!CutLogStarts.haveBegun(topics, cuts)) {
        var lost = LostCuts.beforeNewTopic(inputTopics, input.name(), partitions, topics, name);
        CutLogStarts.begin(topics, cuts, offered, lost);
      }
      // Only now, or a submit beside this one would take the new topic for a replacement.
      CutMark.make(topics, name);
      CutNotes.ofSubmit(topics, cuts);
      PlainWrites.appendTo(
          cuts.topicId(),
          wire,
          connection,
          0,
          CutEntry.offering(offered, Map.of()).toRecord(System.currentTimeMillis()));
      // Another submit may have offered an origin meanwhile, and both must take the first.
      TopicOrigin origin = origins.choose(firstEntries(topics, wire));
      return Optional.of(
          pinOf(address, topics, name, settings, origin).withId(cuts.topicId().toString()));
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class) && !e.is(PolicyViolationException.class)) {
        throw e;
      }
      throw new IllegalArgumentException(
          ("%s\nTakt keeps the cuts of topic '%s' in '%s', so that every run makes the same"
                  + " batches. Allow it Create, DescribeConfigs, Read and Write on topics"
                  + " that start with %s, or name other brokers for the cuts with cuts=HOST:PORT."
                  + " With cuts=none instead, the job goes by timestamps alone, and another may make other batches.")
              .formatted(e.getMessage(), input.name(), name, Groups.PREFIX),
          e);
    }
  }

  /**
   * What a range finds of its input's cuts.
   *
   * @param stored null if there is no topic of cuts
   */
  public record Found(CutTopic.Pin pin, TopicRange.@Nullable Cuts stored) {}

  /** Makes and writes nothing. Null if the address says that no stored cuts are to be used. */
  public static @Nullable Found find(
      KafkaAddress address, TopicDescription input, OriginChoice origins) throws IOException {
    KafkaConnection connection = brokers(address);
    if (connection == null) {
      return null;
    }
    String name = name(input);
    try (Topics topics = new Topics(connection);
        BrokerRequests wire = new BrokerRequests(connection, name)) {
      TopicDescription cuts = topics.describeAtOnce(name).orElse(null);
      TopicRange.Cuts stored = null;
      TopicOrigin origin = origins.ofRecords();
      if (cuts != null) {
        var ends = topics.offsets(name, cuts.partitions().size(), OffsetSpec.latest());
        String schemas = SchemaLog.name(name);
        stored =
            new TopicRange.Cuts(
                cuts.topicId().toString(),
                ends.stream().map(Topics.Offset::offset).toList(),
                address.format().isFramed() && topics.describeAtOnce(schemas).isPresent()
                    ? topics.offsets(schemas, 1, OffsetSpec.latest()).get(0).offset()
                    : 0);
        origin = origins.choose(firstEntries(topics, wire));
      }
      return new Found(pinOf(address, topics, name, Map.of(), origin), stored);
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class)) {
        throw e;
      }
      throw new IllegalArgumentException(
          ("%s\nA range follows the cuts that other jobs keep in '%s'. Allow it Read on topics that"
                  + " start with %s, or add cuts=none to cut it by its timestamps alone.")
              .formatted(e.getMessage(), name, Groups.PREFIX),
          e);
    }
  }

  private static CutTopic.Pin pinOf(
      KafkaAddress address,
      Topics topics,
      String name,
      Map<String, String> settings,
      TopicOrigin origin)
      throws IOException {
    KafkaConnection connection = topics.connection();
    return new CutTopic.Pin(
        topics.copiesIfOurs().isPresent() ? PinnedTopic.asTakt(connection) : connection,
        name,
        settings,
        origin,
        topics.clusterId().hashCode(),
        address.accepted().contains(LostCuts.RISK),
        false,
        null);
  }

  /**
   * Null for {@code cuts=none}. That gains a job that writes no cuts to any brokers, and some
   * latency: 10 to 12 ms on brokers that fsync, and 1 to 3 ms on others. Off because a backfill or
   * a second job may then make other batches. Turn it on if no brokers can take the cuts and no job
   * need agree with this one. See journal/decisions/kafka-cuts.md.
   */
  static @Nullable KafkaConnection brokers(KafkaAddress address) {
    Optional<String> elsewhere = address.option("cuts");
    if (address.option("cuts_config").isPresent() && elsewhere.orElse("none").equals("none")) {
      throw new IllegalArgumentException("cuts_config needs cuts=HOST:PORT");
    }
    if (elsewhere.equals(Optional.of("none"))) {
      return null;
    }
    return elsewhere.isPresent() ? otherBrokers(address) : address.connection();
  }

  public static String name(TopicDescription input) {
    return name(input.name(), input.topicId().toString());
  }

  public static String name(String input, String id) {
    return PREFIX + input.substring(0, Math.min(input.length(), MAX_INPUT_NAME)) + "-" + id;
  }

  public static KafkaConnection otherBrokers(KafkaAddress address) {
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
    // A record expires only together with the last record of its segment.
    long segmentMs =
        Math.min(Long.MAX_VALUE / 4, Long.parseLong(ofInput.getOrDefault("segment.ms", "0")));
    Map<String, String> settings =
        keptFor(endless ? -1 : retentionMs + segmentMs + CutTopic.MARGIN.toMillis());
    if (address.accepted().contains("flush.messages") && ofInput.containsKey("flush.messages")) {
      // Cuts need not outlast a loss of power that their records would not.
      settings.put("flush.messages", ofInput.get("flush.messages"));
    }
    return settings;
  }

  public static Map<String, String> keptFor(long retentionMs) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("cleanup.policy", "delete");
    settings.put("message.timestamp.type", "CreateTime");
    settings.put("retention.bytes", "-1");
    settings.put("retention.ms", String.valueOf(retentionMs));
    return settings;
  }

  /**
   * Refuses settings that would break the topic of cuts, whatever risks the user has accepted for
   * the input.
   */
  private static void refuseIfUnfit(String name, Map<String, String> settings) {
    if (settings.getOrDefault("cleanup.policy", "").contains("compact")
        || "LogAppendTime".equals(settings.get("message.timestamp.type"))) {
      throw new IllegalArgumentException(
          "topic '%s' needs cleanup.policy=delete and message.timestamp.type=CreateTime"
              .formatted(name));
    }
  }

  /** The first entries of log 0, at least up to the first that is not an offer. */
  private static List<CutEntry> firstEntries(Topics topics, BrokerRequests wire)
      throws IOException {
    long start = topics.offsets(wire.topic(), 1, OffsetSpec.earliest()).get(0).offset();
    Cursor cursor = CutTopic.cursor(0, start);
    Fetches fetches = new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis);
    List<CutEntry> entries = new ArrayList<>();
    List<TopicRecord> messages;
    do {
      messages = fetches.awaitRecords(cursor);
      entries.addAll(CutEntry.readAll(messages));
    } while (!messages.isEmpty() && entries.stream().allMatch(CutEntry::isOffer));
    return entries;
  }
}
