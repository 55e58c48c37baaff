package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.source.ScriptedPartition;

/** A record keeps the batch of its timestamp if a leader holds it up, and keeps the lead. */
@Timeout(60)
class PausedLeaderTest extends ScriptedPartition {
  @Test
  void soDoesThatOfAnIdlePartitionWhoseLeaderOnlyPauses() throws Exception {
    idle();
    pause();
    long sentMs = clock.get() + 100;
    cutUntil(() -> clock.get() > sentMs + 1_000);
    paused = false;
    assertKeepsItsBatch(sentMs);
  }

  @Test
  void soDoesOneThatAPauseOfAFifthOfASecondHoldsUp() throws Exception {
    pause();
    long sentMs = clock.get() + 10;
    clock.addAndGet(200);
    paused = false;
    cutUntil(() -> reader.isPatient() || batch > batchOf(sentMs), 0);
    assertComesInItsBatch(sentMs);
  }

  @Test
  void aLeaderThatPausesInEveryFetchStillHasItsBatchesClosed() throws Exception {
    fetchLeapMs = 100;
    cutUntil(() -> batch > 20, 0);
    assertThat(batches).containsExactly(0L);
  }
}
