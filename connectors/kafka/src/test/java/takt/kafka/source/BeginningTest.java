package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.kafka.source.fetch.FirstRecords;
import takt.kafka.source.retention.Groups;
import takt.testsupport.KnownBug;

@Timeout(120)
class BeginningTest {
  private final long past = (System.currentTimeMillis() - 3_600_000) / 100 * 100;
  private String topic = "";

  @BeforeEach
  void fill() throws Exception {
    topic = newTopic(2);
    send(topic, 0, past, "a");
    send(topic, 0, past + 500, "b");
    send(topic, 0, past + 900, "c");
    send(topic, 1, past + 300, "d");
  }

  @Test
  void latestReadsOnlyWhatComesNext() throws Exception {
    long beforeMs = System.currentTimeMillis();
    try (ReaderRun run = new ReaderRun(topic, "start=latest")) {
      send(topic, 1, System.currentTimeMillis(), "next");
      assertThat(run.until(1).untilNow().values()).containsExactly("next");
      assertThat(run.originMs).isGreaterThan(beforeMs - ReaderRun.INTERVAL_MS);
    }
    try (ReaderRun whole = new ReaderRun(topic, "start=earliest").until(5)) {
      assertThat(whole.records).startsWith("0 0 a", "3 1 d", "5 0 b", "9 0 c");
    }
  }

  @Test
  void aTimeOpensBatch0() throws Exception {
    var time = Instant.ofEpochMilli(past + 400).atOffset(ZoneOffset.ofHours(2));
    try (ReaderRun run = new ReaderRun(topic, "start=" + time).untilNow()) {
      assertThat(run.records).containsExactly("1 0 b", "5 0 c");
    }
    try (ReaderRun run = new ReaderRun(topic, "start=1900-01-01T00:00:00Z")) {
      assertThat(run.originMs).isEqualTo(past);
    }
  }

