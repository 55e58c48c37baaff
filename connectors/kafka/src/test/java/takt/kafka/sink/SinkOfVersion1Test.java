package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.values;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.LogSink;
import takt.api.connector.LogSink.Opening;
import takt.api.connector.Logs;
import takt.api.connector.ShardProgress;
import takt.api.connector.SinkContext;
import takt.api.connector.WholeBatch;
import takt.kafka.SharedBroker;

/** A sink that 0dc1a56 has filled in transactions. */
@Timeout(120)
class SinkOfVersion1Test {
  private static final SinkContext JOB = OpenSink.JOB;

  private final String topic = SharedBroker.newName();

  /** As after a restore of a backup of 0dc1a56, whose progress no later release moves on. */
  @ParameterizedTest
  @CsvSource({"false, 20", "true, 20", "false, 10001"})
  void aSinkOfVersion1IsRefusedAtTheMarkersOfAnotherOpening(
      boolean endsInTransaction, int strangers) throws Exception {
    LogSink sink = sinkOfVersion1();
    try (var writer = oldWriter("0")) {
      oldTransaction(writer, 0, "committed", 5, 5);
      writer.send(new ProducerRecord<>(topic + "._batches", new byte[1])).get();
      writer.commitTransaction();
    }
    try (OpenSink open = begin(sink)) {
      open.list(open.start(open.listLog()), 5);
    }
    OpenSink.listForOthers(topic, strangers);
    if (endsInTransaction) {
      try (var writer = oldWriter("stranger")) {
        writer.beginTransaction();
        writer.send(new ProducerRecord<>(topic + "._batches", new byte[1])).get();
        writer.commitTransaction();
      }
    }

    try (OpenSink open = begin(sinkOfVersion1())) {
      assertThatThrownBy(() -> open.start(open.listLog())).hasMessageContaining("before a restore");
    }
  }

  @Test
  void orWaitsAtItsRowsIfThatHasListedNothing() throws Exception {
    LogSink sink = sinkOfVersion1();
    try (var writer = oldWriter("0")) {
      oldTransaction(writer, 0, "committed", 5, 5);
      writer.commitTransaction();
    }
    try (OpenSink open = begin(sink)) {
      open.append(open.start(0), "unclaimed");
    }

    OpenSink.assertFailsWith("before a restore", sinkOfVersion1()::begin);
  }

  /** No claim was written for them, so nothing tells them from the other producer's. */
  @Test
  void behindAnotherProducersTransactionSuchRowsComeAgainAndNoneIsLeftOut() throws Exception {
    LogSink sink = sinkOfVersion1();
    try (var writer = oldWriter("0")) {
      oldTransaction(writer, 0, "committed", 5, 5);
      writer.commitTransaction();
    }
    try (OpenSink open = begin(sink);
        var other = SharedBroker.producer(Map.of("transactional.id", topic))) {
      open.append(open.start(0), "unclaimed");
      other.initTransactions();
      other.beginTransaction();
      other.send(SharedBroker.record(topic, 0, System.currentTimeMillis(), "other")).get();
      other.commitTransaction();
    }
    while (!SharedBroker.values(topic).contains("other")) {
      Thread.sleep(10);
    }

    try (OpenSink restored = begin(sinkOfVersion1())) {
      var tip = restored.start(0);
      assertThat(tip.entries()).as("the rows that count as written").isZero();
      restored.append(tip, "unclaimed", "next");
    }
    assertThat(SharedBroker.values(topic))
        .containsExactly("committed", "unclaimed", "other", "unclaimed", "next");
  }

  /** The marker at the start would fail the job, so it shows how far the opening has read. */
  @Test
  void itsOpeningDoesNotReadAllOfTheJobsOwnMarkers() throws Exception {
    LogSink sink = sinkOfVersion1();
    try (OpenSink early = OpenSink.begin(topic, "")) {
      early.list(early.start(early.listLog()), 5);
    }
    OpenSink.listForOthers(topic, 10_001);
    try (var writer = oldWriter("0")) {
      oldTransaction(writer, 0, "committed", 5, 5);
      byte[] marker = Marker.encode(JOB.jobName(), new WholeBatch(4, 4, 1, 255));
      writer.send(new ProducerRecord<>(topic + "._batches", marker)).get();
      writer.commitTransaction();
    }

    try (OpenSink open = begin(sink)) {
      assertThat(open.list(open.start(open.listLog()), 5).entries()).isOne();
    }
  }

