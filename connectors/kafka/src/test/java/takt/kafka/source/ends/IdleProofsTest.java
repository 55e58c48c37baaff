package takt.kafka.source.ends;

import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.SharedBroker;
import takt.kafka.source.InputTopic;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.ScriptedPartition;

/** An idle job does not list a crowd of producers for each batch. Times are on the test's clock. */
@Timeout(120)
class IdleProofsTest extends ScriptedPartition {
  private static final int CROWD = 200_000;

  @Test
  void itAsksSeldomAndClosesNoBatchWithoutProof() throws Exception {
    startCrowded();
    int asked = askedForProducers.get();
    long stampMs = clock.addAndGet(200);
    appending.add(stampMs);

    cutUntil(() -> batch > batchOf(stampMs) + 50);

    assertThat(batches).containsExactly(0L, batchOf(stampMs));
    assertThat(askedForProducers.get() - asked).isLessThan(10);
  }

  @Test
  void aRecordEndsTheRest() throws Exception {
    startCrowded();
    long stampMs = clock.get();
    timesMs.add(stampMs);
    while (batches.size() < 2) {
      // The clock stays within the rest of 3.5 s.
      long untilMs = clock.get() + 10;
      cutUntil(() -> batches.size() == 2 || clock.get() >= untilMs, 1);
      assertThat(clock.get()).isLessThan(stampMs + 3_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatAnotherWorkerReads(boolean ofOtherSource) throws Exception {
    String name = SharedBroker.newTopic(2);
    String other = SharedBroker.newTopic(2);
    try (ReaderRun run = new ReaderRun(other, "cuts=none");
        InputTopic topic =
            new InputTopic(
                PinnedTopic.read(
                    new KafkaSourceProvider()
                        .pin(SharedBroker.address(name, "cuts=none"), run.job)))) {
      topic.activity.join(run.job.jobId());
      IdleProofs proofs = new IdleProofs(topic);
      long nowMs = 0;
      // The first answer about each topic counts as a record.
      for (; topic.activity.lastMs(nowMs) > nowMs - 20_000; nowMs += 100) {
        Thread.sleep(10);
      }
      long openMs = nowMs;
      proofs.proven(0, 37L * CROWD, nowMs);
      assertThat(proofs.rests(0, openMs, nowMs)).isTrue();

      SharedBroker.send(ofOtherSource ? other : name, 1, System.currentTimeMillis(), "elsewhere");
      do {
        Thread.sleep(10);
        nowMs += 100;
        proofs.proven(0, 37L * CROWD, nowMs);
      } while (proofs.rests(0, openMs, nowMs));

      assertThat(topic.activity.lastMs(nowMs)).isGreaterThanOrEqualTo(openMs);
    }
  }

  /** Returns just after a proof, with a whole rest ahead. */
  private void startCrowded() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    producers = CROWD;
    for (int proofs = 0; proofs < 4; proofs++) {
      long before = batch;
      cutUntil(() -> batch > before);
    }
  }
}
