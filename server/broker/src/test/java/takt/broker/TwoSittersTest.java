package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Five real brokers, of which the last two are starved, one more than the other. */
@Timeout(240)
@EnabledIfSystemProperty(named = "takt.slow", matches = "true")
class TwoSittersTest {
  private static final Map<Integer, List<Integer>> COPIES =
      Map.of(0, List.of(1, 2, 3), 1, List.of(2, 1, 4), 2, List.of(0, 3, 4));

  @Test
  void aPartitionThatHasBothKeepsTheQuicker(@TempDir Path root) throws Exception {
    List<Process> starvers = new ArrayList<>();
    try (BrokerProcesses brokers = new BrokerProcesses(root, 5)) {
      brokers.start(0, 1, 2, 3, 4);
      brokers.awaitReady();
      Map<String, Object> client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
      try (Admin admin = Admin.create(client);
          var producer =
              new KafkaProducer<>(client, new IntegerSerializer(), new IntegerSerializer())) {
        admin.createTopics(List.of(new NewTopic("input", COPIES))).all().get();
        starvers.add(starve(brokers, 3, "0.09"));
        produceUntil(producer, admin, List.of(Set.of(1, 2), Set.of(1, 2, 4), Set.of(0, 4)));
        starvers.add(starve(brokers, 4, "0.6"));
        produceUntil(producer, admin, List.of(Set.of(1, 2), Set.of(1, 2), Set.of(0, 3)));
      } finally {
        starvers.forEach(Process::destroyForcibly);
      }
    }
  }

  private static Process starve(BrokerProcesses brokers, int broker, String frozenSeconds)
      throws IOException {
    String loop = "while kill -STOP $0; do sleep $1; kill -CONT $0; sleep 0.03; done";
    return new ProcessBuilder("sh", "-c", loop, "" + brokers.pid(broker), frozenSeconds).start();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Only the sets matter.
  private static void produceUntil(
      KafkaProducer<Integer, Integer> producer, Admin admin, List<Set<Integer>> wanted)
      throws Exception {
    long untilNanos = System.nanoTime() + 90_000_000_000L;
    while (!inSync(admin).equals(wanted) && System.nanoTime() - untilNanos < 0) {
      for (int round = 0; round < 20; round++) {
        COPIES.keySet().forEach(each -> producer.send(new ProducerRecord<>("input", each, 0, 0)));
        Thread.sleep(20);
      }
    }
    assertThat(System.nanoTime() - untilNanos).as("the sets are %s", inSync(admin)).isNegative();
  }

  private static List<Set<Integer>> inSync(Admin admin) throws Exception {
    return admin
        .describeTopics(List.of("input"))
        .allTopicNames()
        .get()
        .get("input")
        .partitions()
        .stream()
        .map(each -> each.isr().stream().map(Node::id).collect(Collectors.toSet()))
        .toList();
  }
}
