package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

// -Dtakt.slow=true gains fault tests on real brokers' files. Off because they would lengthen every
// build; their time was not measured. Turn it on after a change to the broker or to Kafka's
// version. See journal/decisions/kafka-brokers.md.
@Timeout(300)
class DurabilityTest {
  private static final String TOPIC = "input";
  private static final int PARTITIONS = 6;

  private final Set<String> acknowledged = new HashSet<>();
  private Map<String, Object> client;
  private String padding = "";

  /** Two of the three disks are bad, so whichever broker Kafka picks to lead is likely one. */
  @Test
  void nothingAcknowledgedIsLostWhenAllCrashAndDisksComeBackOldOrEmpty(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      produce(600);

      brokers.kill(2);
      BrokerProcesses.copy(brokers.dir(2), root.resolve("old"));
      BrokerProcesses.delete(brokers.dir(2));
      produce(600);
      brokers.start(2);
      brokers.awaitReady();
      produce(600);

      brokers.kill(0, 1, 2);
      BrokerProcesses.delete(brokers.dir(1));
      BrokerProcesses.delete(brokers.dir(2));
      Files.move(root.resolve("old"), brokers.dir(2));
      brokers.start(1, 2);
      Thread.sleep(5_000);
      assertThat(BrokerProbe.alive(brokers.ensemble, 1, Optional.empty()))
          .as("two bad disks serve without the good one")
          .isFalse();
      brokers.start(0);
      brokers.awaitReady();
      requireProducersOnEveryBroker(3);
      produce(600);

      assertThat(consume()).hasSize(2_400).isEqualTo(acknowledged);
      requireTwoTrustedThroughout(brokers.dir(0));
    }
  }

  /** Kafka cuts a log at its first bad checksum, and followers cut theirs to match the leader's. */
  @Test
  void nothingAcknowledgedIsLostWhenAllCrashAndLogsComeBackDamaged(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      for (int round = 0; round < 4; round++) {
        produce(600);
      }
      brokers.kill(0, 1, 2);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        for (int broker : new int[] {partition % 3, (partition + 1 + partition / 3) % 3}) {
          Path log = brokers.dir(broker).resolve("topics").resolve(TOPIC + "-" + partition);
          Path segment = log.resolve("0".repeat(20) + KafkaSegment.SUFFIX);
          byte[] bytes = Files.readAllBytes(segment);
          bytes[new String(bytes, ISO_8859_1).indexOf("record ", bytes.length / 3)] ^= 1;
          Files.write(segment, bytes);
        }
        // Kafka would drop the one whole copy for this.
        Path whole = brokers.dir((partition + 2 - partition / 3) % 3).resolve("topics");
        Files.delete(whole.resolve(TOPIC + "-" + partition).resolve(FolderSurvey.TOPIC_ID));
        Files.deleteIfExists(whole.resolve("meta.properties"));
        Files.writeString(whole.resolve("replication-offset-checkpoint"), "0\n7\n");
      }
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      produce(600);

      assertThat(consume()).hasSize(3_000).isEqualTo(acknowledged);
    }
  }

  /** Without a ledger, damage to the last write would look like a crash in the middle of it. */
  @Test
  void theOnlyBrokerDropsATornWriteButStopsAtADamagedOne(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 1)) {
      startWithTopic(brokers);
      produce(600);
      brokers.kill(0);
      Path log = new LogFolder(brokers.dir(0)).path(TOPIC + "-0");
      Files.write(KafkaSegment.list(log).get(0), new byte[50], StandardOpenOption.APPEND);
      brokers.start(0);
      brokers.awaitReady();
      Set<String> intact = new HashSet<>(acknowledged);
      produce(1);

      brokers.kill(0);
      Path last = KafkaSegment.list(log).get(1);
      byte[] bytes = Files.readAllBytes(last);
      bytes[bytes.length - 2] ^= 1;
      Files.write(last, bytes);
      brokers.start(0);
      Path loss = brokers.dir(0).resolve(Losses.FOUND);
      while (Files.notExists(loss)) {
        assertThat(BrokerProbe.alive(brokers.ensemble, 0, Optional.empty())).isFalse();
        Thread.sleep(100);
      }
      assertThat(loss).hasContent("input-0 lacks the offsets 100 to 100");
      assertThat(last).hasBinaryContent(bytes);

      Files.move(loss, loss.resolveSibling(Losses.ACCEPTED));
      brokers.awaitReady();
      produce(1);
      intact.add("record 601");
      assertThat(consume()).isEqualTo(intact);
      assertThat(new LogFolder(brokers.dir(0)).copy(TOPIC + "-0", false).end()).isEqualTo(102);
    }
  }

  /**
   * The batch still holds the offset that is asked for, and the gap after it could be compaction's.
   */
  @Test
  void aReaderIsNotServedABatchWhoseOffsetIsTooLow(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 1)) {
      startWithTopic(brokers);
      produce(6);
      var partition = new TopicPartition(TOPIC, 0);
      Map<String, Object> lingering = new HashMap<>(client);
      lingering.put("linger.ms", 60_000);
      try (var producer =
          new KafkaProducer<>(lingering, new StringSerializer(), new StringSerializer())) {
        for (int batch = 0; batch < 2; batch++) {
          var one = producer.send(new ProducerRecord<>(TOPIC, 0, null, "one"));
          var two = producer.send(new ProducerRecord<>(TOPIC, 0, null, "two"));
          producer.flush();
          assertThat(two.get().offset()).isEqualTo(one.get().offset() + 1);
        }
      }
      Path segment = KafkaSegment.path(new LogFolder(brokers.dir(0)).path(TOPIC + "-0"), 0);
      try (var file = new RandomAccessFile(segment.toFile(), "rw");
          var batches = new KafkaSegment(segment)) {
        file.seek(requireNonNull(batches.at(0)).end());
        file.writeLong(0);
      }
      try (var consumer =
          new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, 1);
        while (!Files.readString(root.resolve("0.txt")).contains(segment + " is damaged")) {
          assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
        }
      }
    }
  }

  /** A later start would look like trimming, and an earlier end would use offsets again. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void logsThatAreLostWholeKeepTheirStartAndEnd(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      produce(600);
      brokers.kill(0, 1, 2);
      for (int broker = 0; broker < 3; broker++) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
          BrokerProcesses.delete(new LogFolder(brokers.dir(broker)).path(TOPIC + "-" + partition));
        }
      }
      brokers.start(0, 1, 2);
      Path loss = brokers.dir(0).resolve(Losses.FOUND);
      while (Files.notExists(loss)) {
        Thread.sleep(100);
      }
      Files.move(loss, loss.resolveSibling(Losses.ACCEPTED));
      brokers.awaitReady();
      acknowledged.clear();
      produce(600);

      // Each disk in turn gets the gap from the others, and then all crash.
      for (int broker = 0; broker < 3; broker++) {
        brokers.kill(broker);
        BrokerProcesses.delete(brokers.dir(broker));
        brokers.start(broker);
        brokers.awaitReady();
        produce(600);
      }
      brokers.kill(0, 1, 2);
      brokers.start(0, 1, 2);
      brokers.awaitReady();
      assertThat(consume()).hasSize(2_400).isEqualTo(acknowledged);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        Copy copy = new LogFolder(brokers.dir(0)).copy(TOPIC + "-" + partition, false);
        assertThat(List.of(copy.first(), copy.end())).containsExactly(0L, 500L);
      }
    }
  }

  /** Kafka cuts a damaged segment that it indexes anew, and readers pass over the gap. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void nothingAcknowledgedIsLostWhenOldSegmentsAreDamaged(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      crashWithOldSegments(brokers);
      // Broker 2 must take the logs from the others, and broker 1 keeps its own.
      Map<Path, byte[]> whole = damageOldSegments(brokers.dir(1), 0);
      whole.putAll(damageOldSegments(brokers.dir(2), 1));

      brokers.start(0, 1, 2);
      brokers.awaitReady();
      for (var segment : whole.entrySet()) {
        for (int tries = 0; tries < 100 && !holds(segment); tries++) {
          Thread.sleep(100);
        }
        assertThat(segment.getKey()).hasBinaryContent(segment.getValue());
      }
      assertThat(consume().equals(acknowledged)).as("all is read").isTrue();
    }
  }

  /** Broker 2 is behind and takes the others' logs, though it alone has their second segments. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void nothingAcknowledgedIsLostWhenOldSegmentsAreMissing(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      crashWithOldSegments(brokers);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        for (int broker = 0; broker < 2; broker++) {
          Path log = brokers.dir(broker).resolve("topics").resolve(TOPIC + "-" + partition);
          Files.delete(KafkaSegment.list(log).get(partition == 0 ? 0 : 1));
        }
      }
      brokers.start(0, 1, 2);
      brokers.awaitReady();

      assertThat(consume().equals(acknowledged)).as("all is read").isTrue();
    }
  }

  /** Kafka would serve a wrong offset or value as it is, and a consumer would skip records. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void damageUnderARunningBrokerIsNeverServed(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
      throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      fillSegments();
      // Every broker leads some partition, and no two are damaged in the same segment.
      for (int broker = 0; broker < 3; broker++) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
          Path log = brokers.dir(broker).resolve("topics").resolve(TOPIC + "-" + partition);
          try (var file = new RandomAccessFile(KafkaSegment.list(log).get(broker).toFile(), "rw")) {
            int at = partition % 2 == 0 ? Long.BYTES - 2 : 100;
            file.seek(at);
            int whole = file.read();
            file.seek(at);
            file.write(whole ^ 4);
          }
        }
      }
      assertThat(consume().equals(acknowledged)).as("all is read").isTrue();
    }
  }

  /** Kafka keeps a deleted file open, so each broker must take its turn to restart. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void segmentsThatAreDeletedUnderRunningBrokersComeBack(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      fillSegments();
      Map<Path, byte[]> whole = new TreeMap<>();
      for (int broker = 0; broker < 3; broker++) {
        Path log = new LogFolder(brokers.dir(broker)).path(TOPIC + "-" + broker);
        Path segment = KafkaSegment.list(log).get(1);
        whole.put(segment, Files.readAllBytes(segment));
        Files.delete(segment);
      }
      for (var segment : whole.entrySet()) {
        while (Files.notExists(segment.getKey())) {
          Thread.sleep(100);
        }
        assertThat(segment.getKey()).hasBinaryContent(segment.getValue());
      }
      brokers.awaitReady();

      assertThat(consume().equals(acknowledged)).as("all is read").isTrue();
    }
  }

  /** Kafka indexes the mended segment, and then reads the sealed ones after it for producers. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void aBrokerStartsWithAShortSegmentBeforeADamagedOne(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 3)) {
      startWithTopic(brokers);
      fillSegments();
      Path log = new LogFolder(brokers.dir(2)).path(TOPIC + "-0");
      while (Seals.read(log).bySegment().size() < 3) {
        Thread.sleep(100);
      }
      brokers.kill(2);
      try (var cut = new RandomAccessFile(KafkaSegment.list(log).get(1).toFile(), "rw");
          var zeroed = new RandomAccessFile(KafkaSegment.list(log).get(2).toFile(), "rw")) {
        cut.setLength(cut.length() / 2);
        zeroed.seek(zeroed.length() / 2);
        zeroed.write(new byte[64 << 10]);
      }
      brokers.start(2);
      while (!BrokerProbe.alive(brokers.ensemble, 2, Optional.empty())) {
        // This starts it again once its process has ended.
        brokers.start(2);
        Thread.sleep(100);
      }
      assertThat(consume().equals(acknowledged)).as("all is read").isTrue();
      assertThat(Files.readString(root.resolve("2.txt")).contains("fatal fault"))
          .as("the first start has failed")
          .isFalse();
    }
  }

  /** Brokers 3 and 4 do not vote, so nobody would follow them into a later election. */
  @Test
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void brokersThatDoNotVoteComeBackInAnyOrder(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
      throws Exception {
    try (BrokerProcesses brokers = new BrokerProcesses(root, 5)) {
      brokers.start(3, 4);
      startWithTopic(brokers);
      produce(600);
      brokers.kill(3);
      Thread.sleep(4_000);
      brokers.kill(4);
      brokers.start(4);
      Thread.sleep(10_000);
      brokers.start(3);
      brokers.awaitReady();
      produce(600);

      assertThat(consume()).hasSize(1_200).isEqualTo(acknowledged);
    }
  }

  /** Leaves every broker down with several segments of each log, and broker 2 behind. */
  private void crashWithOldSegments(BrokerProcesses brokers) throws Exception {
    startWithTopic(brokers);
    fillSegments();
    brokers.kill(2);
    produce(600);
    brokers.kill(0, 1);
  }

  /** A sink's appends are conditional only while the broker remembers its last sequence. */
  private void requireProducersOnEveryBroker(int count) throws Exception {
    var partition = new TopicPartition(TOPIC, 0);
    try (Admin admin = Admin.create(client)) {
      for (int broker = 0; broker < 3; broker++) {
        var options = new DescribeProducersOptions().brokerId(broker);
        assertThat(
                admin
                    .describeProducers(List.of(partition), options)
                    .partitionResult(partition)
                    .get()
                    .activeProducers())
            .hasSize(count)
            .allMatch(producer -> producer.lastSequence() == 600 / PARTITIONS - 1);
      }
    }
  }

  /** {@link BestCopy} counts on this. Kafka by itself stops trusting a broker that has crashed. */
  private static void requireTwoTrustedThroughout(Path dir) throws IOException {
    byte[] log = Folders.bytes(new LogFolder(dir).path(MetadataCopy.LOG));
    PartitionStates partitions = new PartitionStates();
    int position = 0;
    for (var batch : MemoryRecords.readableRecords(ByteBuffer.wrap(log)).batches()) {
      partitions.replay(Arrays.copyOfRange(log, position, position + batch.sizeInBytes()));
      position += batch.sizeInBytes();
      assertThat(partitions.byLog().values())
          .allMatch(each -> IntStream.range(0, 3).filter(each::hasInSync).count() >= 2);
    }
    assertThat(partitions.byLog()).hasSize(PARTITIONS);
  }

  private void fillSegments() throws Exception {
    try (Admin admin = Admin.create(client)) {
      var small = new AlterConfigOp(new ConfigEntry("segment.bytes", "1048576"), OpType.SET);
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(small))).all().get();
    }
    padding = " ".repeat(6_000);
    for (int round = 0; round < 8; round++) {
      produce(600);
    }
  }

  private static boolean holds(Map.Entry<Path, byte[]> file) throws IOException {
    return Arrays.equals(Files.readAllBytes(file.getKey()), file.getValue());
  }

  /** Flips a bit in one segment of each partition, before the recovery point. */
  private static Map<Path, byte[]> damageOldSegments(Path dir, int index) throws IOException {
    Map<Path, byte[]> whole = new TreeMap<>();
    StringBuilder points = new StringBuilder("0\n" + PARTITIONS + "\n");
    for (int partition = 0; partition < PARTITIONS; partition++) {
      List<Path> segments =
          KafkaSegment.list(dir.resolve("topics").resolve(TOPIC + "-" + partition));
      assertThat(segments).hasSizeGreaterThan(index + 2);
      byte[] bytes = Files.readAllBytes(segments.get(index));
      whole.put(segments.get(index), bytes.clone());
      bytes[bytes.length / 2] ^= 1;
      Files.write(segments.get(index), bytes);
      long newest = KafkaSegment.baseOffset(segments.get(segments.size() - 1));
      points.append(TOPIC + " " + partition + " " + newest + "\n");
    }
    Files.writeString(dir.resolve("topics/recovery-point-offset-checkpoint"), points);
    return whole;
  }

  private void startWithTopic(BrokerProcesses brokers) throws Exception {
    client = Map.of("bootstrap.servers", brokers.ensemble.bootstrap());
    brokers.start(IntStream.range(0, brokers.ensemble.voters()).toArray());
    brokers.awaitReady();
    try (Admin admin = Admin.create(client)) {
      var topic = new NewTopic(TOPIC, Optional.of(PARTITIONS), Optional.empty());
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private void produce(int count) throws Exception {
    List<String> values = new ArrayList<>();
    List<Future<?>> answers = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(client, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < count; i++) {
        values.add("record " + (acknowledged.size() + i) + padding);
        answers.add(
            producer.send(new ProducerRecord<>(TOPIC, i % PARTITIONS, null, values.get(i))));
      }
    }
    for (Future<?> answer : answers) {
      answer.get();
    }
    acknowledged.addAll(values);
  }

  private Set<String> consume() {
    Set<String> seen = new HashSet<>();
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition(TOPIC, i)).toList();
    try (var consumer =
        new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      var ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> seen.add(record.value()));
      }
    }
    return seen;
  }
}
