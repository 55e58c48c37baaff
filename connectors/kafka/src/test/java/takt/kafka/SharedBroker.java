package takt.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Exit;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.Ensemble;
import takt.testsupport.ReservedPorts;

/** One real broker in this process, for all of the module's tests. It also has a SASL port. */
public final class SharedBroker {
  public static final String PASSWORD = "hunter2-xyzzy";
  public static final String BOOTSTRAP;
  public static final String SASL_BOOTSTRAP;
  public static final Topics TOPICS;
  public static final Admin ADMIN;

  private static final Path DIR;
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final Producer<byte[], byte[]> PRODUCER;

  static {
    try {
      int[] ports = freePorts(4);
      var member = new Ensemble.Member("127.0.0.1", ports[0], ports[1], ports[2]);
      BOOTSTRAP = member.clientAddress();
      SASL_BOOTSTRAP = "127.0.0.1:" + ports[3];
      Path dir = Files.createTempDirectory(Path.of("target"), "broker");
      DIR = dir;
      Runtime.getRuntime().addShutdownHook(new Thread(() -> delete(dir)));
      var ensemble = new Ensemble(Ensemble.newClusterId(1), List.of(member));
      Map<String, String> settings =
          new HashMap<>(
              Map.of(
                  "listeners",
                  "CLIENT://%s,CONTROLLER://127.0.0.1:%d,LOGIN://%s"
                      .formatted(BOOTSTRAP, ports[1], SASL_BOOTSTRAP),
                  "listener.security.protocol.map",
                  "CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:SASL_PLAINTEXT",
                  "sasl.enabled.mechanisms",
                  "PLAIN",
                  "listener.name.login.plain.sasl.jaas.config",
                  "org.apache.kafka.common.security.plain.PlainLoginModule required user_ann=\"%s\";"
                      .formatted(PASSWORD),
                  "share.coordinator.state.topic.replication.factor",
                  "1",
                  "share.coordinator.state.topic.min.isr",
                  "1",
                  "authorizer.class.name",
                  "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                  "allow.everyone.if.no.acl.found",
                  "true",
                  "log.cleaner.backoff.ms",
                  "100",
                  "log.message.timestamp.after.max.ms",
                  String.valueOf(Long.MAX_VALUE)));
      settings.put("alter.config.policy.class.name", AnySetting.class.getName());
      Broker.start(new BrokerOptions(dir, 0, ensemble, Optional.empty(), false), settings);
      TOPICS = new Topics(new KafkaConnection(BOOTSTRAP, Map.of()));
      ADMIN = TOPICS.admin();
      PRODUCER = producer(Map.of());
    } catch (IOException | InterruptedException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  private SharedBroker() {}

  /** Lets a test make a topic unsafe, as a user's brokers would. */
  public static final class AnySetting implements AlterConfigPolicy {
    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void validate(RequestMetadata change) {}

    @Override
    public void close() {}
  }

  /** Where the broker keeps a partition's segments. */
  public static Path folder(String topic, int partition) {
    return DIR.resolve("topics").resolve(topic + "-" + partition);
  }

  public static String newName() {
    return "topic" + NAMES.incrementAndGet();
  }

  public static String newTopic(int partitions) throws Exception {
    return createTopic(newName(), partitions, Map.of());
  }

  /**
   * Returns once the broker leads this topic, and not a deleted one of the same name. It describes
   * a topic sooner. It would then refuse a producer's first request and take the second, after
   * which the first is out of order until the producer gives up.
   */
  public static String createTopic(String name, int partitions, Map<String, String> settings)
      throws Exception {
    var topic = new NewTopic(name, partitions, (short) 1).configs(settings);
    Uuid id = ADMIN.createTopics(List.of(topic)).topicId(name).get();
    while (TOPICS.describe(name).filter(known -> known.topicId().equals(id)).isEmpty()) {
      Thread.sleep(10);
    }
    var unused = TOPICS.offsets(name, partitions, OffsetSpec.latest());
    return name;
  }

  /**
   * Returns once the broker knows of it too, which is a moment after the controller has answered.
   */
  public static void deleteTopic(String name) throws Exception {
    ADMIN.deleteTopics(List.of(name)).all().get();
    while (TOPICS.exists(name)) {
      Thread.sleep(10);
    }
  }

  /** Denies every login all rights on a topic, and returns once the broker does so. */
  public static void hide(String topic) throws Exception {
    var resource = new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
    var nobody = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY);
    ADMIN.createAcls(List.of(new AclBinding(resource, nobody))).all().get();
    while (ADMIN.listTopics().names().get().contains(topic)) {
      Thread.sleep(10);
    }
  }

  public static String address(String topic, String options) {
    return "kafka://" + BOOTSTRAP + "/" + topic + "?" + options;
  }

  public static Producer<byte[], byte[]> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", BOOTSTRAP);
    all.put("metadata.max.age.ms", 200);
    all.put("retry.backoff.ms", 10);
    return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public static ProducerRecord<byte[], byte[]> record(
      String topic, int partition, long timeMs, String value) {
    return new ProducerRecord<>(
        topic, partition, timeMs, null, value == null ? null : value.getBytes(UTF_8));
  }

  public static void send(String topic, int partition, long timeMs, String value) throws Exception {
    PRODUCER.send(record(topic, partition, timeMs, value)).get();
  }

  /** All that a {@code read_committed} consumer sees now, partition by partition. */
  public static List<ConsumerRecord<byte[], byte[]>> consume(String topic) throws IOException {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    int count = TOPICS.describe(topic).orElseThrow().partitions().size();
    var ends = TOPICS.offsets(topic, count, OffsetSpec.latest());
    try (var consumer = TOPICS.connection().consumer()) {
      for (var partition : Topics.partitions(topic, count)) {
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        while (consumer.position(partition) < ends.get(partition.partition()).offset()) {
          consumer.poll(Duration.ofMillis(50)).forEach(records::add);
        }
      }
    }
    return records;
  }

  public static List<String> values(String topic) throws IOException {
    return consume(topic).stream().map(record -> new String(record.value(), UTF_8)).toList();
  }

  public static int[] freePorts(int count) throws IOException {
    int[] ports = new int[count];
    for (int i = 0; i < count; i++) {
      ports[i] = ReservedPorts.take();
    }
    return ports;
  }

  private static void delete(Path dir) {
    // The broker still runs, and would end the process with an error once it misses a file.
    Exit.setHaltProcedure((status, message) -> {});
    try {
      Utils.delete(dir.toFile());
    } catch (IOException e) {
      System.err.println("Left behind: " + dir);
    }
  }

  /** Returns once the broker shows the new value. */
  public static void set(String topic, String setting, String value) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    ADMIN.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    while (!value.equals(TOPICS.settings(topic).get(setting))) {
      Thread.sleep(10);
    }
  }
}
