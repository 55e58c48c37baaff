package takt.kafka.source;

import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.BrokerRequests;
import takt.kafka.SharedBroker;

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

  @Test
  void soDoesOneInAPartitionOfAnotherWorker() throws Exception {
    String name = SharedBroker.newTopic(2);
    try (ReaderRun run = new ReaderRun(name, "cuts=none");
        InputTopic topic = new InputTopic(PinnedTopic.read(run.pinned));
        var wire = new BrokerRequests(topic.pinned.connection(), name);
        var count = topic.count.new Watch(wire, 2, new BrokerPauses(50), () -> 0)) {
      while (topic.count.partitions() < 2) {
        count.ask(List.of(new Cursor(0, 0, false, 1)));
        wire.poll(10);
      }
      long nowMs = 0;
      while (topic.activity.lastMs(nowMs += 100) == 0) {
        Thread.sleep(10);
      }
      long openMs = nowMs + 1;
      SharedBroker.send(name, 1, System.currentTimeMillis(), "elsewhere");
      IdleProofs proofs = new IdleProofs(topic);
      do {
        Thread.sleep(10);
        proofs.proven(0, 37L * CROWD, nowMs += 100);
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
