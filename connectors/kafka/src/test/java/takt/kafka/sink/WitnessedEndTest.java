package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.sink.OpenSink.patiently;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;
import takt.kafka.source.ends.DeposedLeader;

@Timeout(180)
class WitnessedEndTest {
  @Test
  void aDeposedLeadersEndDoesNotCount() throws Exception {
    try (DeposedLeader brokers = new DeposedLeader();
        TopicLink link = new TopicLink(brokers.connection, brokers.topic(), 1)) {
      WitnessedEnd end = new WitnessedEnd(new SinkPartition(link, brokers.topic(), 0));
      assertThat(patiently(() -> end.find().get())).isZero();
      brokers.depose();

      assertThat(end.find().exceptionally(refusal -> -1L).get()).isNotZero();
    }
  }

  @Test
  void anOriginalJobListsNoBatchWhileADeposedLeaderHidesTheRestoredJobsClaim() throws Exception {
    String pin =
        """
        {"version":5,"connection":{"bootstrap":"%s","settings":{}},"topics":["out"],\
        "markers":"out._batches","format":"csv"}\
        """;
    try (DeposedLeader brokers = new DeposedLeader();
        SuccessorWatch originalJob =
            new SuccessorWatch(
                PinnedSink.read(pin.formatted(brokers.connection.bootstrap())), 9, 0)) {
      assertThat(patiently(() -> originalJob.unlessTakenOver("listed").get())).isEqualTo("listed");
      brokers.depose();

      assertThat(catchThrowable(originalJob.unlessTakenOver("listed")::join))
          .hasMessageContaining("too few of its other copies confirm");
    }
  }

  @Test
  void aJobListsBatchesAndSeesItsRestoredJobWhileOneBrokerIsDown(@TempDir Path dir)
      throws Exception {
    try (OwnBrokers brokers = new OwnBrokers(dir, 3, -1)) {
      brokers.start();
      try (OpenSink sink = patiently(() -> OpenSink.begin(brokers.inside() + "/out"));
          KafkaLogs logs =
              new KafkaLogs(
                  PinnedSink.read(sink.pinned()),
                  OpenSink.JOB,
                  SinkPlan.read(sink.opening().plan()))) {
        Tip start = sink.opening().tips().get(sink.listLog());
        logs.writeAs(0);
        brokers.stopLast();
        assertThat(patiently(() -> logs.find(sink.listLog(), start).get()).entries()).isZero();

        patiently(() -> logs.takeOver(1).get());
        Throwable look;
        do {
          look = catchThrowable(logs.find(sink.listLog(), start)::join).getCause();
        } while (!(look instanceof LogException e && e.kind() == LogException.Kind.LOST));
        assertThat(look).hasMessageContaining("has taken over");
      }
    }
  }
}
