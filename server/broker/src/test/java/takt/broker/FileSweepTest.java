package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Harms every kind of file on the broker that leads all partitions, while it is down. Each topic is
 * named after the files that are harmed in it. {@code -Dfuzz.seed=N} harms them elsewhere.
 */
// -Dtakt.slow=true runs this. DurabilityTest says why it is off, and when to turn it on.
@Timeout(900)
@EnabledIfSystemProperty(named = "takt.slow", matches = "true")
class FileSweepTest {
  private enum Harm {
    MISSING,
    FLIPPED,
    EMPTY,
    CUT
  }

  private interface Target {
    void harm(Path dir, Harm harm) throws IOException;
  }

  private static final List<String> TOPICS =
      List.of(
          "partition.metadata",
          "leader-epoch-checkpoint",
          "index",
          "timeindex",
          "txnindex",
          "snapshot",
          "oldest",
          "middle",
          "newest",
          "folder",
          "compacted",
          "trimmed");
  private static final String PADDING = " ".repeat(20_000);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final Map<String, List<String>> committed = new TreeMap<>();
  private Map<String, Object> client;
  private int sent;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  /** On their own, since harm to the others makes Kafka derive many of these anew. */
  @Test
  void noFileBesideASegmentMattersAfterACrash() throws Exception {
    sweep(brokers -> brokers.kill(0, 1, 2), this::harmBesideSegments);
  }

  @Test
  void noFileBesideASegmentMattersAfterAShutdown() throws Exception {
    sweep(brokers -> brokers.stop(0, 1, 2), this::harmBesideSegments);
  }

  @Test
  void noOtherFileMattersAfterACrash() throws Exception {
    sweep(brokers -> brokers.kill(0, 1, 2), this::harmOthers);
  }

  @Test
  void noOtherFileMattersAfterAShutdown() throws Exception {
    sweep(brokers -> brokers.stop(0, 1, 2), this::harmOthers);
  }

  @Test
  void noFileMattersWhileTheOthersServe() throws Exception {
    sweep(
        brokers -> brokers.kill(0),
        (dir, harm) -> {
          harmBesideSegments(dir, harm);
          harmOthers(dir, harm);
        });
  }

  private void sweep(Consumer<BrokerProcesses> outage, Target target) throws Exception {
    try (var brokers =
        new BrokerProcesses(
            root,
            3,
            "internal.metadata.log.segment.bytes=12000",
            "metadata.log.max.record.bytes.between.snapshots=5000",
            "metadata.max.retention.bytes=30000",
            "log.flush.offset.checkpoint.interval.ms=500",
            "log.flush.start.offset.checkpoint.interval.ms=500")) {
      client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      createTopics();
      for (Harm harm : Harm.values()) {
        var open = produce(harm);
        outage.accept(brokers);
        open.close(Duration.ZERO);
        target.harm(brokers.dir(0), harm);
        brokers.start(0, 1, 2);
        brokers.awaitReady();
        leadAllFromBrokerZero();
        assertThat(consume()).as("%s, with a transaction open", harm).isEqualTo(committed);
      }
    }
  }

  private void harmBesideSegments(Path dir, Harm harm) throws IOException {
    for (String topic : TOPICS) {
      harm(harm, files(dir.resolve("topics").resolve(topic + "-0"), "(\\d+\\.)?" + topic));
    }
  }

  /** The clean-shutdown marker and the seals are harmed only in part, since they hide the rest. */
  private void harmOthers(Path dir, Harm harm) throws IOException {
    Path topics = dir.resolve("topics");
    for (String topic : TOPICS) {
      Path log = topics.resolve(topic + "-0");
      List<Path> segments = KafkaSegment.list(log);
      assertThat(segments).as(topic).hasSizeGreaterThan(2);
      harm(
          harm,
          switch (topic) {
            case "oldest" -> segments.subList(0, 1);
            case "middle", "compacted" -> segments.subList(1, 2);
            case "newest" -> segments.subList(segments.size() - 1, segments.size());
            case "folder" -> files(log, ".*");
            default -> List.of();
          });
    }
    if (harm == Harm.MISSING) {
      BrokerProcesses.delete(topics.resolve("folder-0"));
    }
    harm(harm, files(topics, ".*-checkpoint|meta.properties"));
    Path metadata = topics.resolve(MetadataCopy.LOG);
    harm(harm, files(metadata, "partition.metadata|quorum-state|.*checkpoint|.*index|.*snapshot"));
    if (random.nextBoolean()) {
      List<Path> segments = KafkaSegment.list(metadata);
      harm(harm, List.of(segments.get(random.nextInt(segments.size()))));
    }
    if (harm == Harm.CUT) {
      harm(harm, files(topics, "\\..*"));
      harm(harm, files(dir, "seals|broker.lock|ledger"));
    }
  }

