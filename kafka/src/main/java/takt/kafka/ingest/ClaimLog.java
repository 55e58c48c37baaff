package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * A topic of one partition that holds the {@link Claim}s for an input topic. Writers need no fence,
 * since the log's order decides between them: each reads up to its own claim, and obeys the first
 * that has the same name. Thread-safe.
 */
final class ClaimLog implements Closeable {
  /** Claims age by the broker's clock too, since a writer's may be wrong. */
  private static final ConfigEntry BROKERS_TIME =
      new ConfigEntry("message.timestamp.type", "LogAppendTime");

  /** A broker with a wrong clock would delete by age too soon, so only the topic's size counts. */
  private static final List<ConfigEntry> KEPT_BY_SIZE =
      List.of(
          new ConfigEntry("segment.bytes", "" + (64 << 20)), new ConfigEntry("retention.ms", "-1"));

  private static final Duration OVERDUE = Duration.ofSeconds(2);
  private static final Duration PROBE = Duration.ofSeconds(5);
  private static final Logger LOG = LoggerFactory.getLogger(ClaimLog.class);

  private static final Map<String, String> SETTINGS =
      Map.of(
          BROKERS_TIME.name(),
          BROKERS_TIME.value(),
          "cleanup.policy",
          "delete",
          "retention.ms",
          String.valueOf(2 * Claims.KEPT.toMillis()),
          "retention.bytes",
          String.valueOf(256L * Claims.MAX_ENTRIES));

  private final KafkaConnection connection;
  private final TopicPartition log;
  private final Producer<byte[], byte[]> producer;
  private final Consumer<byte[], byte[]> consumer;
  private final PieceSender probe;
  private Claims claims = new Claims();

  /** The offset to read next, or -1 if the log is yet to be read from its start. */
  private long position = -1;

  /** The time of the last entry that was read, less this process's running time then. */
  private long clockOffsetMs;

  /** Does not wait for the network. */
  ClaimLog(KafkaConnection connection, String inputTopicId) throws IOException {
    this.connection = connection;
    log = new TopicPartition(topicFor(inputTopicId), 0);
    probe = new PieceSender(connection, log.topic(), Uuid.ZERO_UUID.toString());
    consumer = connection.consumer();
    consumer.assign(List.of(log));
    producer =
        connection.producer(
            Map.of("max.block.ms", 5_000, "delivery.timeout.ms", 15_000, "batch.size", 16 << 10),
            Map.of("linger.ms", 0, "compression.type", "none"));
  }

  static void createIfMissing(KafkaConnection connection, String inputTopicId) throws IOException {
    try (Topics topics = new Topics(connection)) {
      topics.createIfMissing(topicFor(inputTopicId), 1, SETTINGS);
      setIfAllowed(topics, topicFor(inputTopicId), List.of(BROKERS_TIME));
      setIfAllowed(topics, topicFor(inputTopicId), KEPT_BY_SIZE);
    }
  }

