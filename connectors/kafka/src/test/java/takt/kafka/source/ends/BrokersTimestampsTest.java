package takt.kafka.source.ends;

import static org.apache.kafka.common.record.TimestampType.CREATE_TIME;
import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.source.ScriptedPartition;

/** Nothing waits for producers while the brokers stamp the records. */
@Timeout(60)
class BrokersTimestampsTest extends ScriptedPartition {
  @ParameterizedTest
  @ValueSource(strings = {"idle", "active", "empty", "transactional"})
  void aFrozenLeaderCostsOnlyItsChange(String partition) throws Exception {
    switch (partition) {
      case "empty" -> timesMs.clear();
      case "transactional" -> {
        aborted = true;
        timesMs.add(clock.get());
      }
      default -> {}
    }
    startStampedBy(LOG_APPEND_TIME);
    if (!partition.equals("active")) {
      idle();
    }
    frozen = true;
    changeLeader();
    assertClosesAllThatIsDue();
  }

  @Test
  void norDoesANewWorkerWaitForIt() throws Exception {
    timesMs.clear();
    frozen = true;
    changeLeader();
    fenced = true;
    stamps = LOG_APPEND_TIME;
    startOver();
    awaitSettingHeard();
    assertClosesAllThatIsDue();
  }

  @Test
  void norIsAPauseWaitedOut() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    idle();
    pause();
    clock.addAndGet(1_000);
    paused = false;
    assertClosesAllThatIsDue();
  }

  @Test
  void aWaitEndsOnceTheTopicGetsTheSetting() throws Exception {
    frozen = true;
    changeLeader();
    assertWaitsFor("the producers of partition 0");
    stamps = LOG_APPEND_TIME;
    cutUntil(() -> !reader.isPatient(), 0);
    assertClosesAllThatIsDue();
  }

  @Test
  void theWaitsAreBackOnceItLosesIt() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    idle();
    stamps = CREATE_TIME;
    awaitSettingHeard();
    frozen = true;
    long sentMs = clock.get() + 100;
    changeLeader();
    assertKeepsItsBatchFor(30_000, sentMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void aRecordThatWasHeldUpIsInTheBatchOfItsArrival(long heldMs) throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    changeLeader();
    clock.addAndGet(heldMs);
    assertClosesAllThatIsDue();
    assertComesInItsBatch(clock.get());
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, 600_000})
  void aNewLeaderWithAnotherClockHoldsNoRecordUp(long aheadMs) throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    changeLeader();
    assertClosesAllThatIsDue();
    long openBatch = batch;
    timesMs.add(clock.get() + aheadMs);
    cutUntil(() -> batches.size() == 2);
    assertThat(batches.get(1)).isBetween(openBatch, batchOf(clock.get()));
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 10_000})
  void aReadersClockThatIsBehindMovesNoRecord(long behindMs) throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    for (int i = 0; i < 5; i++) {
      timesMs.add(clock.get() + behindMs + 100L * i);
    }
    for (int fetches = 0; fetches < 3; fetches++) {
      askedBytes = 0;
      cutUntil(() -> askedBytes > 0, 0);
    }
    cutUntil(() -> batches.size() == timesMs.size(), 50);
    assertThat(batches).isEqualTo(timesMs.stream().map(ScriptedPartition::batchOf).toList());
  }

  private void assertClosesAllThatIsDue() throws Exception {
    long dueBatch = batchOf(clock.get());
    cutUntil(() -> batch > dueBatch || reader.waitingFor().contains("producers"));
    assertThat(batch).as("the open batch, at a wait for producers").isGreaterThan(dueBatch);
  }
}
