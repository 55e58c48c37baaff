package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A broker that is the controller, and leads a partition, is frozen until it is neither. */
@Timeout(600)
@EnabledIfSystemProperty(named = "takt.slow", matches = "true")
class WokenControllerTest {
  private static final int ROUNDS = 6;
  private static final int ASKERS = 8;
  private static final int QUESTIONS = 20;
  private static final long NO_END = -1;

  @Test
  void itNamesNoEndThatLacksAnAcknowledgedRecord(@TempDir Path root) throws Exception {
    ExecutorService askers = Executors.newFixedThreadPool(ASKERS);
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      brokers.start(0, 1, 2);
      List<Long> told = new ArrayList<>();
      for (int round = 0; round < ROUNDS; round++) {
        brokers.awaitReady();
        told.addAll(endsOnWaking(brokers, new TopicPartition("rows" + round, 0), askers));
      }
      assertThat(told).hasSize(ROUNDS * ASKERS * QUESTIONS).isSubsetOf(NO_END, 1L);
    } finally {
      askers.shutdownNow();
    }
  }

  private static List<Long> endsOnWaking(
      BrokerProcesses brokers, TopicPartition rows, ExecutorService askers) throws Exception {
    int frozen = makeLedByController(brokers, rows);
    List<Ensemble.Member> members = brokers.ensemble.members();
    List<Wire> wires = new ArrayList<>();
    while (wires.size() < ASKERS) {
      Wire wire = new Wire(members.get(frozen));
      if (end(wire, rows) == 0) {
        wires.add(wire);
      } else {
        wire.close();
        Thread.sleep(20);
      }
    }
    brokers.signal("STOP", frozen);
    Ensemble.Member other = members.get((frozen + 1) % members.size());
    while (!knowsAnotherLeader(other, rows, frozen)) {
      Thread.sleep(20);
    }
    Map<String, Object> client =
        Map.of("bootstrap.servers", other.clientAddress(), "enable.idempotence", false);
    try (var producer =
        new KafkaProducer<>(client, new IntegerSerializer(), new IntegerSerializer())) {
      producer.send(new ProducerRecord<>(rows.topic(), 0, 0, 0)).get();
    }
    List<Future<List<Long>>> asked = new ArrayList<>();
    for (Wire wire : wires) {
      asked.add(
          askers.submit(
              () -> {
                try (wire) {
                  return IntStream.range(0, QUESTIONS).mapToObj(any -> end(wire, rows)).toList();
                }
              }));
    }
    brokers.signal("CONT", frozen);
    List<Long> told = new ArrayList<>();
    for (Future<List<Long>> each : asked) {
      told.addAll(each.get());
    }
    return told;
  }

  private static int makeLedByController(BrokerProcesses brokers, TopicPartition rows)
      throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.ensemble.bootstrap()))) {
      while (admin.describeCluster().nodes().get().size() < 3) {
        Thread.sleep(20);
      }
      int controller = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
      var copies = List.of(controller, (controller + 1) % 3, (controller + 2) % 3);
      admin.createTopics(List.of(new NewTopic(rows.topic(), Map.of(0, copies)))).all().get();
      return controller;
    }
  }

  private static boolean knowsAnotherLeader(
      Ensemble.Member asked, TopicPartition rows, int former) {
    try (Wire wire = new Wire(asked)) {
      var question = new MetadataRequest.Builder(List.of(rows.topic()), false).build();
      return ((MetadataResponse) wire.ask(question))
          .data().topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .anyMatch(each -> each.leaderId() >= 0 && each.leaderId() != former);
    } catch (IOException e) {
      return false;
    }
  }

  /** A broker that has been away for long closes its connections, which names no end either. */
  private static long end(Wire wire, TopicPartition rows) {
    var latest = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var question =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(rows, latest)));
    try {
      var answer = (ListOffsetsResponse) wire.ask(question.build());
      return answer.topics().get(0).partitions().get(0).offset();
    } catch (IOException e) {
      return NO_END;
    }
  }
}
