package takt.broker;

import static org.apache.kafka.common.protocol.Errors.CORRUPT_MESSAGE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker gets batches in the orders that a change of leader causes. */
@Timeout(120)
class SequenceGapsTest {
  private static final short BY_NAME = 7;
  private static final short BY_ID = 13;
  private static BrokerProcesses brokers;
  private static Uuid topicId;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    brokers = new BrokerProcesses(root, 1);
    brokers.start(0);
    brokers.awaitReady();
    Map<String, Object> client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
    try (var producer =
        new KafkaProducer<>(client, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("input", 0, null, "first")).get();
    }
    topicId =
        new LogFolder(brokers.dir(0)).metadata().partitions().byLog().get("input-0").topicId();
  }

  @AfterAll
  static void stop() {
    brokers.close();
  }

  @Test
  void librdkafkaIsToldToTryAgainAfterAGap() throws IOException {
    assertThat(send("librdkafka", 101, 0, 2, 1, 2))
        .containsExactly(NONE, NOT_ENOUGH_REPLICAS, NONE, NONE);
  }

  @Test
  void aFirstBatchThatIsOvertakenIsStillTaken() throws IOException {
    assertThat(send("confluent-kafka-python", 102, 1, 0, 1))
        .containsExactly(NOT_ENOUGH_REPLICAS, NONE, NONE);
  }

  @Test
  void aProducerThatWasForgottenGoesOnFromItsEarliestBatch() throws IOException {
    assertThat(send("librdkafka", 103, 8, 7)).containsOnly(NOT_ENOUGH_REPLICAS);
    assertThat(send("librdkafka", 103, 8, 7, 8)).containsExactly(NOT_ENOUGH_REPLICAS, NONE, NONE);
  }

  /** A producer that has run out of {@code retries} leaves a gap that it never fills. */
  @Test
  void aGapThatStaysGetsKafkasAnswer() throws IOException {
    assertThat(send("librdkafka", 106, 0, 2, 3, 2))
        .containsExactly(
            NONE, NOT_ENOUGH_REPLICAS, NOT_ENOUGH_REPLICAS, OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(send("librdkafka", 107, 7, 8, 8))
        .containsExactly(NOT_ENOUGH_REPLICAS, NOT_ENOUGH_REPLICAS, NONE);
  }

  @Test
  void aBatchThatOvertakesAgainAfterAnEarlierOneCameIsToldAgain() throws IOException {
    assertThat(send("librdkafka", 108, 0, 3, 1, 3, 2, 3))
        .containsExactly(NONE, NOT_ENOUGH_REPLICAS, NONE, NOT_ENOUGH_REPLICAS, NONE, NONE);
  }

  /** So does a broker that does not lead yet, or is short of replicas or of room. */
  @ParameterizedTest
  @ValueSource(shorts = {BY_NAME, BY_ID})
  void anEarlierBatchCountsThoughItIsRefusedBeforeItsSequenceIsChecked(short version)
      throws IOException {
    long producer = 200L + version;
    MemoryRecords damaged = batch(producer, 0, 1);
    damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) 99);
    List<Errors> answers = new ArrayList<>();
    try (Wire wire = new Wire(brokers.ensemble.members().get(0))) {
      wire.greet("librdkafka");
      MemoryRecords third = batch(producer, 0, 2);
      for (MemoryRecords batch : List.of(batch(producer, 0, 0), third, damaged, third)) {
        answers.add(Errors.forCode(append(wire, version, batch).errorCode()));
      }
    }

    assertThat(answers)
        .containsExactly(NONE, NOT_ENOUGH_REPLICAS, CORRUPT_MESSAGE, NOT_ENOUGH_REPLICAS);
  }

  /** The earlier batch is sent again too, but while the other broker leads. */
  @Test
  void aBatchThatComesAgainAfterTheLeadWasAwayIsToldAgain(@TempDir Path root) throws Exception {
    try (BrokerProcesses two = new BrokerProcesses(root, 2)) {
      two.start(0, 1);
      two.awaitReady();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", two.ensemble.bootstrap()))) {
        var topic = new NewTopic("input", Map.of(0, List.of(0)));
        admin.createTopics(List.of(topic.configs(Map.of("min.insync.replicas", "1")))).all().get();
        assertThat(answerOfLeader(two, 0)).isEqualTo(NONE);
        assertThat(answerOfLeader(two, 2)).isEqualTo(NOT_ENOUGH_REPLICAS);
        moveTo(admin, 1);
        moveTo(admin, 0);

        assertThat(answerOfLeader(two, 2)).isEqualTo(NOT_ENOUGH_REPLICAS);
      }
    }
  }

  /** Takt's own sink counts on both answers. */
  @Test
  void otherClientsGetKafkasAnswers() throws IOException {
    assertThat(send("apache-kafka-java", 104, 5, 7))
        .containsExactly(NONE, OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** librdkafka takes a new epoch after a timeout, and may then repeat a record on purpose too. */
  @Test
  void aBatchThatComesAgainIsStoredOnceUnlessItsEpochIsNew() throws IOException {
    try (Wire wire = new Wire(brokers.ensemble.members().get(0))) {
      wire.greet("librdkafka");
      long first = append(wire, 105, 0, 0).baseOffset();

      assertThat(append(wire, 105, 0, 0).baseOffset()).isEqualTo(first);
      assertThat(append(wire, 105, 1, 0).baseOffset()).isGreaterThan(first);
    }
  }

  private static void moveTo(Admin admin, int broker) throws Exception {
    var replicas = Optional.of(new NewPartitionReassignment(List.of(broker)));
    admin.alterPartitionReassignments(Map.of(new TopicPartition("input", 0), replicas)).all().get();
    while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
      Thread.sleep(20);
    }
  }

  /** Asks broker 0 until it leads. */
  private static Errors answerOfLeader(BrokerProcesses two, int sequence) throws Exception {
    while (true) {
      try (Wire wire = new Wire(two.ensemble.members().get(0))) {
        wire.greet("librdkafka");
        Errors answer = Errors.forCode(append(wire, 109, 0, sequence).errorCode());
        if (!(answer.exception() instanceof InvalidMetadataException)) {
          return answer;
        }
      } catch (IOException turnedAway) {
        // It hears no quorum for now.
      }
      Thread.sleep(20);
    }
  }

  private static List<Errors> send(String software, long producer, int... sequences)
      throws IOException {
    try (Wire wire = new Wire(brokers.ensemble.members().get(0))) {
      wire.greet(software);
      Errors[] answers = new Errors[sequences.length];
      for (int i = 0; i < sequences.length; i++) {
        answers[i] = Errors.forCode(append(wire, producer, 0, sequences[i]).errorCode());
      }
      return List.of(answers);
    }
  }

  private static PartitionProduceResponse append(Wire wire, long producer, int epoch, int sequence)
      throws IOException {
    return append(wire, BY_NAME, batch(producer, epoch, sequence));
  }

  private static MemoryRecords batch(long producer, int epoch, int sequence) {
    var record = new SimpleRecord(1, new byte[] {(byte) sequence});
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producer, (short) epoch, sequence, record);
  }

  private static PartitionProduceResponse append(Wire wire, short version, MemoryRecords batch)
      throws IOException {
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName("input")
                .setTopicId(topicId)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    var answer = (ProduceResponse) wire.ask(new ProduceRequest(data, version));
    return answer.data().responses().iterator().next().partitionResponses().get(0);
  }
}