  /** Earlier releases made the topic without these settings, and a service may refuse them. */
  private static void setIfAllowed(Topics topics, String topic, List<ConfigEntry> wanted) {
    ConfigResource its = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      Config now =
          topics.askAnyBroker(
              "read the settings of '" + topic + "'",
              any -> Objects.requireNonNull(any.describeConfigs(List.of(its)).values().get(its)));
      List<AlterConfigOp> change =
          wanted.stream()
              .filter(
                  each ->
                      now.get(each.name()) == null
                          || !each.value().equals(now.get(each.name()).value()))
              .map(each -> new AlterConfigOp(each, AlterConfigOp.OpType.SET))
              .toList();
      if (!change.isEmpty()) {
        topics.askAnyBroker(
            "change a setting of '" + topic + "'",
            any -> any.incrementalAlterConfigs(Map.of(its, change)).all());
      }
    } catch (IOException e) {
      LOG.warn(
          "One wrong clock can have keys forgotten until {} has {}: {}",
          topic,
          wanted.stream().map(each -> each.name() + "=" + each.value()).toList(),
          e.getMessage());
    }
  }

  static String topicFor(String inputTopicId) {
    return "takt-requests-" + inputTopicId;
  }

  /** The claim that is in force for a name. One that is not known may be in the unread entries. */
  synchronized @Nullable Claim find(UUID name, Deadline deadline) throws IOException {
    Claim known = position < 0 ? null : claims.find(name);
    return position < 0 || (known != null && !known.isSettled())
        ? findLatest(name, deadline)
        : known;
  }

  /** The claim that is in force for a name, after reading all that the log had at the call. */
  synchronized @Nullable Claim findLatest(UUID name, Deadline deadline) throws IOException {
    readUpTo(-1, deadline);
    return claims.find(name);
  }

  synchronized List<Claim> unsettled(Deadline deadline) throws IOException {
    readUpTo(-1, deadline);
    return claims.unsettled(runningMs() + clockOffsetMs);
  }

  synchronized boolean hasRoom() {
    return claims.hasRoom(runningMs() + clockOffsetMs);
  }

  private static long runningMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Stores a claim, and gives the one that is in force for its name: this one, or an earlier. */
  Claim claim(Claim claim, Deadline deadline) throws IOException {
    long entry = write(claim);
    synchronized (this) {
      readUpTo(entry + 1, deadline);
      Claim first = claims.find(claim.name());
      if (first == null) {
        position = -1;
        throw new IOException("topic '" + log.topic() + "' has lost records, and is read anew");
      }
      return first;
    }
  }

  /** Returns the entry's offset once it is durable. */
  long write(Claim claim) throws IOException {
    CountDownLatch answered = new CountDownLatch(1);
    Future<RecordMetadata> answer = send(claim, (at, error) -> answered.countDown());
    try {
      while (!answered.await(OVERDUE.toMillis(), TimeUnit.MILLISECONDS)) {
        reachLeader();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return connection.await(writing(), answer).offset();
  }

  /** Notes where a piece lies. It does not wait, and calls back only if the note is durable. */
  void settle(Claim settled, Runnable durable) throws IOException {
    var unused =
        send(
            settled,
            (at, error) -> {
              if (error == null) {
                durable.run();
              }
            });
  }

  @Override
  public synchronized void close() {
    probe.close();
    producer.close(Duration.ZERO);
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private Future<RecordMetadata> send(Claim claim, Callback callback) throws IOException {
    try {
      return producer.send(new ProducerRecord<>(log.topic(), 0, null, claim.encode()), callback);
    } catch (KafkaException e) {
      throw connection.failure(writing(), e);
    }
  }

  private String writing() {
    return "note the key in topic '" + log.topic() + "'";
  }

  /** Reads all entries before an offset, or before the log's end for -1. */
  private void readUpTo(long offset, Deadline deadline) throws IOException {
    try {
      long end = offset >= 0 ? offset : offset(consumer::endOffsets, deadline);
      if (position < 0) {
        long first = offset(consumer::beginningOffsets, deadline);
        claims = new Claims();
        position = Math.max(first, end - Claims.MAX_ENTRIES - 1);
        consumer.seek(log, position);
      }
      while (position < end) {
        if (deadline.hasPassed()) {
          throw new TimeoutException("its leader does not answer");
        }
        ConsumerRecords<byte[], byte[]> entries = consumer.poll(OVERDUE);
        if (entries.isEmpty()) {
          reachLeader();
        }
        for (ConsumerRecord<byte[], byte[]> entry : entries) {
          Claim claim = decode(entry);
          long timeMs =
              entry.timestampType() == TimestampType.LOG_APPEND_TIME
                  ? entry.timestamp()
                  : claim.timeMs();
          claims.apply(entry.offset(), claim, timeMs);
          clockOffsetMs = timeMs - runningMs();
          position = entry.offset() + 1;
        }
      }
    } catch (KafkaException e) {
      if (!(e instanceof TimeoutException)) {
        position = -1;
      }
      throw connection.failure("read the keys in topic '" + log.topic() + "'", e);
    }
  }

  private long offset(
      BiFunction<List<TopicPartition>, Duration, Map<TopicPartition, Long>> ask, Deadline deadline)
      throws IOException {
    while (true) {
      try {
        return Objects.requireNonNull(ask.apply(List.of(log), OVERDUE).get(log));
      } catch (TimeoutException e) {
        if (deadline.hasPassed()) {
          throw e;
        }
        reachLeader();
      }
    }
  }

  /** Kafka's clients only wait for a leader that is out of reach. A wire has it replaced. */
  private void reachLeader() throws IOException {
    try {
      probe.end(log.partition(), Deadline.after(PROBE));
    } catch (NotStoredException e) {
      LOG.debug("The leader of {} is still out of reach: {}", log, e.getMessage());
    }
  }

  private Claim decode(ConsumerRecord<byte[], byte[]> entry) throws IOException {
    try {
      return Claim.decode(Objects.requireNonNullElse(entry.value(), new byte[0]));
    } catch (IOException e) {
      position = -1;
      throw new IOException(
          "cannot read offset %d of topic '%s': %s; run the version of Takt that wrote it"
              .formatted(entry.offset(), log.topic(), e.getMessage()),
          e);
    }
  }
}