  @Test
  void aGroupIsGoneOnFromAndItsUnreadPartitionsAreReadWhole() throws Exception {
    Groups.commit(TOPICS, topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(2)));
    try (ReaderRun run = new ReaderRun(topic, "start=group&group=" + topic).untilNow()) {
      assertThat(run.records).containsExactly("0 1 d", "6 0 c");
    }
  }

  @Test
  void aStartThatCannotBeMetIsRefused() throws Exception {
    Groups.commit(TOPICS, topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(4)));
    Map.of(
            "start=group",
            "has no offsets",
            "start=group&group=" + topic,
            "ends at 3",
            "start=2026-03-01T08:00:00",
            "with its zone",
            "start=9999-01-01T00:00:00Z",
            "future")
        .forEach(
            (options, why) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> new ReaderRun(topic, options))
                    .withMessageContaining(why));
  }

  @Test
  void aRangeEndsAtItsTimeOrWhereTheTopicEndedAtSubmit() throws Exception {
    send(topic, 1, past + 1_000_000_000, "wrong");
    send(topic, 1, past + 600, "e");
    send(topic, 1, past + 950, "f");
    String start = "start=" + Instant.ofEpochMilli(past + 300);
    try (ReaderRun run = new ReaderRun(topic, start + "&end=" + Instant.ofEpochMilli(past + 900))) {
      assertThat(run.untilEnd().records).containsExactly("0 1 d", "0 1 wrong", "2 0 b", "3 1 e");
    }
    try (ReaderRun run = new ReaderRun(topic, "end=latest&cap_bytes=1")) {
      send(topic, 0, past + 900, "later");
      assertThat(run.untilEnd().values()).containsExactly("a", "d", "wrong", "b", "e", "c", "f");
      run.source.committed(run.positions());
    }
    try (ReaderRun live = new ReaderRun(topic, "")) {
      live.source.checkStart(List.of());
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic, start + "&end=2011-01-01T00:00:00Z"))
        .withMessageContaining("after start");
  }

  @Test
  void ingestKnowsExactlyWhichNewRecordsTheJobPassesOver() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "start=" + Instant.ofEpochMilli(past + 400));
        var inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
      var ends = SharedBroker.TOPICS.offsets(topic, 2, OffsetSpec.latest());
      for (int partition = 0; partition < 2; partition++) {
        long early = ends.get(partition).offset();
        send(topic, partition, past, "early" + partition);
        assertThat(inlet.passesOver(partition, early).get()).isEqualTo(partition == 1);
        send(topic, partition, System.currentTimeMillis(), "last" + partition);
        assertThat(inlet.passesOver(partition, early + 1).get()).isFalse();
      }
      while (!run.values().containsAll(List.of("last0", "last1"))) {
        run.step();
      }

      assertThat(run.values()).contains("early0").doesNotContain("early1");
    }
  }

  /** The record is stamped after the start, so the job reads it however the transaction ends. */
  @Test
  @KnownBug(id = "R4-T13", failsWith = "an open transaction hides where the job begins")
  void alsoBehindAnOpenTransaction() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "start=" + Instant.ofEpochMilli(past + 400));
        var inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId());
        var other =
            SharedBroker.producer(
                Map.of("transactional.id", topic, "transaction.timeout.ms", 600_000))) {
      other.initTransactions();
      other.beginTransaction();
      long open =
          other
              .send(SharedBroker.record(topic, 1, System.currentTimeMillis(), "open"))
              .get()
              .offset();
      send(topic, 1, System.currentTimeMillis(), "request");

      assertThat(inlet.passesOver(1, open + 1).get()).isFalse();
    }
  }

  @Test
  void partitionsThatAskAtOnceEachGetTheirOwnAnswer() throws Exception {
    try (ReaderRun run = new ReaderRun(topic, "start=" + Instant.ofEpochMilli(past + 400));
        var input = new InputTopic(PinnedTopic.read(run.pinned))) {
      var ends = SharedBroker.TOPICS.offsets(topic, 2, OffsetSpec.latest());
      send(topic, 0, past, "after the first");
      send(topic, 1, past, "before the first");
      FirstRecords firsts = new FirstRecords(input);

      var ofFirst = firsts.passesOver(0, ends.get(0).offset());
      var ofSecond = firsts.passesOver(1, ends.get(1).offset());
      var unseen = firsts.passesOver(1, ends.get(1).offset() + 1);

      assertThat(List.of(ofFirst.get(), ofSecond.get())).containsExactly(false, true);
      assertThatThrownBy(unseen::get).hasMessageContaining("hides where the job begins");
      send(topic, 1, past + 500, "the first");
      assertThat(firsts.passesOver(1, ends.get(1).offset() + 1).get()).isFalse();
      assertThat(firsts.passesOver(1, ends.get(1).offset())).isCompletedWithValue(true);
    }
  }

  /** No clock has a say, so that a backfill begins where the live job did. */
  @Test
  void aTimeBeginsAtTheSameRecordWhetherOrNotItsStampIsStillAhead() throws Exception {
    send(topic, 0, past + 1_000_000_000, "still ahead");
    send(topic, 0, past + 950, "older");
    send(topic, 1, past + 1_000_000, "once ahead");
    send(topic, 1, past + 950, "older too");
    String start = "start=" + Instant.ofEpochMilli(past + 2_000);
    try (ReaderRun run = new ReaderRun(topic, start + "&end=latest")) {
      assertThat(run.untilEnd().values())
          .containsExactly("still ahead", "older", "once ahead", "older too");
    }
  }

  @Test
  void noLiveJobReadsATopicOfTaktsButAListOfBatches() throws Exception {
    for (String suffix : List.of("._claims", "._batches")) {
      SharedBroker.createTopic(topic + suffix, 1, Map.of());
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(topic + "._claims", "").close())
        .withMessageContaining("its own records");
    new ReaderRun(topic + "._claims", "end=latest").close();
    try (ReaderRun run = new ReaderRun(topic + "._batches", "");
        var inlet = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
      assertThat(inlet.whyClosed().orElseThrow()).contains("takes no input");
    }
  }
}
