package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On Takt's brokers, no change makes a topic lose what it acknowledges. */
@Timeout(120)
class SafeSettingsTest {
  private static BrokerProcesses brokers;
  private static Admin admin;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    brokers = new BrokerProcesses(root, 2);
    brokers.start(0, 1);
    brokers.awaitReady();
    admin = Admin.create(Map.of("bootstrap.servers", brokers.ensemble.bootstrap()));
    var risky = new NewTopic("risky", 1, (short) 1).configs(Map.of("flush.messages", "9"));
    admin.createTopics(List.of(new NewTopic("input", 1, (short) 2), risky)).all().get();
  }

  @AfterAll
  static void stop() {
    admin.close();
    brokers.close();
  }

  @ParameterizedTest
  @CsvSource({
    "TOPIC, input, min.insync.replicas, 1, 2",
    "TOPIC, input, flush.messages, 1000, 1",
    "TOPIC, input, unclean.leader.election.enable, TRUE, false",
    "TOPIC, risky, flush.messages, 10, 1",
    "BROKER, '', min.insync.replicas, 1, 2",
    "BROKER, '', log.flush.interval.messages, 1000, 1",
    "BROKER, 0, log.flush.interval.messages, 1000, 1",
    "BROKER, '', unclean.leader.election.enable, true, false",
    "BROKER, '', log.cleanup.policy, 'delete,compact', delete",
    "BROKER, '', log.retention.bytes, 1000000, -1",
    "BROKER, '', log.retention.ms, 60000, 604800000"
  })
  void anUnsafeValueIsRefusedByNameAndASafeOneIsTaken(
      ConfigResource.Type type, String of, String setting, String unsafe, String safe)
      throws Exception {
    var resource = new ConfigResource(type, of);
    assertThatThrownBy(() -> set(resource, setting, unsafe))
        .hasCauseInstanceOf(PolicyViolationException.class)
        .hasMessageContaining(setting + "=" + unsafe);
    set(resource, setting, safe);
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms, 60000, 120000",
    "retention.bytes, 1000000, 2000000",
    "cleanup.policy, compact, 'compact,delete'"
  })
  void aTopicDropsRecordsSoonerOnlyIfNoJobHoldsItOrItDoesSoAlready(
      String setting, String unsafe, String other) throws Exception {
    String name = "held-" + setting;
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 2))).all().get();
    String group = "takt-hold-" + setting;
    var hold = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(0));
    holdOnceKnown(group, hold);
    assertThatThrownBy(() -> set(topic, setting, unsafe))
        .hasCauseInstanceOf(PolicyViolationException.class)
        .hasMessageContainingAll(setting + "=" + unsafe, group);
    set(topic, "retention.ms", "604800000");
    set(new ConfigResource(ConfigResource.Type.TOPIC, "risky"), setting, unsafe);

    admin.deleteConsumerGroups(List.of(group)).all().get();
    set(topic, setting, unsafe);
    // Both brokers know of the change once they know of a later one.
    for (String broker : List.of("0", "1")) {
      var each = new ConfigResource(ConfigResource.Type.BROKER, broker);
      String mark = "" + (1_000_000 + setting.length());
      set(each, "leader.replication.throttled.rate", mark);
      while (!mark.equals(valueOf(each, "leader.replication.throttled.rate"))) {
        Thread.sleep(10);
      }
    }
    admin.alterConsumerGroupOffsets(group, hold).all().get();
    set(topic, setting, other);
  }

  @Test
  void aPartitionKeepsTwoReplicas() throws Exception {
    assertThatThrownBy(() -> move("input", 1)).hasMessageContaining("Name two brokers or more");
    move("input", 1, 0);
    move("risky", 1);
    var input = admin.describeTopics(List.of("input")).topicNameValues().get("input").get();
    assertThat(input.partitions().get(0).replicas()).hasSize(2);
  }

  private static String valueOf(ConfigResource of, String setting) throws Exception {
    ConfigEntry entry = admin.describeConfigs(List.of(of)).values().get(of).get().get(setting);
    return entry == null ? "" : entry.value();
  }

  private static void move(String topic, Integer... replicas) throws Exception {
    var target = Optional.of(new NewPartitionReassignment(List.of(replicas)));
    admin.alterPartitionReassignments(Map.of(new TopicPartition(topic, 0), target)).all().get();
  }

  private static void set(ConfigResource of, String setting, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(of, List.of(change))).all().get();
  }

  /** The group's broker may hear of a new topic later than the controller has answered. */
  private static void holdOnceKnown(String group, Map<TopicPartition, OffsetAndMetadata> hold)
      throws Exception {
    while (true) {
      try {
        admin.alterConsumerGroupOffsets(group, hold).all().get();
        return;
      } catch (ExecutionException e) {
        assertThat(e).hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
        Thread.sleep(10);
      }
    }
  }
}
