package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.SharedBroker;

/** What it costs a new sink to claim batch 0 before its first row. */
@Timeout(180)
class ClaimAtZeroTest {
  @TempDir Path dir;

  @Test
  void aClaimShowsAForgottenOpeningAndNeedsANewTopic() throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, -1)) {
      brokers.start();
      try (OpenSink up = OpenSink.patiently(() -> OpenSink.begin(brokers.inside() + "/up"));
          OpenSink restored = OpenSink.begin(brokers.inside() + "/up");
          OpenSink down = OpenSink.patiently(() -> OpenSink.begin(brokers.inside() + "/down"))) {
        measure("all up, claim", () -> up.logs().claimFrom(0).join());
        measure("all up, row", () -> up.append(up.start(0), "row"));
        assertThatThrownBy(restored.logs().claimFrom(0)::join).hasMessageContaining("another job");
        brokers.stopLast();
        measure("one down, row", () -> down.append(down.start(0), "row"));
        measure("one down, claim", () -> down.logs().claimFrom(0).join());
        measure("one down, claim again", () -> down.logs().claimFrom(0).join());
      }
    }
  }

  @Test
  void anOldPinReadsAllMarkers() throws Exception {
    String topic = SharedBroker.newName();
    var provider = new KafkaSinkProvider();
    provider.pin(SharedBroker.address(topic, ""), OpenSink.JOB);
    try (var others = SharedBroker.producer(Map.of())) {
      for (int marker = 0; marker < 1_000_000; marker++) {
        var unused = others.send(new ProducerRecord<>(topic + "._batches", new byte[100]));
      }
    }
    String pin = provider.pin(SharedBroker.address(topic, ""), OpenSink.JOB);
    for (String each : List.of(pin, pin.replaceFirst(",\"markers_end\":\\d+", ""))) {
      var sink = provider.open(each, OpenSink.JOB);
      var opening = sink.begin();
      try (var open = new OpenSink("", "", opening, PatientLogs.of(sink.open(opening.plan())))) {
        measure("first look from " + opening.tips(), () -> open.start(open.listLog()));
      }
    }
  }

  private static void measure(String what, Runnable step) {
    long startNanos = System.nanoTime();
    Throwable failure = catchThrowable(step::run);
    long ms = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.println("MEASURED " + what + ": " + ms + " ms, " + failure);
  }
}
