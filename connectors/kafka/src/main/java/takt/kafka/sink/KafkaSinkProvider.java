package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.api.connector.RestorableLogs;
import takt.api.connector.ShardProgress;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.TendedSinks;
import takt.connectors.format.Format;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.ReservedTopics;
import takt.kafka.TopicEnds;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;

/** Serves {@code kafka://HOST:PORT/TOPIC} as a sink. See docs/kafka-options.md. */
public final class KafkaSinkProvider implements RestorableLogs.Provider, TendedSinks {
  private static final List<String> OPTIONS =
      List.of("format", "registry", "config", "accept", "key", "order", "partitions", "shards");

  /** An operator accepts only what has happened, so these are unknown at a submit. */
  private static final List<String> OPTIONS_LATER =
      Stream.concat(
              OPTIONS.stream(),
              Stream.of(Accepted.LOSS, Accepted.REPEATS, Accepted.GAPS, Accepted.CLUSTER))
          .toList();

  /**
   * Lets a job go on in a sink of which its export has no account. There is no figure, since the
   * submit is otherwise refused. It is off because most losses of the exported job's rows then go
   * unnoticed. Give it if the job cannot be exported again. See
   * journal/bugs/K11-unchecked-sinks.md.
   */
  private static final String UNCHECKED = "unchecked_export";

  /**
   * Each takes up to 36 bytes of one entry in the metastore, and up to 8 more if it is inherited.
   */
  static final int MOST_PARTITIONS = 20_000;

  /** A submit may fill 300,000 bytes of a job's record, with all of its sinks and its options. */
  private static final int MOST_EARLIER_BYTES = 12_000;

  /** Settings of Kafka's producer that would change what is written. The sink does not use it. */
  private static final List<String> UNUSED_SETTINGS =
      List.of("partitioner.class", "partitioner.ignore.keys", "interceptor.classes");

  private static final List<String> COMPRESSIONS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  /** Brokers refuse an older write, which may be from a time when they still knew its producer. */
  private static final Duration OLDEST_WRITE = Duration.ofHours(1);

  /** Takt's brokers keep records until a job trims them, which no job does for output. */
  private static final Duration KEPT = Duration.ofDays(7);

  @Override
  public String scheme() {
    return KafkaAddress.SCHEME;
  }

