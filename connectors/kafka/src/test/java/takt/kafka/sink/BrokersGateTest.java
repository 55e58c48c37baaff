package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.sink.GateClient.batch;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.kafka.GateWire;
import takt.kafka.SharedBroker;
import takt.kafka.Topics;

/** The gate of real brokers, as {@link GateWire} speaks to it. */
@Timeout(120)
class BrokersGateTest {
  private static final long JOB = 9_001;
  private static final long STRANGER = 9_002;

  @ParameterizedTest
  @CsvSource({
    "compression.type, producer",
    "compression.type, gzip",
    "message.timestamp.type, LogAppendTime"
  })
  void rowsAreHeldUntilAnOpeningOrALaterMark(String setting, String value) throws Exception {
    try (GateClient client = newTopic(Map.of(setting, value))) {
      client.write(batch(JOB, 0, 4, 0));
      var stored = client.write(batch(JOB, 4, 4, 4), batch(JOB, 8, 4, 8), batch(JOB, 12, 4, 12));
      assertThat(stored.baseOffset()).isEqualTo(4);
      assertThat(client.visibleEnd()).isEqualTo(4);
      assertThat(client.passingEnd()).isEqualTo(16);
      var ends = SharedBroker.TOPICS.offsets(client.wire.topic(), 1, OffsetSpec.latest());
      assertThat(ends.get(0).offset()).isEqualTo(16);

      assertThat(client.open(JOB, 10)).isEqualTo(new GateWire.Answer(Errors.NONE, JOB, 8));
      client.open(JOB, 2);
      assertThat(client.visibleEnd()).as("no part of a batch, and no going back").isEqualTo(8);

      client.write(batch(JOB, 16, 4, 8));
      assertThat(client.visibleEnd()).isEqualTo(12);
      client.write(batch(JOB, 20, 1, 0));
      assertThat(client.visibleEnd()).isEqualTo(21);

      assertThat(client.open(JOB, 23)).isEqualTo(new GateWire.Answer(Errors.NONE, -1, -1));
      client.write(batch(JOB, 21, 2, 2), batch(JOB, 23, 2, 4));
      assertThat(client.visibleEnd()).as("opened before it was written").isEqualTo(23);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "4, 4"})
  void aFetchOfHeldRowsWaitsForTheirOpening(long from, long first) throws Exception {
    try (GateClient client = newTopic(Map.of());
        GateClient reader = new GateClient(SharedBroker.TOPICS.connection(), client.wire.topic())) {
      client.write(batch(JOB, 0, 4, 4), batch(JOB, 4, 4, 8));
      var fetch = reader.startFetch(from, 600_000);
      reader.poll(Duration.ofMillis(200));
      assertThat(fetch).isNotDone();
      client.open(JOB, first + 4);
      assertThat(reader.await(fetch)).extracting(RecordBatch::baseOffset).containsExactly(first);
    }
  }

