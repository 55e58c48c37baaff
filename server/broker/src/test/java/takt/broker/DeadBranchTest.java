package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The partition is on three brokers that do not vote, so that elections go on while they fail. */
// -Dtakt.slow=true runs this. DurabilityTest says why it is off, and when to turn it on.
@Timeout(300)
@EnabledIfSystemProperty(named = "takt.slow", matches = "true")
class DeadBranchTest {
  private static final TopicPartition INPUT = new TopicPartition("input", 0);
  private static final int A = 3;
  private static final int B = 4;
  private static final int C = 5;

  private String bootstrap;

  @Test
  void aRecordThatWasReadIsNotReplacedByADeadLeaders(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (var brokers =
        new BrokerProcesses(
            root, 6, "broker.session.timeout.ms=6000", "replica.lag.time.max.ms=60000")) {
      bootstrap = brokers.ensemble.members().get(0).clientAddress();
      brokers.start(0, 1, 2, A, B, C);
      brokers.awaitReady();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        admin
            .createTopics(List.of(new NewTopic(INPUT.topic(), Map.of(0, List.of(A, B, C)))))
            .all()
            .get();
      }
      append("first");
      assertThat(read(1)).containsExactly("first");

      brokers.signal("STOP", B);
      Thread.sleep(500);
      append("X");
      Thread.sleep(500);
      brokers.kill(A);
      brokers.signal("CONT", B);
      Thread.sleep(2_000);
      brokers.signal("STOP", C);
      await(partition -> partition.leader() != null && partition.leader().id() == B);
      append("Y");
      await(partition -> partition.isr().size() == 1);
      brokers.kill(B);
      await(partition -> partition.leader() == null);
      brokers.signal("CONT", C);
      await(partition -> partition.leader() != null && partition.leader().id() == C);
      brokers.start(A);
      assertThat(read(2)).containsExactly("first", "X");

      brokers.kill(0, 1, 2, A, C);
      brokers.start(0, 1, 2, A, B, C);
      brokers.awaitReady();
      assertThat(read(2)).containsExactly("first", "X");
    }
  }

  /** Returns once the leader alone has it. */
  private void append(String value) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "acks", "1");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(INPUT.topic(), value)).get();
    }
  }

  private List<String> read(int count) {
    List<String> values = new ArrayList<>();
    Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap);
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(INPUT));
      consumer.seek(INPUT, 0);
      while (values.size() < count) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }

  private void await(Predicate<TopicPartitionInfo> wanted) throws Exception {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 500))) {
      while (!wanted.test(
          admin
              .describeTopics(List.of(INPUT.topic()))
              .allTopicNames()
              .get()
              .get(INPUT.topic())
              .partitions()
              .get(0))) {
        Thread.sleep(100);
      }
    }
  }
}
