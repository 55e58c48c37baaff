package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A test holds up a leader's sync by taking its lock. */
@Timeout(120)
class LogSyncTest {
  private static RunningBrokers brokers;
  private static Map<String, Object> client;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    brokers = new RunningBrokers(root, 3);
    client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
  }

  @AfterAll
  static void stop() throws IOException {
    brokers.close();
  }

  @Test
  void followersCopyDuringTheLeadersSyncButNothingIsAcknowledgedBeforeIt() throws Exception {
    var partition = new TopicPartition("beside", 0);
    try (var producer = begin(partition)) {
      var log = brokers.partition(0, partition).localLogOrException();
      Future<RecordMetadata> answer;
      synchronized (LogState.of(log).sync) {
        answer = producer.send(new ProducerRecord<>(partition.topic(), "second"));
        awaitCopies(partition, 2);
        Thread.sleep(200);
        assertThat(answer).isNotDone();
        assertThat(log.highWatermark()).isOne();
        assertThat(brokers.notedEnd(0, partition)).isOne();
      }
      assertThat(answer.get().offset()).isOne();
      assertThat(brokers.notedEnd(0, partition)).isEqualTo(2);
    }
  }

  @Test
  void aFormerLeaderVouchesForNothingThatItHasNotSynced() throws Exception {
    var partition = new TopicPartition("handed-over", 0);
    try (var producer = begin(partition);
        Admin admin = Admin.create(client)) {
      var order = Optional.of(new NewPartitionReassignment(List.of(1, 2, 0)));
      admin.alterPartitionReassignments(Map.of(partition, order)).all().get();
      Future<RecordMetadata> answer;
      synchronized (LogState.of(brokers.partition(0, partition).localLogOrException()).sync) {
        answer = producer.send(new ProducerRecord<>(partition.topic(), "second"));
        awaitCopies(partition, 2);
        var unused = admin.electLeaders(ElectionType.PREFERRED, Set.of(partition));
        var next = brokers.partition(1, partition);
        while (!next.isLeader()) {
          Thread.sleep(5);
        }
        Thread.sleep(500);
        assertThat(next.getReplica(0).get().stateSnapshot().logEndOffset()).isLessThan(2);
      }
      assertThat(answer.get().offset()).isOne();
    }
  }

  /** Makes a topic that the first broker leads, with one record. */
  private static KafkaProducer<String, String> begin(TopicPartition partition) throws Exception {
    try (Admin admin = Admin.create(client)) {
      var topic = new NewTopic(partition.topic(), Map.of(0, List.of(0, 1, 2)));
      admin.createTopics(List.of(topic)).all().get();
    }
    var producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
    producer.send(new ProducerRecord<>(partition.topic(), "first")).get();
    return producer;
  }

  private static void awaitCopies(TopicPartition partition, long end) throws InterruptedException {
    while (brokers.notedEnd(1, partition) < end || brokers.notedEnd(2, partition) < end) {
      Thread.sleep(5);
    }
  }
}
