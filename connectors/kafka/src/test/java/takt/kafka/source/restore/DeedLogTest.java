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
import takt.api.connector.HeritableCuts;
import takt.api.connector.HeritableCuts.Deed;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

/** A forebear makes no cut that was decided after its heir's deed. */
@Timeout(120)
class DeedLogTest {
  private static final String TAKEN_OVER = "another job has taken over";

  @Test
  void aDeedHasTheseBytes() {
    assertThat(HexFormat.of().formatHex(DeedEntry.toBytes(new Deed(9, 2, -1, List.of(7L)))))
        .isEqualTo("6f776e0100000000000000090000000000000002ffffffffffffffff0000000000000007");
  }

  @Test
  void aForebearStopsAlsoInItsNextAttemptAndOtherJobsGoOn() throws Exception {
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
  void oneThatWakesBehindItsHeirFollowsNoneOfTheHeirsCuts() throws Exception {
    try (ReaderRun old = new ReaderRun(newTopic(1), "").untilNow()) {
      old.pause();
      long fencedAt = fence(old);
      try (ReaderRun heir = old.heir("", true)) {
        while (neededBatch(heir) < fencedAt + 5) {
          heir.step();
        }
        old.reopen();
        assertStopsBy(fencedAt, old);
      }
    }
  }

  /** One seal lets the cap end many batches, so their numbers say nothing of the fence. */
  @Test
  void anHeirIsNotPastTheFenceWhileTheCapCutsWhatWasSealedBefore() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun other = new ReaderRun(topic, "").untilNow();
        ReaderRun old = new ReaderRun(topic, "cap_bytes=1").untilNow()) {
      old.pause();
      for (int i = 0; i < 30; i++) {
        send(topic, 0, System.currentTimeMillis(), "r" + i);
      }
      other.until(30).pause();
      long fencedAt = fence(old);
      try (ReaderRun heir = old.heir("", true).until(30)) {
        assertThat(neededBatch(heir)).isLessThanOrEqualTo(fencedAt);
      }
    }
  }

  /** The deed of a restored job may have gone with them. */
  @Test
  void aJobAtRestFilesNoDeedOnceTheCutsAreDeletedUntilThatIsAccepted() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "a");
    new ReaderRun(topic, "").close();
    try (ReaderRun run = new ReaderRun(topic, "").until(1).report()) {
      run.moveToAnotherWorker();
      String cuts = requireNonNull(PinnedTopic.read(run.pinned).cuts()).topic();
      SharedBroker.deleteTopic(cuts);
      Deed deed = new Deed(run.job.jobId(), 1, 0, List.of());

      assertNeitherFilesNorReads(run, deed);
      assertThat(SharedBroker.TOPICS.exists(cuts)).isFalse();
      new ReaderRun(topic, "start=latest").close();
      assertNeitherFilesNorReads(run, deed);

      cutsOf(run.reconnect("accept=lost_cuts")).file(deed, System.currentTimeMillis());
      assertThat(cutsOf(run).readFrom(run.originMs).deeds()).containsExactly(deed);
      send(topic, 0, System.currentTimeMillis(), "b");
      assertThat(run.recoverUntil(2).values()).containsExactly("a", "b");
    }
  }

  private static void assertNeitherFilesNorReads(ReaderRun run, Deed deed) {
    assertThatThrownBy(() -> cutsOf(run).file(deed, System.currentTimeMillis()))
        .hasMessageContaining("cuts are lost");
    assertThatThrownBy(() -> cutsOf(run).readFrom(0)).hasMessageContaining("cuts are lost");
  }

  private static long fence(ReaderRun forebear) throws IOException {
    Deed deed = new Deed(-1, 0, 0, List.of(forebear.job.jobId()));
    cutsOf(forebear).file(deed, System.currentTimeMillis());
    HeritableCuts.Tail tail = cutsOf(forebear).readFrom(forebear.originMs);
    assertThat(tail.deeds()).containsExactly(deed);
    return (tail.decidedMs() - forebear.originMs) / ReaderRun.INTERVAL_MS;
  }

  private static void assertStopsBy(long fencedAt, ReaderRun forebear) {
    assertThatThrownBy(
            () -> {
              while (neededBatch(forebear) <= fencedAt) {
                forebear.step();
              }
            })
        .hasMessageContaining(TAKEN_OVER);
  }

  private static long neededBatch(ReaderRun run) throws IOException {
    return cutsOf(run).batchNeededFor(run.positions().get(0));
  }

  private static HeritableCuts cutsOf(ReaderRun run) throws IOException {
    return new KafkaSourceProvider().cutsOf(run.pinned).orElseThrow();
  }
}
