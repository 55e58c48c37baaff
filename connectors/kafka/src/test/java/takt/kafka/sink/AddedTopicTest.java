package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.SinkContext;
import takt.api.connector.TendedSinks;
import takt.kafka.SharedBroker;

/** The topic of an output that an upgrade adds, in which others have records. */
@Timeout(120)
class AddedTopicTest {
  private static final int ADDED_LOG = 1;
  private static final SinkContext UPGRADED =
      new SinkContext(
          "job",
          OpenSink.JOB.jobId(),
          List.of(
              Word.OUTPUTS.get(0),
              new SinkContext.Output("more", Word.OUTPUTS.get(0).columns()),
              Word.OUTPUTS.get(1)));

  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final String topic = SharedBroker.newName();
  private final String added = topic + ".more";

  @Test
  void theSearchForTheJobsRowsBeginsAfterThem() throws Exception {
    sendForOthers(3);
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink upgraded = upgrade(first.pinned(), first.opening())) {
      assertThat(upgraded.opening().tips().get(ADDED_LOG).offset()).isEqualTo(3);
    }
  }

  @Test
  void anUpgradeThatIsMadeAgainAfterARestoreFindsTheRowsOfTheFirst() throws Exception {
    sendForOthers(3);
    try (OpenSink first = OpenSink.begin(topic, "")) {
      try (OpenSink forgotten = upgrade(first.pinned(), first.opening())) {
        append(forgotten, "a", "b");
      }
      try (OpenSink again = upgrade(first.pinned(), first.opening())) {
        assertThat(again.start(ADDED_LOG).entries()).isEqualTo(2);
      }
    }
  }

  /** A tip at the start would have expired again by the next look, and so on for good. */
  @Test
  void whatWasReadAfterRecordsExpiredIsNotReadAgain() throws Exception {
    sendForOthers(1);
    try (OpenSink first = OpenSink.begin(topic, "");
        OpenSink upgraded = upgrade(first.pinned(), first.opening())) {
      sendForOthers(5);
      SharedBroker.ADMIN
          .deleteRecords(Map.of(new TopicPartition(added, 0), RecordsToDelete.beforeOffset(3)))
          .all()
          .get();
      Logs.Tip ifUnwritten = null;
      while (ifUnwritten == null) {
        try {
          throw new AssertionError("no doubt, but " + upgraded.start(ADDED_LOG));
        } catch (CompletionException e) {
          ifUnwritten = ((LogException) e.getCause()).ifUnwritten();
        }
      }
      assertThat(ifUnwritten.offset()).isEqualTo(6);
    }
  }

  @Test
  void inAnAcceptedClusterItsRowsHaveAProducerIdOfThatOne() throws Exception {
    try (OpenSink first = OpenSink.begin(topic, "")) {
      SinkPlan plan = SinkPlan.read(first.opening().plan()).in("former");
      var opening = new LogSink.Opening(plan.write(), 0, first.opening().tips());
      String address = first.address() + "?accept_cluster=" + SharedBroker.TOPICS.clusterId();
      var standing = new TendedSinks.Standing(opening, 1, 0);
      String moved = provider.repin(first.pinned(), address, OpenSink.JOB, standing);
      try (OpenSink upgraded = upgrade(moved, opening)) {
        append(upgraded, "a");
      }

      var partition = new TopicPartition(added, 0);
      var described = SharedBroker.ADMIN.describeProducers(List.of(partition));
      assertThat(described.partitionResult(partition).get().activeProducers())
          .singleElement()
          .matches(writer -> writer.producerId() != plan.producerId());
    }
  }

  private void sendForOthers(int records) throws Exception {
    if (!SharedBroker.TOPICS.exists(added)) {
      SharedBroker.createTopic(added, 1, Map.of());
    }
    for (int i = 0; i < records; i++) {
      SharedBroker.send(added, 0, System.currentTimeMillis(), "other");
    }
  }

  private static void append(OpenSink sink, String... words) {
    sink.append(ADDED_LOG, sink.start(ADDED_LOG), List.of(words), System.currentTimeMillis())
        .join();
  }

  private OpenSink upgrade(String before, LogSink.Opening reached) throws IOException {
    String pinned = provider.widen(before, OpenSink.JOB, UPGRADED);
    KafkaSink sink = new KafkaSink(PinnedSink.read(pinned), UPGRADED);
    LogSink.Opening opening = sink.extended(reached);
    return new OpenSink("", pinned, opening, PatientLogs.of(sink.open(opening.plan())));
  }
}
