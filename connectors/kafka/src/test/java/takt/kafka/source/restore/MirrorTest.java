package takt.kafka.source.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Position;
import takt.kafka.SharedBroker;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/** A job finds its place in a mirror of its topic, or is refused by name. */
@Timeout(240)
class MirrorTest {
  private final long pastMs = System.currentTimeMillis() - 10_000;
  private final List<String> notices = new ArrayList<>();

  /** An aborted transaction gives the mirror other offsets. Partition 2 has had no record. */
  @Test
  void aJobGoesOnInWhatMirrorMakerHasMadeWithTheSameBatches(@TempDir Path dir) throws Exception {
    String topic = newTopic(3);
    fill(topic, "a0 b1");
    send(topic, 1, pastMs, "b");
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int i = 0; i < 100; i++) {
        var unused = producer.send(SharedBroker.record(topic, 0, pastMs + 2, "aborted"));
      }
      producer.flush();
      producer.abortTransaction();
    }
    try (ReaderRun old = new ReaderRun(topic, "").until(3).untilNow()) {
      old.pause();
      List<Position> exported = old.positions();
      long batch = old.nextBatch();
      String landmarks = old.landmarks();
      for (int partition = 0; partition < 3; partition++) {
        send(topic, partition, System.currentTimeMillis(), "later");
      }
      List<String> later =
          List.copyOf(old.backAt(exported, batch).inLanes(1).until(6).records.subList(3, 6));
      String mirror = mirrorMaker(topic, 6, dir);

      try (ReaderRun restoredJob =
          old.backAt(exported, batch).inMirror(mirror, "", landmarks, notices::add)) {
        assertThat(restoredJob.positions())
            .extracting(Position::offset)
            .containsExactly(2L, 1L, 0L);
        assertThat(restoredJob.until(3).untilNow().records).isEqualTo(later);
      }
    }
    assertThat(notices).isEmpty();
  }

  /** A record is its value and its timestamp. The job has read "a0 x1 x1". */
  @ParameterizedTest
  @CsvSource({
    "z0 z0 a0 x1 x1 x2 c3, '', x c",
    "x1 x1, '', ''",
    "a0 x1 x1 c3 x1 c3, repeats the record, c x c",
    "a0 x1, lacks a copy of the record, ''",
    "a0, lacks the record, ''",
    "a0 y1 y1 c3, lacks the record, c"
  })
  void aMirrorThatLacksOrRepeatsThePlaceIsRefusedUnlessThatIsAccepted(
      String mirrored, String flaw, String rest) throws Exception {
    String mirror = fill(newTopic(1), mirrored);
    try (ReaderRun old = new ReaderRun(fill(newTopic(1), "a0 x1 x1"), "").until(3)) {
      String landmarks = old.landmarks();
      if (!flaw.isEmpty()) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> old.inMirror(mirror, "", landmarks, notices::add))
            .withMessageContainingAll(
                "partition 0 of topic '" + mirror + "' " + flaw,
                "offset 3",
                "accept=inexact_mirror");
      }
      String options = flaw.isEmpty() ? "" : "accept=inexact_mirror";
      try (ReaderRun restoredJob =
          old.inMirror(mirror, options, landmarks, notices::add).untilNow()) {
        assertThat(String.join(" ", restoredJob.values())).isEqualTo(rest);
      }
      assertThat(notices).hasSize(flaw.isEmpty() ? 0 : 1);
    }
  }

  /** The job has read "a0". */
  @ParameterizedTest
  @CsvSource({
    "a0 b1 c2 b1 c2 d3, 4",
    "a0 b1 x2 x2 c3 x2 x2 c3 d4, 7",
    "a0 b1 c2 d3 b1 c2, 5",
    "a0 b1 b1 b1 c2 d2 c2 d2 e3, -1",
    "a0 b1 c2 b3 c4, -1",
    "a0 b1 c2 b1 d3, -1"
  })
  void aMirrorThatRepeatsLaterRecordsIsRefused(String mirrored, long repeatEnd) throws Exception {
    String mirror = fill(newTopic(1), mirrored);
    try (ReaderRun old = new ReaderRun(fill(newTopic(1), "a0"), "").until(1)) {
      assertFlaw(old, mirror, repeatEnd < 0 ? "" : "up to its offset " + repeatEnd + " twice");
    }
  }

  /**
   * The topic has "a0", a transaction with "t1", and so many later records, which the job has read.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 1, a0 t1, 'a transaction aborted, at its offset 1'",
    "false, 1, a0, ''",
    "true, 1, a0 t1, nothing shows whether",
    "false, 100, a0 t1, nothing shows whether"
  })
  void aMirrorOfTransactionsIsRefusedUnlessItLacksAnAbortedRecord(
      boolean commits, int later, String mirrored, String flaw) throws Exception {
    String topic = fill(newTopic(1), "a0");
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(SharedBroker.record(topic, 0, pastMs + 1, "t")).get();
      if (commits) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
    }
    String rest =
        IntStream.range(2, 2 + later).mapToObj(i -> "r" + i).collect(Collectors.joining(" "));
    String mirror = fill(newTopic(1), mirrored + " " + rest);
    try (ReaderRun old = new ReaderRun(fill(topic, rest), "").until(later + (commits ? 2 : 1))) {
      assertFlaw(old, mirror, flaw);
    }
  }

  /** The job has read 200 records of one millisecond, and the mirror has one more before them. */
  @ParameterizedTest
  @CsvSource({
    "189, 200, ''",
    "189, 150, lacks a copy",
    "189, 11, lacks a copy",
    "1, 200, ''",
    "1, 64, lacks a copy",
    "2, 64, lacks a copy"
  })
  void equalRecordsAreCountedFromTheStartOfTheirMillisecond(int period, int mirrored, String flaw)
      throws Exception {
    String mirror = fill(newTopic(1), "z0 " + ofOneMillisecond(period, mirrored));
    try (ReaderRun old =
        new ReaderRun(fill(newTopic(1), ofOneMillisecond(period, 200)), "").until(200)) {
      assertFlaw(old, mirror, flaw);
      if (flaw.isEmpty()) {
        try (ReaderRun restoredJob = old.inMirror(mirror, "", old.landmarks(), notices::add)) {
          assertThat(restoredJob.positions()).extracting(Position::offset).containsExactly(201L);
        }
      }
    }
  }

  @Test
  void aLandmarkOfTheLastReleaseIsNotTakenForAnEqualRecordBeforeIt() throws Exception {
    String mirror = fill(newTopic(1), ofOneMillisecond(189, 150));
    try (ReaderRun old =
        new ReaderRun(fill(newTopic(1), ofOneMillisecond(189, 200)), "").until(200)) {
      assertThat(old.landmarks()).contains("\"alike\":2,\"before\":2");
      String released =
          old.landmarks().replace("\"alike\":2,\"before\":2", "\"alike\":1,\"before\":1");

      assertThatIllegalArgumentException()
          .isThrownBy(() -> old.inMirror(mirror, "", released, notices::add))
          .withMessageContaining("ends in the very millisecond");
    }
  }

  @Test
  void moreEqualRecordsThanAreCountedGiveNoPlace() throws Exception {
    String topic = newTopic(1);
    String mirror = newTopic(1);
    for (int i = 0; i < 70; i++) {
      send(topic, 0, pastMs, "x".repeat(100_000));
      if (i < 65) {
        send(mirror, 0, pastMs, "x".repeat(100_000));
      }
    }
    try (ReaderRun old = new ReaderRun(topic, "").until(70)) {
      assertThat(old.landmarks())
          .startsWith("{\"version\":2,")
          .endsWith("\"alike\":65,\"before\":65,\"is_ambiguous\":true}]}");
      assertFlaw(old, mirror, "has too many records like");
    }
  }

  /** The job has read "a0 b1 c2 d3 e4". */
  @ParameterizedTest
  @CsvSource({"a0 b1 c2 d3 e4 b1 c2, up to its offset 6 twice", "a0 b1 c2 b1 c2 d3 e4 f5, ''"})
  void aRepeatOfEarlierRecordsCountsOnlyAfterThePlace(String mirrored, String flaw)
      throws Exception {
    try (ReaderRun old = new ReaderRun(fill(newTopic(1), "a0 b1 c2 d3 e4"), "").until(5)) {
      assertFlaw(old, fill(newTopic(1), mirrored), flaw);
    }
  }

  @Test
  void aMirrorThatEndsInTheFirstRecordOfARepeatIsRefused() throws Exception {
    try (ReaderRun old = new ReaderRun(fill(newTopic(1), "a0 b1 c2"), "").until(3)) {
      assertFlaw(old, fill(newTopic(1), "a0 b1 c2 b1"), "twice");
    }
  }

  /**
   * The landmark and the mirror are those of a job that has read "z0 y0 x1", for which it is exact.
   */
  @Test
  void aMirrorThatEndsOnATwinWhichTheTopicHasTrimmedIsRefused() throws Exception {
    String topic = fill(newTopic(1), "x1 y1 x1");
    try (ReaderRun old = new ReaderRun(topic, "").until(3)) {
      old.pause();
      var trim = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2));
      ADMIN.deleteRecords(trim).all().get();
      assertFlaw(old, fill(newTopic(1), "x1"), "lacks");
    }
  }

  @Test
  void aTrimmedTopicThatKeepsAnEarlierTimeProvesThePlace() throws Exception {
    String topic = fill(newTopic(1), "a0 b1 c2");
    try (ReaderRun old = new ReaderRun(topic, "").until(3)) {
      old.pause();
      var trim = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1));
      ADMIN.deleteRecords(trim).all().get();
      assertFlaw(old, fill(newTopic(1), "b1 c2 d3"), "");
    }
  }

  @Test
  void aMirrorOfATopicWithIdempotencyKeysIsRefusedUntilTheirLossIsAccepted() throws Exception {
    String topic = fill(newTopic(1), "a0");
    String mirror = fill(newTopic(1), "a0 b1");
    String keys = "takt-requests-" + SharedBroker.TOPICS.describe(topic).orElseThrow().topicId();
    send(SharedBroker.createTopic(keys, 1, Map.of()), 0, pastMs, "a claim");
    try (ReaderRun old = new ReaderRun(topic, "").until(1)) {
      String landmarks = old.landmarks();
      assertThat(landmarks).startsWith("{\"version\":3,").endsWith("],\"has_keys\":true}");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> old.inMirror(mirror, "", landmarks, notices::add))
          .withMessageContaining("accept=lost_keys");
      try (ReaderRun restored = old.inMirror(mirror, "accept=lost_keys", landmarks, notices::add)) {
        assertThat(restored.until(1).values()).containsExactly("b");
      }
    }
  }

  /** A producer that sends records again leaves the same log. */
  @Test
  void aRepeatThatComesAfterTheSubmitIsInputAsOnAnyTopic() throws Exception {
    String mirror = fill(newTopic(1), "a0 b1 c2");
    try (ReaderRun old = new ReaderRun(fill(newTopic(1), "a0"), "").until(1);
        ReaderRun restored = old.inMirror(mirror, "", old.landmarks(), notices::add)) {
      fill(mirror, "b1 c2 d3");
      assertThat(restored.until(5).values()).containsExactly("b", "c", "b", "c", "d");
    }
  }

  /** Nothing shows that the mirror's first record is the first that the job has not read. */
  @Test
  void aPartitionThatHadExpiredGivesNoPlace() throws Exception {
    String topic = fill(newTopic(1), "a0 b1");
    try (ReaderRun old = new ReaderRun(topic, "").until(2)) {
      old.pause();
      ADMIN
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();

      assertFlaw(old, newTopic(1), "has no record by which to tell");
    }
  }

  private static String ofOneMillisecond(int period, int records) {
    return IntStream.range(0, records)
        .mapToObj(i -> (char) (0x100 + i % period) + "1")
        .collect(Collectors.joining(" "));
  }

  /** An empty flaw stands for a sound mirror. */
  private void assertFlaw(ReaderRun old, String mirror, String flaw) throws Exception {
    String landmarks = old.landmarks();
    if (flaw.isEmpty()) {
      old.inMirror(mirror, "", landmarks, notices::add).close();
      assertThat(notices).isEmpty();
      return;
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> old.inMirror(mirror, "", landmarks, notices::add))
        .withMessageContainingAll(mirror, flaw, "accept=inexact_mirror");
    old.inMirror(mirror, "accept=inexact_mirror", landmarks, notices::add).close();
    assertThat(notices).singleElement().asString().contains(flaw);
  }

  @ParameterizedTest
  @CsvSource({"z0 a0 b1 c2, b c", "z0 a0 b1, b"})
  void theNextRecordServesWhereThoseBeforeThePlaceHaveExpired(String mirrored, String rest)
      throws Exception {
    String topic = fill(newTopic(1), "a0");
    try (ReaderRun old = new ReaderRun(topic, "").until(1)) {
      old.pause();
      fill(topic, "b1");
      ADMIN
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
      String mirror = fill(newTopic(1), mirrored);
      String[] unread = rest.split(" ", -1);

      // The expired records may have had its twin, so the place is found but not proved.
      assertThatIllegalArgumentException()
          .isThrownBy(() -> old.inMirror(mirror, "", old.landmarks(), notices::add))
          .withMessageContaining("perhaps lacks");
      try (ReaderRun restoredJob =
          old.inMirror(mirror, "accept=inexact_mirror", old.landmarks(), notices::add)
              .until(unread.length)) {
        assertThat(restoredJob.values()).containsExactly(unread);
      }
    }
  }

  @Test
  void landmarksKeepTheirForm() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, pastMs, "123456789");
    try (ReaderRun run = new ReaderRun(topic, "").until(1)) {
      assertThat(run.landmarks())
          .isEqualTo(
              """
              {"version":1,"topic_id":"%s","partitions":[{"time_ms":%d,"checksum":%d,"alike":1,"before":1}]}\
              """
                  .formatted(PinnedTopic.read(run.pinned).topicId(), pastMs, 0xE3069283_CBF43926L));
    }
  }

  private String fill(String topic, String records) throws Exception {
    for (String each : records.split(" ", -1)) {
      send(topic, 0, pastMs + Long.parseLong(each.substring(1)), each.substring(0, 1));
    }
    return topic;
  }

  /** Runs Kafka's MirrorMaker 2 until it has copied so many records, and gives its topic. */
  private static String mirrorMaker(String topic, int records, Path dir) throws Exception {
    String settings =
        """
        clusters=a,b
        a.bootstrap.servers=%1$s
        b.bootstrap.servers=%1$s
        a->b.enabled=true
        a.consumer.isolation.level=read_committed
        topics=%2$s
        emit.heartbeats.enabled=false
        emit.checkpoints.enabled=false
        sync.topic.acls.enabled=false
        offset.storage.partitions=1
        status.storage.partitions=1
        replication.factor=1
        offset-syncs.topic.replication.factor=1
        offset.storage.replication.factor=1
        status.storage.replication.factor=1
        config.storage.replication.factor=1
        """
            .formatted(SharedBroker.BOOTSTRAP, topic);
    Path log = dir.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "org.apache.kafka.connect.mirror.MirrorMaker",
            Files.writeString(dir.resolve("settings"), settings).toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    String mirror = "a." + topic;
    try {
      while (!SharedBroker.TOPICS.exists(mirror) || SharedBroker.values(mirror).size() < records) {
        assertThat(process.waitFor(100, TimeUnit.MILLISECONDS)).as(Files.readString(log)).isFalse();
      }
    } finally {
      process.destroyForcibly();
    }
    return mirror;
  }
}
