package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.commands.cluster.LocalCluster;
import takt.tools.bench.BenchCluster;

/** A cluster grows from one broker to three under a running job. */
@Timeout(300)
class GrownBrokersTest {
  private static final String PAYMENT =
      """
      {"txn_id":%d,"time_ms":1735689600000,"card":4,"merchant":9,"amount_cents":900,"mcc":5411,\
      "country":840,"channel":1}
      """;
  private static final String THROTTLED = "leader.replication.throttled.replicas";

  @Test
  void aJobTakesInputAndSaysSoWhileItsTopicsGetThreeReplicas(@TempDir Path dir) throws Exception {
    var options = LocalCluster.Options.workers(1).withCores(1).temporary();
    try (var cluster = new KafkaCluster(LocalCluster.up(dir, options.withKafka(1)))) {
      cluster.submitFraud("pay", cluster.address("in") + "?partitions=2", cluster.address("out"));
      pay(cluster, 1);
      addTopicThatIsCopiedSlowly(cluster, "slow");

      LocalCluster grown = LocalCluster.up(dir, options.withKafka(3));
      try {
        BenchCluster.await("the notice", () -> status(cluster).contains("add replicas"));
        pay(cluster, 2);
        var made = cluster.topics.createIfMissing("later", 1, Map.of());
        assertThat(made.partitions().get(0).replicas()).hasSize(3);

        set(cluster, new ConfigResource(ConfigResource.Type.TOPIC, "slow"), THROTTLED, "");
        BenchCluster.await("three replicas", () -> areAllSafe(cluster));
        BenchCluster.await("the notice's end", () -> status(cluster).isEmpty());
        pay(cluster, 3);
        assertThat(cluster.topics.names()).contains("in", "out", "out._batches");
      } finally {
        grown.down();
      }
    }
  }

  private static String status(KafkaCluster cluster) {
    return cluster.client.inspect("pay").waitingFor();
  }

  private static void pay(KafkaCluster cluster, int id) {
    BenchCluster.await(
        "an acknowledgement",
        () -> {
          int status = cluster.ingestOnce("pay", "key-" + id, PAYMENT.formatted(id)).statusCode();
          assertThat(status).isNotIn(400, 409);
          return status == 200;
        });
    BenchCluster.await("its row", () -> cluster.client.inspect("pay").records() == id);
  }

  private static boolean areAllSafe(KafkaCluster cluster) {
    try {
      for (String name : cluster.topics.names()) {
        if (!cluster.topics.settings(name).getOrDefault("min.insync.replicas", "").equals("2")
            || cluster.topics.describe(name).orElseThrow().partitions().stream()
                .anyMatch(partition -> partition.isr().size() < 3)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A throttled leader still gives a fetch of up to 4 MB every 11 s. */
  private static void addTopicThatIsCopiedSlowly(KafkaCluster cluster, String topic)
      throws Exception {
    var unused = cluster.topics.createIfMissing(topic, 1, Map.of(THROTTLED, "*"));
    var broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
    set(cluster, broker, "leader.replication.throttled.rate", "1000");
    Map<String, Object> client = Map.of("bootstrap.servers", cluster.local.kafka());
    try (var producer =
        new KafkaProducer<>(client, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int i = 0; i < 200; i++) {
        producer.send(new ProducerRecord<>(topic, new byte[500_000])).get();
      }
    }
  }

  private static void set(KafkaCluster cluster, ConfigResource of, String setting, String value)
      throws IOException {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    cluster.topics.askAnyBroker(
        "set " + setting, any -> any.incrementalAlterConfigs(Map.of(of, List.of(change))).all());
  }
}
