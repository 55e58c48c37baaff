package takt.kafka.source.restore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.RestorableCuts;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/** An original job makes no cut that was decided after its restored job's ownership record. */
@Timeout(120)
class OwnershipLogTest {
  private static final String TAKEN_OVER = "another job has taken over";

  @Test
  void anOwnershipRecordHasTheseBytes() {
    assertThat(
            HexFormat.of()
                .formatHex(OwnershipEntry.toBytes(new OwnershipRecord(9, 2, -1, List.of(7L)))))
        .isEqualTo("6f776e0100000000000000090000000000000002ffffffffffffffff0000000000000007");
  }

  @Test
  void anOriginalJobStopsAlsoInItsNextAttemptAndOtherJobsGoOn() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun old = new ReaderRun(topic, "cut_logs=2").untilNow();
        ReaderRun other = new ReaderRun(topic, "").untilNow()) {
      long fencedAt = fence(old);
      send(topic, 1, System.currentTimeMillis(), "a");
      other.until(1).untilNow().untilNow();

      assertStopsBy(fencedAt, old);
      old.reopen();
      assertStopsBy(fencedAt, old);
      assertThat(neededBatch(other.untilNow())).isGreaterThan(fencedAt);
      try (ReaderRun range = new ReaderRun(topic, "end=latest").untilEnd()) {
        assertThat(range.records).isEqualTo(other.records);
      }
    }
  }

  @Test
  void oneThatWakesBehindItsRestoredJobFollowsNoneOfTheRestoredJobsCuts() throws Exception {
    try (ReaderRun old = new ReaderRun(newTopic(1), "").untilNow()) {
      old.pause();
      long fencedAt = fence(old);
      try (ReaderRun restoredJob = old.restoredJob("", true)) {
        while (neededBatch(restoredJob) < fencedAt + 5) {
          restoredJob.step();
        }
        old.reopen();
        assertStopsBy(fencedAt, old);
      }
    }
  }

  /** One seal lets the cap end many batches, so their numbers say nothing of the fence. */
  @Test
  void aRestoredJobIsNotPastTheFenceWhileTheCapCutsWhatWasSealedBefore() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun other = new ReaderRun(topic, "").untilNow();
        ReaderRun old = new ReaderRun(topic, "cap_bytes=1").untilNow()) {
      old.pause();
      for (int i = 0; i < 30; i++) {
        send(topic, 0, System.currentTimeMillis(), "r" + i);
      }
      other.until(30).pause();
      long fencedAt = fence(old);
      try (ReaderRun restoredJob = old.restoredJob("", true).until(30)) {
        assertThat(neededBatch(restoredJob)).isLessThanOrEqualTo(fencedAt);
      }
    }
  }

  /** The ownership record of a restored job may have gone with them. */
  @Test
  void aJobAtRestFilesNoOwnershipRecordOnceTheCutsAreDeletedUntilThatIsAccepted() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "a");
    new ReaderRun(topic, "").close();
    try (ReaderRun run = new ReaderRun(topic, "").until(1).report()) {
      run.moveToAnotherWorker();
      String cuts = requireNonNull(PinnedTopic.read(run.pinned).cuts()).topic();
      SharedBroker.deleteTopic(cuts);
      OwnershipRecord ownershipRecord = new OwnershipRecord(run.job.jobId(), 1, 0, List.of());

      assertNeitherFilesNorReads(run, ownershipRecord);
      assertThat(SharedBroker.TOPICS.exists(cuts)).isFalse();
      new ReaderRun(topic, "start=latest").close();
      assertNeitherFilesNorReads(run, ownershipRecord);

      cutsOf(run.reconnect("accept=lost_cuts")).file(ownershipRecord, System.currentTimeMillis());
      assertThat(cutsOf(run).readFrom(run.originMs).ownershipRecords())
          .containsExactly(ownershipRecord);
      send(topic, 0, System.currentTimeMillis(), "b");
      assertThat(run.recoverUntil(2).values()).containsExactly("a", "b");
    }
  }

  private static void assertNeitherFilesNorReads(ReaderRun run, OwnershipRecord ownershipRecord) {
    assertThatThrownBy(() -> cutsOf(run).file(ownershipRecord, System.currentTimeMillis()))
        .hasMessageContaining("cuts are lost");
    assertThatThrownBy(() -> cutsOf(run).readFrom(0)).hasMessageContaining("cuts are lost");
  }

  private static long fence(ReaderRun originalJob) throws IOException {
    OwnershipRecord ownershipRecord =
        new OwnershipRecord(-1, 0, 0, List.of(originalJob.job.jobId()));
    cutsOf(originalJob).file(ownershipRecord, System.currentTimeMillis());
    RestorableCuts.Tail tail = cutsOf(originalJob).readFrom(originalJob.originMs);
    assertThat(tail.ownershipRecords()).containsExactly(ownershipRecord);
    return (tail.decidedMs() - originalJob.originMs) / ReaderRun.INTERVAL_MS;
  }

  private static void assertStopsBy(long fencedAt, ReaderRun originalJob) {
    assertThatThrownBy(
            () -> {
              while (neededBatch(originalJob) <= fencedAt) {
                originalJob.step();
              }
            })
        .hasMessageContaining(TAKEN_OVER);
  }

  private static long neededBatch(ReaderRun run) throws IOException {
    return cutsOf(run).batchNeededFor(run.positions().get(0));
  }

  private static RestorableCuts cutsOf(ReaderRun run) throws IOException {
    return new KafkaSourceProvider().cutsOf(run.pinned).orElseThrow();
  }
}
