package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.source.ScriptedPartition;

/** The clock closes a batch only once its partition is known to have ended. */
@Timeout(60)
class PartitionEndsTest extends ScriptedPartition {
  @Test
  void aLeaderThatWasReplacedWithoutKnowingIsLeft() throws Exception {
    stored = 1;
    epoch = 2;
    timesMs.add(ORIGIN_MS + 2_000);
    clock.set(ORIGIN_MS + 3_000);
    timesMs.add(clock.get());
    cutUntil(() -> batches.size() >= 2 || batch > 20);
    assertThat(batches).startsWith(0L, 20L);
  }

  @Test
  void aQuietLeaderThatNobodyConfirmsClosesNoBatch() throws Exception {
    othersSay = Errors.UNKNOWN_LEADER_EPOCH;
    clock.addAndGet(2_000);
    assertWaitsFor("another broker to confirm who leads partition 0");
  }

  @Test
  void recordsThatAStalledFollowerHoldsUpKeepTheirBatch() throws Exception {
    committed = 1;
    timesMs.add(clock.get());
    clock.addAndGet(2_000);
    assertWaitsFor("the brokers to replicate the last records of partition 0");
    committed = Integer.MAX_VALUE;
    timesMs.add(clock.get());
    cutUntil(() -> batches.size() >= 2);
    assertThat(batches).startsWith(0L, 2L);
  }

  @Test
  void brokersThatRefuseToSayWhereALogEndsAreBelieved() throws Exception {
    leaderSays = Errors.INVALID_REQUEST;
    othersSay = Errors.NOT_LEADER_OR_FOLLOWER;
    clock.addAndGet(20_000);
    cutUntil(() -> batch > 100);
    assertThat(batches).containsExactly(0L);
  }
}
