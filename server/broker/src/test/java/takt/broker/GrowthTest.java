package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers are added to one or two that go on running, with the list that they began with. */
@Timeout(240)
class GrowthTest {
  private static final TopicPartition INPUT = new TopicPartition("input", 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyTopicGetsThreeReplicasWhileItIsWritten(int founders, @TempDir Path root)
      throws Exception {
    List<Ensemble.Member> members = BrokerProcesses.onFreePorts(3).members();
    String id = Ensemble.newClusterId(founders);
    Map<String, Object> client = Map.of("bootstrap.servers", members.get(0).clientAddress());
    try (var first = new BrokerProcesses(root, new Ensemble(id, members.subList(0, founders)));
        var all = new BrokerProcesses(root, new Ensemble(id, members))) {
      for (int index = 0; index < founders; index++) {
        first.start(index);
      }
      first.awaitReady();
      int sent = 0;
      try (Admin admin = Admin.create(client);
          var producer =
              new KafkaProducer<>(client, new IntegerSerializer(), new IntegerSerializer())) {
        admin.createTopics(List.of(byDefault(INPUT.topic(), 1), byDefault("wide", 40))).all().get();
        admin.alterConsumerGroupOffsets("g", Map.of(INPUT, new OffsetAndMetadata(0))).all().get();
        admin.fenceProducers(List.of("t")).all().get();
        for (int index = founders; index < 3; index++) {
          all.start(index);
        }
        do {
          producer.send(new ProducerRecord<>(INPUT.topic(), sent++)).get();
        } while (!holds(() -> areAllSafe(admin)));
        assertThat(names(admin)).contains("__consumer_offsets", "__transaction_state");

        var made = admin.createTopics(List.of(byDefault("later", 1)));
        assertThat(made.replicationFactor("later").get()).isEqualTo(3);
      }

      // The first broker's copy is no longer the only one.
      first.kill(0);
      BrokerProcesses.delete(all.dir(0).resolve("topics").resolve(INPUT.toString()));
      all.start(0);
      all.awaitReady();
      assertThat(consume(client, sent)).isSorted().doesNotHaveDuplicates().hasSize(sent);
    }
  }

  private static NewTopic byDefault(String name, int partitions) {
    return new NewTopic(name, Optional.of(partitions), Optional.empty());
  }

  private static boolean holds(Callable<Boolean> question) throws Exception {
    try {
      return question.call();
    } catch (ExecutionException aNewBrokerLags) {
      return false;
    }
  }

  private static Set<String> names(Admin admin) throws Exception {
    return admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
  }

  private static boolean areAllSafe(Admin admin) throws Exception {
    Set<String> names = names(admin);
    var topics = names.stream().map(it -> new ConfigResource(ConfigResource.Type.TOPIC, it));
    return names.size() == 4
        && admin.describeTopics(names).allTopicNames().get().values().stream()
            .flatMap(topic -> topic.partitions().stream())
            .allMatch(partition -> partition.isr().size() == 3)
        && admin.describeConfigs(topics.toList()).all().get().values().stream()
            .allMatch(settings -> settings.get(Growth.MIN_IN_SYNC).value().equals("2"));
  }

  private static List<Integer> consume(Map<String, Object> client, int count) {
    List<Integer> values = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(client, new IntegerDeserializer(), new IntegerDeserializer())) {
      consumer.assign(List.of(INPUT));
      consumer.seekToBeginning(List.of(INPUT));
      while (values.size() < count) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }
}