  @Test
  void anotherProducerWaitsAndOpensNothing() throws Exception {
    try (GateClient client = newTopic(Map.of())) {
      client.write(batch(JOB, 0, 4, 4));
      client.write(batch(STRANGER, 0, 100, 0));
      assertThat(client.open(STRANGER, 1_000).holder()).isEqualTo(JOB);
      var refused = client.write(batch(STRANGER, 100, 1, 1));
      assertThat(refused.errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
      assertThat(refused.errorMessage()).contains("producer 9001 holds");
      client.write(batch(JOB, 4, 4, 8));
      assertThat(client.visibleEnd()).isZero();

      client.open(JOB, 4);
      assertThat(client.visibleEnd()).isEqualTo(104);
    }
  }

  @Test
  void aWriteOfSeveralBatchesIsStoredOnceAndInOrder() throws Exception {
    try (GateClient client = newTopic(Map.of())) {
      client.write(batch(JOB, 0, 2, 0), batch(JOB, 2, 2, 0));
      client.write(batch(STRANGER, 0, 1, 0));
      var again = client.write(batch(JOB, 2, 2, 0), batch(JOB, 4, 2, 0));
      assertThat(again.baseOffset() + 4).isEqualTo(client.visibleEnd()).isEqualTo(7);

      var gap = client.write(batch(JOB, 6, 1, 0), batch(JOB, 9, 1, 0), batch(JOB, 7, 1, 0));
      assertThat(gap.errorCode()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
      var mixed = client.write(batch(JOB, 7, 1, 0), batch(STRANGER, 1, 1, 0));
      assertThat(mixed.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
      var nobodys = client.write(batch(RecordBatch.NO_PRODUCER_ID, -1, 1, 1));
      assertThat(nobodys.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
      client.write(batch(JOB, 7, 1, 0));
      assertThat(client.visibleEnd()).isEqualTo(9);
    }
  }

  @Test
  void anOpeningNeedsTheTopicsIdAndTheRightToWrite() throws Exception {
    try (GateClient client = newTopic(Map.of())) {
      client.write(batch(JOB, 0, 4, 4));
      Node leader = client.leader();
      assertThat(GateWire.knowsGate((ListOffsetsResponse) client.ask(leader, GateWire.question())))
          .isTrue();
      assertThat(client.open(leader, Uuid.randomUuid(), JOB, 4).error())
          .isEqualTo(Errors.UNKNOWN_TOPIC_ID);

      var topic = new ResourcePattern(ResourceType.TOPIC, client.wire.topic(), PatternType.LITERAL);
      var read = new AccessControlEntry("User:*", "*", AclOperation.READ, AclPermissionType.ALLOW);
      SharedBroker.ADMIN.createAcls(List.of(new AclBinding(topic, read))).all().get();
      while (client.open(JOB, 0).error() != Errors.TOPIC_AUTHORIZATION_FAILED) {
        Thread.sleep(10);
      }
      assertThat(client.open(JOB, 4).error()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
      assertThat(client.visibleEnd()).isZero();
    }
  }

  @Test
  void aShareGroupGetsNoHeldRow() throws Exception {
    try (GateClient client = newTopic(Map.of())) {
      String topic = client.wire.topic();
      client.write(batch(JOB, 0, 2, 0), batch(JOB, 2, 2, 2));
      var earliest =
          new AlterConfigOp(
              new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET);
      var group = new ConfigResource(ConfigResource.Type.GROUP, topic);
      SharedBroker.ADMIN.incrementalAlterConfigs(Map.of(group, List.of(earliest))).all().get();
      Map<String, Object> settings =
          Map.of("bootstrap.servers", SharedBroker.BOOTSTRAP, "group.id", topic);
      List<Long> offsets = new ArrayList<>();
      try (var consumer =
          new KafkaShareConsumer<>(
              settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        consumer.subscribe(Set.of(topic));
        for (int rows : new int[] {2, 4}) {
          while (offsets.size() < rows) {
            consumer.poll(Duration.ofMillis(50)).forEach(row -> offsets.add(row.offset()));
          }
          consumer.poll(Duration.ofMillis(100)).forEach(row -> offsets.add(row.offset()));
          assertThat(offsets).hasSize(rows);
          client.open(JOB, 4);
        }
      }
    }
  }

  /** Each batch gets a segment, as its time is so far from the one before. */
  @Test
  void compactionStopsAtHeldRows() throws Exception {
    var compacted =
        Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "1");
    try (GateClient client = newTopic(compacted)) {
      for (int row = 0; row < 6; row++) {
        client.write(batch(JOB, row, 1, Math.max(0, row - 2), 1_000L * row));
      }
      List<RecordBatch> open;
      do {
        open = client.await(client.startFetch(0, 0));
      } while (open.get(0).baseOffset() == 0);
      client.poll(Duration.ofMillis(300));
      assertThat(client.await(client.startFetch(0, 0)))
          .as("the last open value is not replaced by a held one")
          .extracting(RecordBatch::baseOffset)
          .containsExactly(2L);
      assertThat(client.visibleEnd()).isEqualTo(3);
    }
  }

  @Test
  void followersNewLeadersAndRestartsHoldRowsUntilTheyAreReleased(@TempDir Path dir)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, -1)) {
      brokers.start();
      try (Topics topics = new Topics(brokers.inside())) {
        var topic = new NewTopic("out", Map.of(0, List.of(2, 1, 0)));
        topics.admin().createTopics(List.of(topic)).all().get();
      }
      try (GateClient client = new GateClient(brokers.inside(), "out")) {
        client.write(batch(JOB, 0, 4, 0), batch(JOB, 4, 4, 4), batch(JOB, 8, 4, 8));
        client.write(batch(STRANGER, 0, 100, 0));
        client.write(batch(JOB, 12, 4, 8));
        client.write(batch(STRANGER, 100, 100, 0));
        for (Node copy : client.wire.copies(0)) {
          assertThat(client.visibleEnd(copy, 216)).as("%s", copy).isEqualTo(8);
        }
        brokers.stopLast();
      }
      try (GateClient client = new GateClient(brokers.inside(), "out")) {
        assertThat(client.visibleEnd(client.leader(), 216)).isEqualTo(8);
        client.open(JOB, 12);
        assertThat(client.visibleEnd()).isEqualTo(112);
      }
      brokers.stop();
      brokers.start();
      try (GateClient client = new GateClient(brokers.inside(), "out")) {
        client.write(batch(STRANGER, 200, 1, 0));
        assertThat(client.visibleEnd()).isEqualTo(8);

        assertThat(HeldRows.releaseAll(brokers.inside(), "out")).isOne();
        for (Node copy : client.wire.copies(0)) {
          while (client.visibleEnd(copy, 217) < 217) {
            Thread.sleep(10);
          }
        }
        client.write(batch(JOB, 16, 4, 4));
        assertThat(client.visibleEnd()).as("a restored job is held again").isEqualTo(217);
      }
    }
  }

  private static GateClient newTopic(Map<String, String> settings) throws Exception {
    String topic = SharedBroker.createTopic(SharedBroker.newName(), 1, settings);
    return new GateClient(SharedBroker.TOPICS.connection(), topic);
  }
}