  @Test
  void aSinkOfVersion1GoesOnWhereEachShardStood() throws Exception {
    LogSink sink = sinkOfVersion1();
    OpenSink open;
    try (var even = oldWriter("0");
        var odd = oldWriter("1-b")) {
      oldTransaction(even, 0, "committed", 7, 5);
      even.commitTransaction();
      oldTransaction(odd, 1, "committed too", 6, 6);
      odd.commitTransaction();
      oldTransaction(odd, 1, "open", 8, 8);

      open = begin(sink);
      assertThat(open.opening().firstBatch()).isEqualTo(5);
      assertThat(open.opening().firstUnwritten()).isEqualTo(7);
      assertThatThrownBy(odd::commitTransaction).isInstanceOf(KafkaException.class);
    }
    Logs logs = open.logs();
    Logs.Spread wide = new Logs.Spread(8, 8);
    assertThat(logs.spreadOf(5, 1, wide)).isNull();
    assertThat(logs.spreadOf(6, 2, wide)).isNull();
    assertThat(logs.spreadOf(6, 3, wide))
        .as("partition 0 may hold later rows")
        .isEqualTo(new Logs.Spread(1, 1));
    assertThat(logs.spreadOf(7, 2, wide)).isEqualTo(wide);
    open.append(open.start(0), "appended");
    assertThat(open.start(open.listLog()).entries()).isZero();
    open.close();
    assertThat(values(topic)).containsExactly("committed", "committed too", "appended");
    assertThat(sink.filled()).isEqualTo(new ShardProgress(7, 5));

    String progress = topic + "._progress";
    ADMIN.deleteTopics(List.of(progress)).all().get();
    createTopic(progress, 1, Map.of());
    assertThatIOException().isThrownBy(sink::begin).withMessageContaining("._progress");
  }

  @Test
  void itsOpeningTellsOfRowsThatOnlyALaterShardHasWritten() throws Exception {
    LogSink sink = sinkOfVersion1();
    try (var odd = oldWriter("1")) {
      oldTransaction(odd, 1, "committed", 9, 9);
      odd.commitTransaction();
    }

    Opening opening = OpenSink.patiently(sink::begin);

    assertThat(opening.firstBatch()).isZero();
    assertThat(opening.firstUnwritten()).isEqualTo(9);
  }

  private LogSink sinkOfVersion1() throws Exception {
    new KafkaSinkProvider().pin(SharedBroker.address(topic, ""), JOB);
    String progress = topic + "._progress";
    TOPICS.createIfMissing(progress, 1, Map.of("cleanup.policy", "compact"));
    String pin =
        """
        {"version":1,"connection":{"bootstrap":"%s","settings":{}},"topics":["%2$s","%2$s.rejects"],\
        "markers":"%2$s._batches","progress":"%2$s._progress","progress_id":"%3$s","format":"csv",\
        "shards":2}\
        """
            .formatted(
                SharedBroker.BOOTSTRAP, topic, TOPICS.describe(progress).orElseThrow().topicId());
    return new KafkaSinkProvider().open(pin, JOB);
  }

  private static OpenSink begin(LogSink sink) throws IOException {
    Opening opening = OpenSink.patiently(sink::begin);
    return new OpenSink("", "", opening, PatientLogs.of(sink.open(opening.plan())));
  }

  private Producer<byte[], byte[]> oldWriter(String name) {
    var producer =
        SharedBroker.producer(Map.of("transactional.id", "takt-" + topic + "-7-" + name));
    producer.initTransactions();
    return producer;
  }

  private void oldTransaction(
      Producer<byte[], byte[]> writer, int shard, String word, long next, long whole)
      throws Exception {
    String progress = "{\"version\":1,\"next_batch\":%d,\"next_whole\":%d}".formatted(next, whole);
    writer.beginTransaction();
    writer.send(new ProducerRecord<>(topic, word.getBytes(UTF_8))).get();
    writer
        .send(
            new ProducerRecord<>(
                topic + "._progress", ("7/" + shard).getBytes(UTF_8), progress.getBytes(UTF_8)))
        .get();
  }
}
