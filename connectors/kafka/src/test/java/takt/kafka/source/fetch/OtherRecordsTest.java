package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.record;
import static takt.kafka.SharedBroker.send;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.kafka.SharedBroker;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/**
 * A log has lost its end while its job was stopped, and has grown again. A second topic stands for
 * that log, with the same offsets and epochs, and the job's positions are taken there.
 */
@Timeout(120)
class OtherRecordsTest {
  private final long past = System.currentTimeMillis() - 60_000;

  @ParameterizedTest
  @ValueSource(strings = {"cuts=none", "end=latest", "cuts=none&accept=cleanup.policy"})
  void theJobFailsByNameAndSkipsNothing(String options) throws Exception {
    try (ReaderRun before = new ReaderRun(filled("a", "b", "c"), options).until(3);
        ReaderRun same = goingOn(before, filled("a", "b", "c", "d"), options);
        ReaderRun other = goingOn(before, filled("a", "x", "y", "z"), options)) {
      assertThat(same.until(1).values()).containsExactly("d");
      assertLost(other);
    }
  }

  @Test
  void soDoesAJobThatHasReadNothingYet() throws Exception {
    try (ReaderRun before = new ReaderRun(filled("a", "b", "c"), "start=latest").untilNow();
        ReaderRun same = goingOn(before, filled("a", "b", "c", "d"), "cuts=none");
        ReaderRun other = goingOn(before, filled("a", "x", "y", "z"), "cuts=none")) {
      assertThat(same.until(1).values()).containsExactly("d");
      assertLost(other);
    }
  }

  @Test
  void markersAndAbortedRecordsAreLookedPast() throws Exception {
    try (ReaderRun before = new ReaderRun(withAborted("a"), "cuts=none").until(1).untilNow();
        ReaderRun same = goingOn(before, withAborted("a"), "cuts=none");
        ReaderRun other = goingOn(before, withAborted("x"), "cuts=none")) {
      for (ReaderRun run : List.of(same, other)) {
        send(PinnedTopic.read(run.pinned).topic(), 0, past, "next");
      }
      assertThat(same.until(1).values()).containsExactly("next");
      assertLost(other);
    }
  }

  @Test
  void aLogThatEndsOneRecordShortIsNamedAtOnce() throws Exception {
    try (ReaderRun before = new ReaderRun(filled("a", "b", "c"), "cuts=none").until(3);
        ReaderRun other = goingOn(before, filled("a", "b"), "cuts=none")) {
      assertLost(other);
    }
  }

  @Test
  void aLogThatIsTrimmedUpToThePositionIsReadOn() throws Exception {
    String topic = filled("a", "b", "c");
    try (ReaderRun run = new ReaderRun(topic, "").until(3)) {
      run.pause();
      var all = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3));
      ADMIN.deleteRecords(all).all().get();
      send(topic, 0, past, "d");
      assertThat(run.recoverUntil(4).values()).containsExactly("a", "b", "c", "d");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "accept=cleanup.policy"})
  void aSoundLogIsNeverTakenForAnotherWhereverTheJobStartsOver(String options) throws Exception {
    var settings = Map.of("message.timestamp.type", "LogAppendTime");
    String topic = SharedBroker.createTopic(SharedBroker.newName(), 1, settings);
    Random random = new Random(1);
    List<String> committed = new ArrayList<>();
    try (ReaderRun run = new ReaderRun(topic, options);
        var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (int round = 0; round < 12; round++) {
        boolean commits = random.nextBoolean();
        producer.beginTransaction();
        for (int i = random.nextInt(20); i >= 0; i--) {
          var unused = producer.send(record(topic, 0, past, round + "." + i));
          committed.addAll(commits ? List.of(round + "." + i) : List.of());
        }
        producer.flush();
        if (random.nextBoolean()) {
          send(topic, 0, past, "plain");
          committed.add("plain");
        }
        if (commits) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
        run.until(committed.size()).untilNow().pause();
        long before = Math.max(0, run.positions().get(0).offset() - random.nextInt(30));
        var front = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(before));
        ADMIN.deleteRecords(front).all().get();
        run.reopen();
      }
      assertThat(run.untilNow().values()).isEqualTo(committed);
    }
  }

  @Test
  void aReplayOverOtherRecordsFails() throws Exception {
    try (ReaderRun before = new ReaderRun(filled("a", "b", "c"), "cuts=none").until(3);
        ReaderRun other = new ReaderRun(filled("a", "x", "y"), "cuts=none")) {
      Position to = before.positions().get(0);
      assertThatThrownBy(() -> other.reopen().reread(other.source.start(0), to, (o, b, s, l) -> {}))
          .isInstanceOf(InputLostException.class);
    }
  }

  private static void assertLost(ReaderRun run) {
    assertThatThrownBy(() -> run.until(1))
        .isInstanceOf(InputLostException.class)
        .hasMessageContainingAll("partition 0", "have lost records");
    assertThat(run.records).isEmpty();
  }

  private static ReaderRun goingOn(ReaderRun before, String topic, String options)
      throws Exception {
    ReaderRun run = new ReaderRun(topic, options);
    Position at = requireNonNull(before.positions().get(0));
    run.cuts.set(0, List.of(Marks.start(0, at.offset(), Marks.witness(at), false)));
    run.reopen();
    return run;
  }

  private String filled(String... values) throws Exception {
    String topic = newTopic(1);
    for (String value : values) {
      send(topic, 0, past, value);
    }
    return topic;
  }

  private String withAborted(String value) throws Exception {
    String topic = filled(value);
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int i = 0; i < 40; i++) {
        var unused = producer.send(record(topic, 0, past, "aborted"));
      }
      producer.flush();
      producer.abortTransaction();
      // Returns once the marker has been written.
      producer.beginTransaction();
      producer.send(record(newTopic(1), 0, past, "")).get();
      producer.commitTransaction();
    }
    return topic;
  }
}
