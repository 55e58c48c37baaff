package takt.kafka.source.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Position;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.TopicFacts;
import takt.kafka.source.TopicIngest;

/** A job from an export reads what the exported job would have. */
@Timeout(120)
class ExportsTest {
  private static final String UNCHECKED = "&accept=unchecked_export";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartitionThatWasAddedSinceIsReadWhole(boolean withFacts) throws Exception {
    String topic = newTopic(1);
    try (ReaderRun old = new ReaderRun(topic, "start=latest").untilNow()) {
      old.pause();
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      send(topic, 0, System.currentTimeMillis(), "a");
      send(topic, 1, System.currentTimeMillis(), "b");
      try (ReaderRun restoredJob =
          old.restoredJob("start=latest" + (withFacts ? "" : UNCHECKED), withFacts)
              .until(1)
              .untilNow()) {
        assertThat(restoredJob.values()).containsExactlyInAnyOrder("a", "b");
      }
    }
  }

  @Test
  void requestsWithOneKeyKeepTheirPartitionWhenOthersAreAdded() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun old = new ReaderRun(topic, "")) {
      ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      try (ReaderRun restoredJob = old.restoredJob("", true)) {
        for (ReaderRun run : List.of(old, restoredJob)) {
          try (var ingest = new TopicIngest(run.pinned, run.job.jobName(), run.job.jobId())) {
            while (ingest.partitions() < 3) {
              long unused = ingest.backlog();
            }
            assertThat(Stream.of("a", "b", "c").map(ingest::partitionOf)).containsExactly(1, 0, 1);
          }
        }
      }
    }
  }

  @Test
  void withoutStoredCutsTheBacklogEndsWhereItDid() throws Exception {
    try (ReaderRun old = new ReaderRun(newTopic(1), "cuts=none").untilNow();
        ReaderRun restoredJob = old.restoredJob("cuts=none", true)) {
      assertThat(restoredJob.source.backlogEndMs()).isEqualTo(old.source.backlogEndMs());
    }
  }

  @Test
  void aRangeFromALiveJobsExportFollowsItsCutsAndKeepsItsStart() throws Exception {
    String topic = newTopic(2);
    long startMs = System.currentTimeMillis();
    String start = "start=" + Instant.ofEpochMilli(startMs);
    try (ReaderRun live = new ReaderRun(topic, start).untilNow()) {
      List<Position> exported = live.positions();
      long batch = live.nextBatch();
      send(topic, 0, startMs - 1_000, "before the start");
      live.untilNow().untilNow().untilNow();
      send(topic, 0, startMs, "late");
      send(topic, 1, startMs - 1_000, "before the start");
      List<String> records = List.copyOf(live.until(1).records);
      try (ReaderRun restoredJob =
          live.backAt(exported, batch).restoredJob("end=latest", true).untilEnd()) {
        assertThat(restoredJob.records).isEqualTo(records);
        assertThat(TopicFacts.of(restoredJob.pinned).ending(null))
            .isEqualTo(TopicFacts.of(live.pinned));
      }
    }
  }

  @Test
  void aRangeFromALiveJobsExportIsRefusedOverLostCuts() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun old = new ReaderRun(topic, "").untilNow();
        ReaderRun own = new ReaderRun(topic, "cuts=none")) {
      send(topic, 0, System.currentTimeMillis(), "a");
      own.until(1).report();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> old.restoredJob("end=latest", true).close())
          .withMessageContaining("accept=lost_cuts");
    }
  }

  @Test
  void withoutFactsARangeGoesOnFromARangeOrIfItAsksForItsTimestamps() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow()) {
      send(topic, 0, System.currentTimeMillis(), "a");
      send(topic, 0, System.currentTimeMillis(), "b");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> live.restoredJob("end=latest" + UNCHECKED, false).close())
          .withMessageContainingAll("earlier release", "cuts=none");
      try (ReaderRun restoredJob =
              live.restoredJob("end=latest&cuts=none" + UNCHECKED, false).untilEnd();
          ReaderRun range = new ReaderRun(topic, "end=latest&cuts=none&cap_bytes=1").until(1);
          ReaderRun rest = range.restoredJob("end=latest" + UNCHECKED, false).untilEnd()) {
        assertThat(restoredJob.values()).containsExactly("a", "b");
        assertThat(rest.values()).containsExactly("b");
      }
    }
  }

  @Test
  void aRangeEndsWhereItDid() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "a");
    try (ReaderRun old = new ReaderRun(topic, "end=latest")) {
      send(topic, 0, System.currentTimeMillis(), "b");
      try (ReaderRun restoredJob = old.restoredJob("end=latest", true).untilEnd()) {
        assertThat(restoredJob.values()).containsExactly("a");
        assertThat(restoredJob.source.identity()).isEqualTo(old.source.identity());
      }
    }
  }
}
