package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three brokers, one is eight days behind and one as far ahead. It needs libfaketime. */
@Timeout(240)
class WrongClocksTest {
  private static final int RIGHT = 0;
  private static final int SLOW = 1;
  private static final int FAST = 2;

  /** More than an answer about the time may take. */
  private static final long ERROR_MS = 10_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path root;

  private static BrokerProcesses brokers;

  @BeforeAll
  static void start() throws Exception {
    brokers = new BrokerProcesses(root, 3);
    brokers.environments.put(SLOW, shiftedBy("-8d"));
    brokers.environments.put(FAST, shiftedBy("+8d"));
    brokers.start(RIGHT, SLOW, FAST);
    brokers.awaitReady();
  }

  @AfterAll
  static void stop() {
    brokers.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {SLOW, FAST})
  void aBrokerStampsByTheMiddleClockFromItsReturnOn(int broker) throws Exception {
    String topic = create("stamped", broker, "message.timestamp.type", "LogAppendTime");
    brokers.stop(broker);
    try (var producer = producer(Map.of())) {
      long sentAtMs = System.currentTimeMillis();
      var sent = producer.send(new ProducerRecord<>(topic, 0, null, "first"));
      brokers.start(broker);
      brokers.awaitReady();
      assertIsSince(sentAtMs, sent.get().timestamp());
    }
  }

  @Test
  void aSlowLeaderTakesRowsWithTheRightTimeAndItsOwnMarkers() throws Exception {
    String topic = create("sink", SLOW, "message.timestamp.before.max.ms", "3600000");
    try (var producer = producer(Map.of("transactional.id", "sink"))) {
      producer.initTransactions();
      for (long offset : new long[] {0, 2}) {
        producer.beginTransaction();
        assertThat(producer.send(new ProducerRecord<>(topic, "row")).get().offset())
            .isEqualTo(offset);
        producer.commitTransaction();
      }
    }
  }

  @Test
  void aFastBrokerRemembersItsProducersOverARestart() throws Exception {
    var partition = new TopicPartition(create("kept", FAST, "retention.ms", "-1"), 0);
    try (var producer = producer(Map.of())) {
      producer.send(new ProducerRecord<>(partition.topic(), "row")).get();
    }
    restart(FAST);
    try (Admin admin = Admin.create(client())) {
      var onIt = new DescribeProducersOptions().brokerId(FAST);
      var known = admin.describeProducers(Set.of(partition), onIt).partitionResult(partition);
      assertThat(known.get().activeProducers()).hasSize(1);
    }
  }

  @Test
  void aControllerWithAWrongClockTellsTheRightTime() throws Exception {
    try (Admin admin = Admin.create(client())) {
      long askedAtMs = System.currentTimeMillis();
      QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
      while (quorum.leaderId() == RIGHT) {
        restart(RIGHT);
        quorum = admin.describeMetadataQuorum().quorumInfo().get();
      }
      int leader = quorum.leaderId();
      var itself = quorum.voters().stream().filter(voter -> voter.replicaId() == leader).findAny();
      assertIsSince(askedAtMs, itself.orElseThrow().lastFetchTimestamp().orElseThrow());
    }
  }

  private static void assertIsSince(long fromMs, long timeMs) {
    assertThat(timeMs).isBetween(fromMs - ERROR_MS, System.currentTimeMillis());
  }

  private static void restart(int broker) throws Exception {
    brokers.stop(broker);
    brokers.start(broker);
    brokers.awaitReady();
  }

  /** Makes a topic that only one broker has. */
  private static String create(String name, int broker, String setting, String value)
      throws Exception {
    var topic = new NewTopic(name + broker, Map.of(0, List.of(broker)));
    topic.configs(Map.of(setting, value, "min.insync.replicas", "1"));
    try (Admin admin = Admin.create(client())) {
      admin.createTopics(List.of(topic)).all().get();
    }
    return topic.name();
  }

  private static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(client());
    all.putAll(settings);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  private static Map<String, Object> client() {
    return Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
  }

  private static Map<String, String> shiftedBy(String shift) throws IOException {
    Optional<Path> library =
        SmallFiles.list(Path.of("/usr/lib"), ".*-linux-.*").stream()
            .map(folder -> folder.resolve("faketime/libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();
    assumeTrue(library.isPresent(), "libfaketime is installed");
    return Map.of(
        "LD_PRELOAD",
        library.orElseThrow().toString(),
        "FAKETIME",
        shift,
        "FAKETIME_DONT_FAKE_MONOTONIC",
        "1",
        "FAKETIME_FORCE_MONOTONIC_FIX",
        "0");
  }
}
