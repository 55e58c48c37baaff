package takt.cli.rights;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.cli.rights.TlsBrokers.Outcome;
import takt.tools.bench.BenchCluster;

/** What a client with its own certificate can and cannot do on a broker. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit calls start first.
class ClientRightsTest {
  private static final String CUTS = "takt-cuts-input-AAAAAAAAAAAAAAAAAAAAAA";

  private static TlsBrokers brokers;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    brokers = new TlsBrokers(dir, 1).start(Map.of());
    brokers.createTopics("input", "output", "output._batches", "output._claims", "other", CUTS);
  }

  @AfterAll
  static void stop() throws IOException {
    brokers.close();
  }

  @Test
  void aClientWritesAndReadsItsTopics() throws Exception {
    Properties client =
        brokers.client(
            "shop", "--write=output", "--read=output", "--group=shop-*", "--transactional-id=tx");
    send(brokers.node(), "output._batches", "batch 0");
    send(client, "output", "plain");
    try (Producer<String, String> producer =
        new KafkaProducer<>(with(client, "transactional.id", "tx"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("output", "in a transaction")).get();
      producer.commitTransaction();
    }
    assertThat(read(client, "shop-1", "output", 2)).containsExactly("plain", "in a transaction");
    assertThat(read(with(client, "group.protocol", "consumer"), "shop-2", "output._batches", 1))
        .containsExactly("batch 0");
    assertThat(brokers.command("list").text())
        .contains(
            "shop\tgroup shop-*, read output, read output._batches, transactional-id tx, write output\n");
  }

  @Test
  void aClientCanDoNothingElse() throws Exception {
    Properties client = brokers.client("till", "--write=input", "--read=output", "--group=till");
    send(client, "input", "kept");
    for (String topic : List.of(CUTS, "other", "output", "output._batches", "new")) {
      assertDenied(() -> send(client, topic, "forged"));
    }
    for (String topic : List.of(CUTS, "other", "input", "output._claims")) {
      assertDenied(() -> read(client, "till", topic, 1));
    }
    assertDenied(() -> read(client, "takt-hold-1", "output", 1));
    try (Producer<String, String> producer =
        new KafkaProducer<>(with(client, "transactional.id", "takt-touch-1"))) {
      assertDenied(producer::initTransactions);
    }
    var input = new TopicPartition("input", 0);
    var shorter =
        List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "1"), AlterConfigOp.OpType.SET));
    var more = new ConfigEntry("num.io.threads", "33");
    var offset = Map.of(new TopicPartition("output", 0), new OffsetAndMetadata(0));
    var everything =
        new Rights(List.of(), List.of("other"), List.of(), List.of()).aclsFor("User:*");
    try (Admin admin = Admin.create(client)) {
      assertThat(admin.listTopics().names().get())
          .containsOnly("input", "output", "output._batches");
      Stream.of(
              admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(1))).all(),
              admin.deleteTopics(List.of("input")).all(),
              admin.createTopics(List.of(new NewTopic("new", 1, (short) 1))).all(),
              admin.createPartitions(Map.of("input", NewPartitions.increaseTo(2))).all(),
              admin
                  .incrementalAlterConfigs(
                      Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "input"), shorter))
                  .all(),
              admin
                  .incrementalAlterConfigs(
                      Map.of(
                          new ConfigResource(ConfigResource.Type.BROKER, "0"),
                          List.of(new AlterConfigOp(more, AlterConfigOp.OpType.SET))))
                  .all(),
              admin.alterClientQuotas(List.of(quota("input", "takt", 1e15))).all(),
              admin.createAcls(everything).all(),
              admin.deleteAcls(List.of(AclBindingFilter.ANY)).all(),
              admin.alterConsumerGroupOffsets("takt-hold-1", offset).all(),
              admin.deleteConsumerGroups(List.of("takt-hold-1")).all())
          .forEach(answer -> assertDenied(answer::get));
    }
    assertThat(read(brokers.node(), "takt-any", "input", 1)).containsExactly("kept");
  }

  @Test
  @EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat")
  void kcatWorksWithItsFileWithinItsRights() throws Exception {
    brokers.createTopics("lines");
    brokers.client("cat", "--write=lines", "--read=lines", "--group=cats");
    assertThat(kcat("-P", "-t", "lines", "-X", "enable.idempotence=true").exit()).isZero();
    assertThat(kcat("-C", "-t", "lines", "-e", "-q").text()).endsWith("\na line\n");
    assertThat(kcat("-G", "cats", "-X", "auto.offset.reset=earliest", "-c1", "-q", "lines").text())
        .endsWith("\na line\n");
    assertThat(kcat("-P", "-t", CUTS).text()).contains("Topic authorization failed");
    assertThat(kcat("-C", "-t", "other", "-e").text()).contains("Topic authorization failed");
    assertThat(kcat("-G", "takt-hold-1", "lines").text()).contains("Group authorization failed");
  }

  @Test
  void aRevokedClientLosesItsRightsForGood() throws Exception {
    brokers.createTopics("leaked");
    Properties old = brokers.client("thief", "--write=leaked");
    try (Producer<String, String> open = new KafkaProducer<>(old)) {
      open.send(new ProducerRecord<>("leaked", "before")).get();
      brokers.revoke("thief");
      assertDenied(() -> open.send(new ProducerRecord<>("leaked", "after")).get());
    }
    Files.move(brokers.dir.resolve("thief"), brokers.dir.resolve("stolen"));
    send(brokers.client("thief", "--write=leaked"), "leaked", "new");
    assertDenied(() -> send(old, "leaked", "again"));
    assertThat(read(brokers.node(), "any", "leaked", 2)).containsExactly("before", "new");
  }

  /** Takt's own producers have the id "takt", and are exempt. */
  @ParameterizedTest
  @ValueSource(strings = {"any", "takt"})
  void aTopicsQuotaSlowsAClientWhateverItCallsItself(String id) throws Exception {
    String topic = "busy-" + id;
    brokers.createTopics(topic);
    try (Admin admin = Admin.create(brokers.node())) {
      admin
          .alterClientQuotas(List.of(quota(topic, "takt", 1e15), quota(topic, "", 1e5)))
          .all()
          .get();
    }
    assertThat(throttleMs(with(brokers.client(topic, "--write=" + topic), "client.id", id), topic))
        .isPositive();
    assertThat(throttleMs(with(brokers.node(), "client.id", "takt"), topic)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--write=" + CUTS,
        "--read=" + CUTS + ".schemas",
        "--read=takt-keys-a-AAAAAAAAAAAAAAAAAAAAAA",
        "--write=output._batches",
        "--read=output._claims",
        "--read=__consumer_offsets",
        "--write=*",
        "--group=takt-hold-1",
        "--group=*",
        "--group=ta*",
        "--transactional-id=takt*"
      })
  void rightsOnWhatIsTaktsAreRefused(String right) {
    Path folder = brokers.dir.resolve("greedy");
    Outcome refused = brokers.create("greedy", folder, "--read=output", right);
    assertThat(refused.exit()).isOne();
    assertThat(refused.text()).contains("'" + right.substring(right.indexOf('=') + 1) + "'");
    assertThat(folder).doesNotExist();
    assertThat(brokers.command("list").text()).doesNotContain("greedy");
  }

  @Test
  void aClientsFilesAreItsOwn() throws Exception {
    brokers.client("first", "--write=input");
    String nodesKey = Files.readAllLines(brokers.tls.identity()).get(2);
    try (Stream<Path> files = Files.list(brokers.dir.resolve("first"))) {
      assertThat(files)
          .hasSize(4)
          .allSatisfy(file -> assertThat(file).content().doesNotContain(nodesKey));
    }
    assertThat(brokers.create("second", brokers.dir.resolve("keys"), "--write=input").text())
        .contains("is not empty");
    assertThat(brokers.create("first", brokers.dir.resolve("again"), "--write=input").text())
        .contains("there is a client 'first' already");
    assertThat(brokers.create("x,CN=Takt node", brokers.dir.resolve("x"), "--write=input").text())
        .contains("cannot name a client");
    assertThat(brokers.command("revoke", "second").text()).contains("there is no client");
  }

  static void assertDenied(ThrowingCallable act) {
    assertThatThrownBy(act)
        .satisfiesAnyOf(
            e -> assertThat(e).isInstanceOf(AuthorizationException.class),
            e -> assertThat(e).hasRootCauseInstanceOf(AuthorizationException.class));
  }

  static void send(Properties client, String topic, String value) throws Exception {
    try (Producer<String, String> producer = new KafkaProducer<>(client)) {
      producer.send(new ProducerRecord<>(topic, value)).get();
    }
  }

  static List<String> read(Properties client, String group, String topic, int count) {
    List<String> values = new ArrayList<>();
    try (var consumer = new KafkaConsumer<String, String>(with(client, "group.id", group))) {
      consumer.subscribe(List.of(topic));
      BenchCluster.await(
          count + " records in " + topic,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(each -> values.add(each.value()));
            return values.size() >= count;
          });
      consumer.commitSync();
    }
    return values;
  }

  static Properties with(Properties settings, String name, String value) {
    Properties more = new Properties();
    more.putAll(settings);
    more.put(name, value);
    return more;
  }

  private static double throttleMs(Properties client, String topic) throws Exception {
    try (Producer<String, String> producer = new KafkaProducer<>(client)) {
      for (int i = 0; i < 3; i++) {
        producer.send(new ProducerRecord<>(topic, "x".repeat(100_000))).get();
      }
      return producer.metrics().values().stream()
          .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
          .mapToDouble(metric -> (Double) metric.metricValue())
          .sum();
    }
  }

  /** As Takt sets it. An empty id stands for every other one. */
  @SuppressWarnings("NullAway") // Kafka takes null for the default.
  private static ClientQuotaAlteration quota(String topic, String id, double rate) {
    Map<String, String> entity = new HashMap<>();
    entity.put(ClientQuotaEntity.USER, "takt-topic-" + topic);
    entity.put(ClientQuotaEntity.CLIENT_ID, id.isEmpty() ? null : id);
    return new ClientQuotaAlteration(
        new ClientQuotaEntity(entity),
        List.of(new ClientQuotaAlteration.Op("producer_byte_rate", rate)));
  }

  private static Outcome kcat(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("kcat", "-F"));
    command.add(brokers.dir.resolve("cat/librdkafka.properties").toString());
    command.addAll(List.of(arguments));
    Path in = Files.writeString(brokers.dir.resolve("kcat-input"), "a line\n");
    Process kcat =
        new ProcessBuilder(command).redirectInput(in.toFile()).redirectErrorStream(true).start();
    String out = new String(kcat.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(kcat.onExit().join().exitValue(), out);
  }
}
