package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogSink;
import takt.api.connector.Logs.Tip;
import takt.api.connector.SinkContext;
import takt.kafka.SharedBroker;

/** Jobs that know each other only from their sink, as those of two clusters do. */
@Timeout(120)
class TurnWatchTest {
  private final String topic = SharedBroker.newName();

  @Test
  void aJobThatWasHeldUpWritesNothingAfterItsRivalHasBegun() throws Exception {
    try (OpenSink held = started(1, "in", "")) {
      Tip tip = held.append(held.start(0), "a");
      try (OpenSink rival = started(2, "in", "")) {
        rival.append(rival.start(0), "b");
      }
      Thread.sleep(2_100);

      assertThatThrownBy(() -> held.append(tip, "c")).hasMessageContaining("job 'job-2' has begun");
    }
    assertThat(SharedBroker.values(topic)).hasSize(2);
  }

  @Test
  void norDoesOneThatWasResumedUncheckedUntilAResumeHasSeenTheRival() throws Exception {
    OpenSink first = started(1, "in", "");
    started(2, "in", "").close();

    try (OpenSink unchecked = reopened(first, 1)) {
      unchecked.claimFrom(5);
      assertThatThrownBy(() -> write(unchecked)).hasMessageContaining("job 'job-2' has begun");
    }
    SinkHistory history = new SinkHistory(first.pinned());
    assertThat(history.fillers()).map(SinkHistory.Filler::job).containsExactly("job-2", "job-1");
    history.noteReturn(1);
    try (OpenSink checked = reopened(first, 1)) {
      write(checked);
    }
  }

  @Test
  void ofTwoSubmitsThatHaveNotSeenEachOtherTheFirstClaimWins() throws Exception {
    try (OpenSink one = submitted(1, "in", "");
        OpenSink two = submitted(2, "in", "")) {
      two.claimFrom(0);
      one.claimFrom(0);

      assertThatThrownBy(() -> write(one)).hasMessageContaining("job 'job-2' has begun");
      write(two);
    }
  }

  @Test
  void otherInputAndSharingTakeNoTurn() throws Exception {
    try (OpenSink first = started(1, "in", "")) {
      started(2, "other", "").close();
      started(3, "in", "accept=shared_topic").close();

      write(first);
    }
  }

  @Test
  void aJobOfAnEarlierReleaseTakesTheTurnUnlessBothHaveRunSideBySide() throws Exception {
    OpenSink first = started(1, null, "");
    Tip listed = first.list(first.start(first.listLog()), 0);
    try (OpenSink second = started(2, null, "")) {
      Tip theirs = second.list(second.start(second.listLog()), 0);
      try (OpenSink resumed = reopened(first, 1)) {
        assertThatThrownBy(() -> write(resumed)).hasMessageContaining("job 'job-2' has begun");
      }

      SinkHistory history = new SinkHistory(first.pinned());
      List<SinkHistory.Filler> fillers = history.fillers();
      history.noteReturn(1);
      try (OpenSink beside = reopened(first, 1)) {
        beside.list(beside.find(beside.listLog(), listed), 1);
      }
      second.list(second.find(second.listLog(), theirs), 1);
      assertThat(history.successionOf(fillers.get(1), fillers.get(0)))
          .isEqualTo(Succession.BESIDE_OR_BEFORE);
    }
  }

  private static void write(OpenSink sink) {
    sink.append(sink.start(0), "row");
  }

  private OpenSink started(long id, String input, String options) throws IOException {
    OpenSink sink = submitted(id, input, options);
    sink.claimFrom(0);
    return sink;
  }

  /** Without an input, it is as an earlier release submitted it. */
  private OpenSink submitted(long id, String input, String options) throws IOException {
    KafkaSinkProvider provider = new KafkaSinkProvider();
    String address = SharedBroker.address(topic, options);
    String pinned = provider.completed(provider.pin(address, job(id)), address);
    if (input != null) {
      SinkHistory history = new SinkHistory(pinned);
      var unused = history.fillers();
      history.note(id, List.of(input), id, 100);
    }
    return open(id, address, pinned, provider.open(pinned, job(id)).begin());
  }

  private static OpenSink reopened(OpenSink sink, long id) throws IOException {
    sink.close();
    return open(id, sink.address(), sink.pinned(), sink.opening());
  }

  private static OpenSink open(long id, String address, String pinned, LogSink.Opening opening)
      throws IOException {
    LogSink sink = new KafkaSinkProvider().open(pinned, job(id));
    return new OpenSink(address, pinned, opening, PatientLogs.of(sink.open(opening.plan())));
  }

  private static SinkContext job(long id) {
    return new SinkContext("job-" + id, id, Word.OUTPUTS);
  }
}
