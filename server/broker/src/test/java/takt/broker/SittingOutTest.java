package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three real brokers, of which the last runs only for a quarter of the time. */
@Timeout(180)
class SittingOutTest {
  private static final int SLOW = 2;
  private static final int PARTITIONS = 3;

  private BrokerProcesses brokers;
  private Map<String, Object> client;
  private Admin admin;
  private KafkaProducer<Integer, Integer> producer;
  private Process starver;
  private int acknowledged;

  @BeforeEach
  void starveOne(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    brokers = new BrokerProcesses(root, 3);
    brokers.start(0, 1, 2);
    brokers.awaitReady();
    client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
    admin = Admin.create(client);
    var lists = Map.of(0, List.of(0, 1, 2), 1, List.of(1, 2, 0), 2, List.of(2, 0, 1));
    var topics =
        List.of(
            new NewTopic("input", lists),
            new NewTopic("two", Map.of(0, List.of(2, 0))),
            new NewTopic("all", Map.of(0, List.of(0, 1, 2)))
                .configs(Map.of("min.insync.replicas", "3")));
    admin.createTopics(topics).all().get();
    producer = new KafkaProducer<>(client, new IntegerSerializer(), new IntegerSerializer());
    produce();
    String loop = "while kill -STOP $0; do sleep 0.09; kill -CONT $0; sleep 0.03; done";
    starver = new ProcessBuilder("sh", "-c", loop, "" + brokers.pid(SLOW)).start();
    produceUntil("input", each -> !inSync(each).contains(SLOW));
  }

  @AfterEach
  void close() {
    starver.destroyForcibly();
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    brokers.close();
  }

  @Test
  void itSitsOutWhereTwoCopiesStayAndReturnsOnceItKeepsUp() throws Exception {
    produceUntil("two", each -> each.leader().id() == 0);
    assertThat(partitions("input")).allMatch(each -> inSync(each).size() == 2);
    assertThat(inSync(partitions("two").get(0))).containsOnly(0, SLOW);
    assertThat(inSync(partitions("all").get(0))).containsOnly(0, 1, SLOW);
    assertThat(partitions("input").get(2).replicas()).extracting(Node::id).containsExactly(2, 0, 1);

    feed();
    produceUntil("input", each -> inSync(each).size() == 3);
    requireAllOnceAndInOrder();
  }

  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void itStandsInForALostBrokerAndLeadsNothingAfterwards() throws Exception {
    brokers.kill(0);
    BrokerProcesses.delete(brokers.dir(0));
    produceUntil("input", each -> inSync(each).contains(SLOW) && each.leader().id() == 1);
    brokers.start(0);
    produceUntil("input", each -> inSync(each).contains(0) && !inSync(each).contains(SLOW));
    requireAllOnceAndInOrder();
  }

  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void nothingIsLostWhenAllCrashAndOneOfTheTwoDisksIsGone() throws Exception {
    feed();
    brokers.signal("STOP", SLOW);
    for (int round = 0; round < 5; round++) {
      produce();
    }
    brokers.kill(0, 1, 2);
    BrokerProcesses.delete(brokers.dir(0));
    brokers.start(0, 1, 2);
    brokers.awaitReady();
    produce();
    requireAllOnceAndInOrder();
  }

  private void feed() throws IOException, InterruptedException {
    starver.destroyForcibly().waitFor();
    brokers.signal("CONT", SLOW);
  }

  private void produceUntil(String topic, Predicate<TopicPartitionInfo> holds) throws Exception {
    while (!partitions(topic).stream()
        .allMatch(each -> each.leader() != null && holds.test(each))) {
      produce();
    }
  }

  private void produce() throws ExecutionException, InterruptedException {
    for (int round = 0; round < 3; round++, acknowledged++) {
      var sent =
          IntStream.range(0, PARTITIONS)
              .mapToObj(each -> producer.send(new ProducerRecord<>("input", each, 0, acknowledged)))
              .toList();
      for (var answer : sent) {
        answer.get();
      }
    }
  }

  private List<TopicPartitionInfo> partitions(String topic)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions();
  }

  private static List<Integer> inSync(TopicPartitionInfo partition) {
    return partition.isr().stream().map(Node::id).toList();
  }

  private void requireAllOnceAndInOrder() {
    Map<Integer, List<Integer>> read = new HashMap<>();
    var all = IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition("input", i)).toList();
    try (var consumer =
        new KafkaConsumer<>(client, new IntegerDeserializer(), new IntegerDeserializer())) {
      consumer.assign(all);
      consumer.seekToBeginning(all);
      var ends = consumer.endOffsets(all);
      while (all.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          read.computeIfAbsent(record.partition(), any -> new ArrayList<>()).add(record.value());
        }
      }
    }
    assertThat(read.values())
        .hasSize(PARTITIONS)
        .containsOnly(IntStream.range(0, acknowledged).boxed().toList());
  }
}