  @Override
  public String pin(String text, SinkContext job) throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS);
    return pin(address, TopicNames.byOrder(address.topic(), job), job).write();
  }

  @Override
  public String facts(String pinned, SinkContext job) throws IOException {
    PinnedSink sink = PinnedSink.read(pinned);
    return SinkFacts.of(TopicNames.of(sink, job), sink.earlierJobs(), sink.earlierPage())
        .writtenAs(sink, job)
        .write();
  }

  @Override
  public String facts(String text, SinkContext job, LogSink.Opening reached) throws IOException {
    PinnedSink pinned = PinnedSink.read(text);
    List<EarlierJob> line = EarlierJob.line(pinned, SinkPlan.read(reached.plan()), reached.tips());
    return SinkFacts.of(TopicNames.of(pinned, job), line, pinned.watchedPage())
        .writtenAs(pinned, job)
        .write();
  }

  @Override
  public Optional<String> pinToTakeOver(
      String text, String facts, LogSink.Opening reached, SinkContext job) throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS);
    ArchivedSink archivedSink = new ArchivedSink(SinkFacts.read(facts), reached);
    return archivedSink.isAt(address, connectionOf(address))
        ? Optional.of(
            archivedSink.appliedTo(pin(address, archivedSink.facts().names(), job)).write())
        : Optional.empty();
  }

  @Override
  public String pinFrom(String text, String facts, SinkContext job) throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS);
    SinkFacts exported = facts.isEmpty() ? null : SinkFacts.read(facts);
    PinnedSink pinned =
        exported != null && exported.base().equals(address.topic())
            ? pin(address, exported.names(), job)
                .after(exported.earlierJobs(), exported.earlierPage())
            : pin(address, namesWithoutFacts(address, job), job);
    boolean isFilled = isFilled(pinned, job);
    if (isFilled && pinned.earlierJobs() == null && !address.accepted().contains(UNCHECKED)) {
      throw new IllegalArgumentException(
          ("the export does not say what the job wrote to topic '%s', so Takt cannot check that"
                  + " those rows are still there. Export the job again with this release, once it has"
                  + " run on it, or add accept=%s to the sink's address")
              .formatted(address.topic(), UNCHECKED));
    }
    if (!isFilled) {
      ExportedTopics.requireListingsInSight(pinned, job);
    }
    if (exported != null
        && pinned.schemaIds() != null
        && (isFilled
            || ExportedTopics.of(pinned, exported) == ExportedTopics.THE_SAME
            || SchemaIds.areInRows(exported, pinned))) {
      SchemaIds.requireKept(
          exported,
          pinned,
          address.accepted().contains(UNCHECKED)
              ? null
              : ". If only the code's columns differ, export the job again with this release, or"
                  + " add accept="
                  + UNCHECKED
                  + " to the sink's address");
      pinned = SchemaIds.inherited(exported, pinned, job);
    }
    try (Topics topics = new Topics(pinned.connection())) {
      pinned = withRoom(topics, pinned);
    }
    return (isFilled ? pinned.inheriting() : pinned).write();
  }

  /** Moves the earlier jobs to a page if they take too much of the job's record. */
  private static PinnedSink withRoom(Topics topics, PinnedSink pinned) throws IOException {
    long bytes = 0;
    for (EarlierJob job : pinned.watchedJobs()) {
      bytes += job.sizeBytes();
    }
    if (bytes <= MOST_EARLIER_BYTES) {
      return pinned;
    }
    var content = new EarlierPage.Content(pinned.watchedJobs(), pinned.watchedPage());
    return pinned.after(List.of(), EarlierPage.write(topics, pinned.pages(), content));
  }

  private static TopicNames namesWithoutFacts(KafkaAddress address, SinkContext job)
      throws IOException {
    TopicNames byOrder = TopicNames.byOrder(address.topic(), job);
    PinnedSink unchecked = PinnedSink.of(address, connectionOf(address), byOrder, job, null);
    try (Topics topics = new Topics(unchecked.connection())) {
      return topics.exists(unchecked.markers()) && isFilled(unchecked, job)
          ? TopicNames.byTopics(address.topic(), job, topics)
          : byOrder;
    }
  }

  private static boolean isFilled(PinnedSink pinned, SinkContext job) throws IOException {
    return !new KafkaSink(pinned, job).filled().equals(ShardProgress.START);
  }

  private static PinnedSink pin(KafkaAddress address, TopicNames names, SinkContext job)
      throws IOException {
    ReservedTopics.refuseAsSink(address.topic());
    Format format = address.format();
    checkKey(address.option("key").orElse(null), names, job);
    int partitions =
        (int) address.number("partitions", 1, 10_000, address.number("shards", 1, 256, 1));
    KafkaConnection connection = connectionOf(address);
    List<Integer> schemaIds =
        SchemaIds.register(format, connection, names.topicsOf(job.outputs()), job.outputs());
    PinnedSink pinned = PinnedSink.of(address, connection, names, job, schemaIds);
    boolean isOurs;
    try (Topics topics = new Topics(connection)) {
      isOurs = topics.copiesIfOurs().isPresent();
      requireFewPartitions(topics, pinned, partitions);
      prepareTopics(topics, pinned, pinned.allTopics(), partitions, address.accepted());
      prepareClaims(topics, pinned);
    }
    KafkaSink sink = new KafkaSink(pinned, job);
    sink.reach();
    if (isOurs) {
      long unused = sink.newProducerId();
    } else {
      new SequenceTrial(sink).run();
    }
    return pinned.submittedAt(TopicEnds.of(connection, pinned.markers(), 1).get(0));
  }

  /** Makes those that are missing, and refuses any that the sink cannot safely fill. */
  private static void prepareTopics(
      Topics topics, PinnedSink pinned, List<String> names, int partitions, Set<String> accepted)
      throws IOException {
    Map<String, String> settings = new TreeMap<>();
    settings.put("message.timestamp.before.max.ms", String.valueOf(OLDEST_WRITE.toMillis()));
    if (topics.copiesIfOurs().isPresent()) {
      settings.put("retention.ms", String.valueOf(KEPT.toMillis()));
    } else {
      // Brokers before 3.6 know the bound by this name, and the name that is refused is left out.
      settings.put("message.timestamp.difference.max.ms", String.valueOf(OLDEST_WRITE.toMillis()));
    }
    Map<String, String> ofRows = new TreeMap<>(settings);
    ofRows.put(TopicRoom.SETTING, String.valueOf(TopicRoom.BYTES));
    LeaderSettings brokers = new LeaderSettings(topics);
    for (String name : names) {
      TopicDescription topic =
          name.equals(pinned.markers())
              ? topics.createIfMissing(name, 1, settings)
              : topics.createIfMissing(name, partitions, ofRows);
      topics.requireAllowed(name, Set.of(AclOperation.READ, AclOperation.WRITE));
      checkRisks(topics, brokers, accepted, topic);
      if (!name.equals(pinned.markers())) {
        TopicRoom.raiseIfOurs(topics, name);
      }
    }
  }

  private static void prepareClaims(Topics topics, PinnedSink pinned) throws IOException {
    try {
      SinkClaims.prepare(topics, pinned.claims());
    } catch (KafkaFailure e) {
      throw new IOException(
          "a sink needs the topic '%s' (%s). %s"
              .formatted(pinned.claims(), e.getMessage(), SinkClaims.MAKE_IT),
          e);
    }
  }

  /** Counts before any topic is made, since making so many partitions takes long. */
  private static void requireFewPartitions(Topics topics, PinnedSink pinned, int ofNewTopic)
      throws IOException {
    int total = 1;
    for (String name : pinned.topics()) {
      total +=
          topics.exists(name)
              ? topics.describe(name).map(topic -> topic.partitions().size()).orElse(ofNewTopic)
              : ofNewTopic;
    }
    if (total > MOST_PARTITIONS) {
      throw new IllegalArgumentException(
          "the sink's topics would have %d partitions together, with those of its rejects and its list of batches, and a job can fill %d; give them fewer"
              .formatted(total, MOST_PARTITIONS));
    }
  }

  /** Takt's brokers slow every client but Takt's own under backpressure, so its id must stay. */
  private static KafkaConnection connectionOf(KafkaAddress address) throws IOException {
    KafkaConnection connection = address.connection();
    checkSettings(connection.settings());
    Map<String, String> settings = new TreeMap<>(connection.settings());
    if (settings.remove("client.id") == null) {
      return connection;
    }
    try (Topics topics = new Topics(connection)) {
      return topics.copiesIfOurs().isPresent()
          ? new KafkaConnection(connection.bootstrap(), settings)
          : connection;
    }
  }

  @Override
  public String repin(String old, String text, SinkContext job) throws IOException {
    return repin(old, text, job, new Standing(null, Long.MAX_VALUE, 0));
  }

  @Override
  public String repin(String old, String text, SinkContext job, Standing standing)
      throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS_LATER);
    KafkaConnection connection = connectionOf(address);
    PinnedSink before = PinnedSink.read(old);
    address.requireKept("order", before.ordersByPartition() == null ? "batch" : "partition");
    address.requireKept("format", before.format());
    address.requireKept("key", before.key());
    PinnedSink pinned = before.with(connection, before.accepted());
    new KafkaSink(pinned, job).reach();
    SchemaIds.requireKept(before, connection, job);
    try (Topics topics = new Topics(connection)) {
      for (String name : pinned.allTopics()) {
        topics.requireAllowed(name, Set.of(AclOperation.READ, AclOperation.WRITE));
        SinkRisks.requireCheckable(topics, name);
      }
      return new Acceptance(address, job, standing, topics).appliedTo(pinned).write();
    }
  }

  @Override
  public String completed(String pinned, String text) throws IOException {
    return PinnedSink.read(pinned).accepting(KafkaAddress.parse(text, OPTIONS).accepted()).write();
  }

  @Override
  public Optional<Amendment> review(String text, SinkContext job, LogSink.Opening reached)
      throws IOException {
    PinnedSink pinned = PinnedSink.read(text);
    try (Topics topics = new Topics(pinned.connection())) {
      KafkaSink sink = new KafkaSink(pinned, job);
      return new SinkReview(sink, topics.tryingOnce(), sink.extended(reached)).run();
    }
  }

  @Override
  public String widen(String text, SinkContext before, SinkContext after) throws IOException {
    PinnedSink old = PinnedSink.read(text);
    TopicNames names = TopicNames.of(old, before);
    checkKey(old.key(), names, after);
    int rejects = before.outputs().size() - 1;
    List<String> more =
        names.topicsOf(after.outputs().subList(rejects, after.outputs().size() - 1));
    PinnedSink pinned = more.isEmpty() ? old : withMoreTopics(old, more, after);
    List<Integer> oldIds = pinned.schemaIds();
    List<Integer> newIds =
        SchemaIds.register(
            Format.named(pinned.format()), pinned.connection(), pinned.topics(), after.outputs());
    if (oldIds == null || newIds == null) {
      return more.isEmpty() ? text : pinned.write();
    }
    List<Integer> ids = new ArrayList<>(newIds);
    List<PinnedSink.EarlierSchema> earlier =
        new ArrayList<>(requireNonNullElse(pinned.earlierSchemas(), List.of()));
    for (int i = 0; i < oldIds.size(); i++) {
      SinkContext.Output was = before.outputs().get(i);
      int index = i < rejects ? i : ids.size() - 1;
      if (was.columns().equals(after.outputs().get(index).columns())) {
        ids.set(index, oldIds.get(i));
      } else {
        earlier.add(new PinnedSink.EarlierSchema(was.name(), was.columns().size(), oldIds.get(i)));
      }
    }
    return pinned.withSchemas(ids, earlier).write();
  }

  /** The address's {@code partitions} is not pinned, so a new topic gets as many as the rejects. */
  private static PinnedSink withMoreTopics(PinnedSink old, List<String> more, SinkContext job)
      throws IOException {
    List<String> all = new ArrayList<>(old.topics());
    all.addAll(all.size() - 1, more);
    PinnedSink pinned = old.withTopics(all, old.added());
    try (Topics topics = new Topics(old.connection())) {
      int partitions = KafkaSink.describe(topics, all.get(all.size() - 1)).partitions().size();
      requireFewPartitions(topics, pinned, partitions);
      Set<String> accepted = old.risks() == null ? Set.of() : Set.copyOf(old.risks());
      prepareTopics(topics, pinned, more, partitions, accepted);
      for (String name : more) {
        pinned = pinned.adding(AddedTopic.read(topics, pinned, job, name));
      }
    }
    return pinned;
  }

  @Override
  public LogSink open(String text, SinkContext job) throws IOException {
    return new KafkaSink(PinnedSink.read(text), job);
  }

  private static void checkKey(@Nullable String key, TopicNames topics, SinkContext job) {
    if (key == null) {
      return;
    }
    SinkContext.Output first = topics.keyed(job);
    List<String> names = first.columns().stream().map(Column::name).toList();
    if (!names.contains(key)) {
      throw new IllegalArgumentException(
          "key=%s is no column of the output '%s', which has %s"
              .formatted(key, first.name(), String.join(", ", names)));
    }
    for (SinkContext.Output output : job.outputs()) {
      if (output.columns().contains(new Column(key, SinkContext.Type.DOUBLE))) {
        throw new IllegalArgumentException(
            "key=%s is a double in the output '%s', and its text may differ between machines; use an integer or a text"
                .formatted(key, output.name()));
      }
    }
  }

  private static void checkSettings(Map<String, String> settings) {
    for (String name : UNUSED_SETTINGS) {
      if (settings.containsKey(name)) {
        throw new IllegalArgumentException(
            "the config file sets "
                + name
                + ", which a sink cannot follow; remove it, and use key=COLUMN to choose"
                + " partitions");
      }
    }
    String compression = settings.getOrDefault("compression.type", "lz4").strip();
    if (!COMPRESSIONS.contains(compression)) {
      throw new IllegalArgumentException(
          "the config file has compression.type=%s; use one of %s"
              .formatted(compression, String.join(", ", COMPRESSIONS)));
    }
  }

  private static void checkRisks(
      Topics topics, LeaderSettings brokers, Set<String> accepted, TopicDescription topic)
      throws IOException {
    TopicRisks risks = SinkRisks.of(topics, brokers, topic);
    if (risks.isCompacted()) {
      throw new IllegalArgumentException(
          "topic '%s' has cleanup.policy=compact, which would remove rows; use delete"
              .formatted(topic.name()));
    }

    risks.refuseUnless(accepted);
  }
}
