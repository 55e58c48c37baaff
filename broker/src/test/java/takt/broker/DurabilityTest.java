package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DurabilityTest {
  private static final String TOPIC = "input";
  private static final int PARTITIONS = 6;

  private final Set<String> acknowledged = new HashSet<>();
  private Map<String, Object> client;

  /** Two of the three disks are bad, so whichever broker Kafka picks to lead is likely one. */
  @Test
  void nothingAcknowledgedIsLostWhenAllCrashAndDisksComeBackOldOrEmpty(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      produce(600);

      brokers.kill(2);
      BrokerProcesses.copy(brokers.dir(2), root.resolve("old"));
      BrokerProcesses.delete(brokers.dir(2));
      produce(600);
      brokers.start(2);
      brokers.awaitReady();
      produce(600);

      brokers.kill(0, 1, 2);
      BrokerProcesses.delete(brokers.dir(1));
      BrokerProcesses.delete(brokers.dir(2));
      Files.move(root.resolve("old"), brokers.dir(2));
      brokers.start(1, 2);
      Thread.sleep(5_000);
      assertThat(BrokerProbe.alive(brokers.ensemble, 1, Optional.empty()))
          .as("two bad disks serve without the good one")
          .isFalse();
      brokers.start(0);
      brokers.awaitReady();
      produce(600);

      assertThat(consume()).hasSize(2_400).isEqualTo(acknowledged);
    }
  }

  /** Kafka cuts a log at its first bad checksum, and followers cut theirs to match the leader's. */
  @Test
  void nothingAcknowledgedIsLostWhenAllCrashAndLogsComeBackDamaged(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      for (int round = 0; round < 4; round++) {
        produce(600);
      }
      brokers.kill(0, 1, 2);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        for (int broker : new int[] {partition % 3, (partition + 1 + partition / 3) % 3}) {
          Path log = brokers.dir(broker).resolve("topics").resolve(TOPIC + "-" + partition);
          Path segment = log.resolve("0".repeat(20) + LogEnd.SEGMENT);
          byte[] bytes = Files.readAllBytes(segment);
          bytes[new String(bytes, ISO_8859_1).indexOf("record ", bytes.length / 3)] ^= 1;
          Files.write(segment, bytes);
        }
      }
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      produce(600);

      assertThat(consume()).hasSize(3_000).isEqualTo(acknowledged);
    }
  }

  private void startWithTopic(BrokerProcesses brokers) throws Exception {
    client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
    brokers.start(0, 1, 2);
    brokers.awaitReady();
    try (Admin admin = Admin.create(client)) {
      var topic = new NewTopic(TOPIC, Optional.of(PARTITIONS), Optional.empty());
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private void produce(int count) throws Exception {
    List<String> values = new ArrayList<>();
    List<Future<?>> answers = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(client, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < count; i++) {
        values.add("record " + (acknowledged.size() + i));
        answers.add(
            producer.send(new ProducerRecord<>(TOPIC, i % PARTITIONS, null, values.get(i))));
      }
    }
    for (Future<?> answer : answers) {
      answer.get();
    }
    acknowledged.addAll(values);
  }

  private Set<String> consume() {
    Set<String> seen = new HashSet<>();
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition(TOPIC, i)).toList();
    try (var consumer =
        new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> seen.add(record.value()));
      }
    }
    return seen;
  }
}
