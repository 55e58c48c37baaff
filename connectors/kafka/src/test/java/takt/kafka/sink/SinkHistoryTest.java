package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;

@Timeout(120)
class SinkHistoryTest {
  private final String topic = SharedBroker.newName();

  @Test
  void aJobWhoseBrokersAreDownIsElsewhereUnlessTheseHaveATraceOfIt() throws IOException {
    String pinned = new KafkaSinkProvider().pin(SharedBroker.address(topic, ""), OpenSink.JOB);
    var down =
        new KafkaConnection(
            "127.0.0.1:" + SharedBroker.freePorts(1)[0], Map.of("default.api.timeout.ms", "2000"));
    SinkHistory theirs = new SinkHistory(PinnedSink.read(pinned).with(down, null).write());
    SinkHistory ours = new SinkHistory(pinned);
    ours.note(8, List.of("input"), 1, 100);

    assertThat(ours.hasTheBrokersOf(theirs, 9)).isFalse();
    assertThatThrownBy(() -> ours.hasTheBrokersOf(theirs, 8)).isInstanceOf(IOException.class);
  }

  @Test
  void aNoteHasTheBytesThatItsFormatGives() throws IOException {
    String pinned = new KafkaSinkProvider().pin(SharedBroker.address(topic, ""), OpenSink.JOB);
    new SinkHistory(pinned).note(8, List.of("kafka:id"), 5, 100);

    assertThat(SharedBroker.values(topic + "._claims"))
        .containsExactly(
            "{\"version\":1,\"inputs\":[\"kafka:id\"],\"topics\":[\"%1$s\",\"%1$s.rejects\"],\"shared\":false,\"seen\":0,\"cluster\":5,\"interval_ms\":100}"
                .formatted(topic));
  }

  @Test
  void aJobOfAnEarlierReleaseIsKnownWithoutItsInput() throws Exception {
    try (OpenSink sink = OpenSink.begin(topic, "")) {
      SinkHistory history = new SinkHistory(sink.pinned());
      assertThat(history.fillers()).isEmpty();
      sink.claimFrom(0);

      assertThat(history.fillers())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("activeMs")
          .containsExactly(
              new SinkHistory.Filler(OpenSink.JOB.jobId(), "job", topic, null, true, false, 0));
    }
  }
}
