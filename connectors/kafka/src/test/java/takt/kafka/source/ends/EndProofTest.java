package takt.kafka.source.ends;

import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.source.ScriptedPartition;

/** A record that a broker has stamped is in the batch of its stamp, whenever it surfaces. */
@Timeout(60)
class EndProofTest extends ScriptedPartition {
  private static final String ITS_BATCH = "the batch of a record that a broker has stamped";

  @Test
  void aStandInClosesNoBatchForASilentLeader() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    outOfReach = true;
    pause();
    long stampMs = clock.getAndAdd(3_000);
    cutUntil(() -> fetchesOfFollowers.get() > 50 || batch > batchOf(stampMs));
    timesMs.add(stampMs);
    paused = false;
    assertIsInBatchOf(stampMs);
  }

  @Test
  void aLeaderThatWasConfirmedAMomentAgoIsNotTrusted() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    awaitFetches();
    stored = 1;
    epoch = 2;
    long stampMs = clock.get();
    timesMs.add(stampMs);
    clock.addAndGet(200);
    cutUntil(() -> batch > batchOf(stampMs) || askedForEnd.contains(1), 1);
    assertIsInBatchOf(stampMs);
  }

  @Test
  void anEmptyFetchAfterAnErrorIsNoEnd() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    leaderSays = Errors.UNKNOWN_SERVER_ERROR;
    committed = 1;
    long stampMs = clock.get();
    timesMs.add(stampMs);
    cutUntil(() -> waitsFor("UNKNOWN_SERVER_ERROR") || batch > batchOf(stampMs));
    leaderSays = Errors.NONE;
    committed = Integer.MAX_VALUE;
    assertIsInBatchOf(stampMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void brokersThatNeverNameAnEndDoNotStopTheJob(boolean leaderToo) throws Exception {
    othersSay = Errors.INVALID_REQUEST;
    leaderSays = leaderToo ? Errors.INVALID_REQUEST : Errors.NONE;
    startStampedBy(LOG_APPEND_TIME);
    cutUntil(() -> batch > 70, 50);
    assertThat(batches).containsExactly(0L);
  }

  @Test
  void copiesThatHadNotHeardOfTheLeaderAreAskedAgain() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    othersSay = Errors.UNKNOWN_LEADER_EPOCH;
    cutUntil(() -> waitsFor("another broker to confirm"));
    long stalled = batch;
    othersSay = Errors.NONE;
    cutUntil(() -> batch > stalled + 10);
    assertThat(batches).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE_TIME", "LOG_APPEND_TIME"})
  void anOnlyFollowerThatIsOutOfReachDoesNotStopTheJob(TimestampType type) throws Exception {
    copies = List.of(0, 1);
    hidden.add(1);
    startStampedBy(type);
    long then = batchOf(clock.get());
    cutUntil(() -> batch > then + 20);
    assertThat(batches).containsExactly(0L);
  }

  @Test
  void unlessABrokerWithoutACopyKnowsOfItsElection() throws Exception {
    anOnlyFollowerThatIsOutOfReachDoesNotStopTheJob(LOG_APPEND_TIME);
    stored = 1;
    epoch = 2;
    long stampMs = clock.get();
    timesMs.add(stampMs);
    cutUntil(() -> waitsFor("cannot reach") || batch > batchOf(stampMs));
    hidden.clear();
    assertIsInBatchOf(stampMs);
  }

  @Test
  void aQuietLeaderThatIsOutOfReachIsNamedWithTheRemedy() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    hidden.add(0);
    long stampMs = clock.addAndGet(200);
    appending.add(stampMs);
    cutUntil(() -> waitsFor("move the lead") || batch > batchOf(stampMs));
    assertThat(reader.waitingFor()).contains("the broker at", "which leads partition 0");
    hidden.clear();
    assertIsInBatchOf(stampMs);
  }

  @Test
  void aCopyWithoutItsDiskDoesNotStopTheJob() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    othersSay = Errors.KAFKA_STORAGE_ERROR;
    long then = batchOf(clock.get());
    cutUntil(() -> batch > then + 5);
    assertThat(batches).containsExactly(0L);
  }

  @Test
  void aSlowAppendOfUnchangedKafkaIsWaitedFor() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    long stampMs = clock.get();
    appending.add(stampMs);
    cutUntil(() -> batch > batchOf(stampMs));
    appending.drainTo(timesMs);
    assertIsInBatchOf(stampMs);
  }

  @Test
  void anOpenTransactionIsWaitedFor() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    stable = 1;
    long stampMs = clock.get();
    timesMs.add(stampMs);
    cutUntil(() -> waitsFor("transaction that is open at offset 1") || batch > batchOf(stampMs));
    boolean wasPatient = reader.isPatient();
    stable = Integer.MAX_VALUE;
    assertIsInBatchOf(stampMs);
    assertThat(wasPatient).as("its worker is not blamed").isTrue();
  }

  /** Broker 0 leads, and broker 1 takes over. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSlowClockOfTaktsBrokersIsWaitedFor(int broker) throws Exception {
    takeBrokersForTakts();
    startStampedBy(LOG_APPEND_TIME);
    long stampMs = clock.get() + 500;
    behindMs.put(broker, 5_000L);
    clock.set(stampMs + 5_000);
    cutUntil(() -> waitsFor("the clock of broker " + broker) || batch > batchOf(stampMs), 0);
    epoch = broker + 1;
    timesMs.add(stampMs);
    assertIsInBatchOf(stampMs);
  }

  @Test
  void theGraceCoversAClockOfUnchangedKafkaThatIsALittleBehind() throws Exception {
    stampBehindBy(40);
  }

  /** An idle log shows no clock. {@link TimestampsTest} has other jobs follow such a cut. */
  @Test
  void aRecordOfOneThatIsFurtherBehindGoesInABatchThatIsStillOpen() throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    long stampMs = clock.getAndAdd(500);
    cutUntil(() -> batch > batchOf(stampMs), 0);
    long firstOpen = batch;
    timesMs.add(stampMs);

    cutUntil(() -> batches.size() == 2);
    assertThat(batches.get(1)).isBetween(firstOpen, batchOf(clock.get()));
    assertComesOnce();
  }

  /** To believe it would stop the topic's jobs until that time. */
  @Test
  void aRecordOfAClockThatIsOverHalfAMinuteAheadDoesNotWaitForItsStamp() throws Exception {
    takeBrokersForTakts();
    startStampedBy(LOG_APPEND_TIME);
    behindMs.put(0, -40_000L);
    long stampMs = clock.get() + 40_000;
    timesMs.add(stampMs);
    awaitFetches();

    cutUntil(() -> batches.size() == 2, 50);
    assertThat(batches.get(1)).isLessThan(batchOf(stampMs));
    clock.set(stampMs);
    assertComesOnce();
  }

  private void assertComesOnce() throws Exception {
    long last = batchOf(clock.get()) + 5;
    cutUntil(() -> batch > last);
    assertThat(batches).hasSize(2);
  }

  private void stampBehindBy(long ms) throws Exception {
    startStampedBy(LOG_APPEND_TIME);
    long stampMs = ORIGIN_MS + (batchOf(clock.get()) + 2) * 100 - 1;
    clock.set(stampMs + ms);
    cutUntil(() -> batch >= batchOf(stampMs), 0);
    timesMs.add(stampMs);
    assertIsInBatchOf(stampMs);
  }

  private void awaitFetches() throws Exception {
    for (int i = 0; i < 20; i++) {
      askedBytes = 0;
      cutUntil(() -> askedBytes > 0, 0);
    }
  }

  private boolean waitsFor(String what) {
    return reader.waitingFor().contains(what);
  }

  private void assertIsInBatchOf(long stampMs) throws Exception {
    cutUntil(() -> batches.size() == 2);
    assertThat(batches.get(1)).as(ITS_BATCH).isEqualTo(batchOf(stampMs));
  }
}