  private void harm(Harm harm, List<Path> files) throws IOException {
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      int used = bytes.length;
      while (used > 0 && bytes[used - 1] == 0) {
        used--;
      }
      if (harm == Harm.MISSING) {
        Files.delete(file);
      } else if (harm == Harm.FLIPPED && used > 0) {
        bytes[random.nextInt(used)] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, bytes);
      } else if (used > 0) {
        Files.write(file, Arrays.copyOf(bytes, harm == Harm.CUT ? random.nextInt(used) : 0));
      }
    }
  }

  private static List<Path> files(Path folder, String form) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().matches(form)).sorted().toList();
    }
  }

  private void createTopics() throws Exception {
    List<NewTopic> topics = new ArrayList<>();
    for (String topic : TOPICS) {
      committed.put(topic, new ArrayList<>());
      String policy = topic.equals("compacted") ? "compact" : "delete";
      topics.add(
          new NewTopic(topic, Map.of(0, List.of(0, 1, 2)))
              .configs(
                  Map.of(
                      "segment.bytes", "1048576",
                      "cleanup.policy", policy,
                      "min.compaction.lag.ms", "3600000")));
    }
    try (Admin admin = Admin.create(client)) {
      admin.createTopics(topics).all().get();
    }
  }

  /** Commits and aborts in turn, and returns the producer with a last transaction open. */
  private KafkaProducer<String, String> produce(Harm harm) throws Exception {
    Map<String, Object> settings = new HashMap<>(client);
    settings.put("transactional.id", "sweep");
    settings.put("transaction.timeout.ms", 600_000);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    for (int round = 0; round < 9; round++) {
      producer.beginTransaction();
      List<Future<?>> answers = new ArrayList<>();
      for (int count = 0; count < 14; count++, sent++) {
        for (String topic : TOPICS) {
          answers.add(producer.send(new ProducerRecord<>(topic, "" + sent, PADDING)));
          if (round % 2 == 1) {
            committed.get(topic).add("" + sent);
          }
        }
      }
      for (Future<?> answer : answers) {
        answer.get();
      }
      if (round % 2 == 1) {
        producer.commitTransaction();
      } else if (round < 8) {
        producer.abortTransaction();
      }
    }
    if (harm == Harm.MISSING) {
      try (Admin admin = Admin.create(client)) {
        var aborted = RecordsToDelete.beforeOffset(11);
        admin.deleteRecords(Map.of(new TopicPartition("trimmed", 0), aborted)).all().get();
      }
    }
    Thread.sleep(1_000);
    return producer;
  }

  private void leadAllFromBrokerZero() throws Exception {
    try (Admin admin = Admin.create(client)) {
      while (!admin.describeTopics(TOPICS).allTopicNames().get().values().stream()
          .map(topic -> topic.partitions().get(0))
          .allMatch(each -> each.isr().size() == 3 && each.leader().id() == 0)) {
        admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
        Thread.sleep(300);
      }
    }
  }

  /** A flipped bit in a closed segment gives errors until the patrol has been there. */
  private Map<String, List<String>> consume() throws InterruptedException {
    Map<String, List<String>> seen = new TreeMap<>();
    Map<String, Object> settings = new HashMap<>(client);
    settings.put("isolation.level", "read_committed");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      for (String topic : TOPICS) {
        var partition = new TopicPartition(topic, 0);
        List<String> keys = seen.computeIfAbsent(topic, unused -> new ArrayList<>());
        consumer.assign(Set.of(partition));
        consumer.seekToBeginning(Set.of(partition));
        long end = consumer.endOffsets(Set.of(partition)).get(partition);
        int errors = 0;
        while (consumer.position(partition) < end) {
          try {
            consumer.poll(Duration.ofMillis(50)).forEach(record -> keys.add(record.key()));
          } catch (KafkaException e) {
            assertThat(++errors).as("%s: %s", topic, e).isLessThan(60);
            long position = consumer.position(partition);
            consumer.unsubscribe();
            Thread.sleep(500);
            consumer.assign(Set.of(partition));
            consumer.seek(partition, position);
          }
        }
      }
    }
    return seen;
  }
}
