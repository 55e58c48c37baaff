package takt.kafka.source.fetch;

import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;
import takt.kafka.Topics.Offset;
import takt.kafka.source.PlainKafka;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.cuts.CutTopicSetup;

/** On a broker that finds no record for a time which a trimmed record had reached. */
@Timeout(120)
class TimeSearchTest {
  private static Path dir;
  private static PlainKafka kafka;
  private static Topics topics;
  private static Producer<byte[], byte[]> producer;

  private final long past = (System.currentTimeMillis() - 3_600_000) / 100 * 100;
  private final String topic = SharedBroker.newName();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    dir = folder;
    kafka = new PlainKafka(dir);
    topics = new Topics(new KafkaConnection(kafka.bootstrap, Map.of()));
    producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.bootstrap, "linger.ms", 0),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  @AfterAll
  static void stop() {
    producer.close();
    topics.close();
    kafka.close();
  }

  @BeforeEach
  void create() throws Exception {
    create(topic, 1);
  }

  @Test
  void aStartTimeIsFoundPastATrimmedRecordThatWasLater() throws Exception {
    send(past + 900, "trimmed");
    send(past, "too early");
    send(past + 2_000, "wanted");
    trim(topic, 1);
    long startMs = past + 500;
    assertThat(topics.offsets(topic, 1, OffsetSpec.forTimestamp(startMs)).get(0).offset())
        .isNegative();

    String start = "start=" + Instant.ofEpochMilli(startMs) + "&";
    try (ReaderRun range = run(start + "end=latest&");
        ReaderRun live = run(start)) {
      assertThat(range.untilEnd().records).containsExactly("15 0 wanted");
      assertThat(live.untilNow().records).containsExactly("15 0 wanted");
    }
  }

  /** Kafka does not name a latest record that has come while it was asked. */
  @Test
  void aBusyPartitionIsSearchedToo() throws Exception {
    String busy = SharedBroker.newName();
    create(busy, 1_000_000);
    producer.send(SharedBroker.record(busy, 0, past + 900, "trimmed")).get();
    producer.send(SharedBroker.record(busy, 0, past, "too early")).get();
    long laterMs = past + 2_000_000;
    producer.send(SharedBroker.record(busy, 0, laterMs, "wanted")).get();
    trim(busy, 1);
    var done = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> {
              for (int sent = 1; sent < 900_000 && !done.get(); sent++) {
                var unused = producer.send(SharedBroker.record(busy, 0, laterMs + sent, ""));
                LockSupport.parkNanos(20_000);
              }
            });
    try {
      for (int search = 0; search < 100; search++) {
        assertThat(TimeSearch.firstFrom(topics, busy, 1, false, past + 500))
            .containsExactly(new Offset(2, laterMs));
      }
    } finally {
      done.set(true);
      load.get();
    }
  }

  @Test
  void batch0OpensAtTheOldestRecordThatIsLeft() throws Exception {
    send(past, "trimmed");
    send(past + 2_000, "oldest");
    trim(topic, 1);

    try (ReaderRun run = run("")) {
      assertThat(run.originMs).isEqualTo(past + 2_000);
    }
  }

  /** A read would fail at the damage. */
  @Test
  void aTimeAfterAllRecordsReadsNone() throws Exception {
    send(past, "trimmed");
    send(past, "damaged");
    trim(topic, 1);
    Path segment = dir.resolve(topic + "-0").resolve("0".repeat(20) + ".log");
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(file.length() - 2);
      file.write('?');
    }

    assertThat(TimeSearch.firstFrom(topics, topic, 1, false, past + 1))
        .containsExactly(new Offset(-1, -1));
  }

  @Test
  void onlyATrimmedRecordMayBeLateEnough() throws Exception {
    send(past + 900, "trimmed");
    send(past, "too early");
    trim(topic, 1);

    assertThat(TimeSearch.firstFrom(topics, topic, 1, false, past + 500))
        .containsExactly(new Offset(-1, -1));
    try (var wire = new BrokerRequests(topics.connection(), topic)) {
      assertThat(TopicEnds.lookUp(wire, 1, MAX_TIMESTAMP))
          .containsExactly(new Offset(0, past + 900));
      assertThat(TopicEnds.lookUp(wire, 1, past)).containsExactly(new Offset(1, past));
    }
  }

  @Test
  void laterJobsFindTheSealsAfterATrimmedSegment() throws Exception {
    String cuts = CutTopicSetup.name(topics.describe(topic).orElseThrow());
    create(cuts, 1);
    try (ReaderRun live = run("").untilNow()) {
      long spent = topics.offsets(cuts, 1, OffsetSpec.latest()).get(0).offset();
      long laterMs = System.currentTimeMillis() + 1_000;
      while (System.currentTimeMillis() < laterMs) {
        live.untilNow();
        Thread.sleep(ReaderRun.INTERVAL_MS);
      }
      live.untilNow();
      send(past, "late");
      live.until(1).untilNow().pause();
      trim(cuts, spent);

      try (ReaderRun range = run("end=latest&").untilEnd();
          ReaderRun backfill = run("").until(1)) {
        assertThat(live.records).doesNotContain("0 0 late");
        assertThat(range.records).as("the range").isEqualTo(live.records);
        assertThat(backfill.records).as("the backfill").isEqualTo(live.records);
      }
    }
  }

  /** A record begins a segment if it is that much later than the first of the last one. */
  private static void create(String name, long segmentMs) throws Exception {
    var made = new NewTopic(name, 1, (short) 1).configs(Map.of("segment.ms", "" + segmentMs));
    topics.admin().createTopics(List.of(made)).all().get();
    while (topics.describe(name).isEmpty()) {
      Thread.sleep(10);
    }
  }

  private static void trim(String name, long start) throws Exception {
    var before = Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(start));
    topics.admin().deleteRecords(before).all().get();
  }

  private void send(long timeMs, String value) throws Exception {
    producer.send(SharedBroker.record(topic, 0, timeMs, value)).get();
  }

  private ReaderRun run(String options) throws Exception {
    String risks = "replication.factor,min.insync.replicas,flush.messages,lost_cuts";
    return new ReaderRun(
        "kafka://%s/%s?%saccept=%s".formatted(kafka.bootstrap, topic, options, risks));
  }
}
