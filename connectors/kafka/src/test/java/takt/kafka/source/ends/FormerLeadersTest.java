package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.ReaderContext;
import takt.kafka.source.ScriptedPartition;

/** Records keep the batches of their timestamps if a change of leader holds them up. */
@Timeout(60)
class FormerLeadersTest extends ScriptedPartition {
  @Test
  void soDoThoseThatTheirProducerCouldNotSendMeanwhile() throws Exception {
    changeLeader();
    assertWaitsFor("the producers of partition 0");
    timesMs.addAll(List.of(ORIGIN_MS + 300, clock.get()));
    cutUntil(() -> batches.size() >= 2);
    assertThat(batches).startsWith(0L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatTakesOverMeanwhileWaitsForThemToo(boolean someHaveCome) throws Exception {
    reader.close();
    changeLeader();
    if (someHaveCome) {
      timesMs.add(ORIGIN_MS + 200);
    }
    reader = source.open(List.of(at), new ReaderContext(ORIGIN_MS, clock::get, () -> {}, 1));
    assertWaitsFor("the producers of partition 0");
    timesMs.addAll(List.of(ORIGIN_MS + 300, clock.get()));
    cutUntil(() -> batches.size() >= timesMs.size() - 1);
    assertThat(batches.get(timesMs.size() - 2)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void soDoThoseOfAnOccasionalProducerThatAFrozenLeaderHoldsUp(long idleMs) throws Exception {
    clock.addAndGet(idleMs);
    cutUntil(() -> batch >= idleMs / 100);
    frozen = true;
    long sentMs = clock.get() + 100;
    changeLeader();
    cutUntil(() -> reader.isPatient() || batch > (sentMs - ORIGIN_MS) / 100);
    cutUntil(() -> clock.get() > sentMs + 30_000, 500);
    timesMs.addAll(List.of(sentMs, clock.get()));
    cutUntil(() -> batches.size() >= 2, 0);
    assertThat(batches.get(1)).isEqualTo((sentMs - ORIGIN_MS) / 100);
  }

  @Test
  void theWaitForAFrozenLeaderEndsWithItsProducersTimeout() throws Exception {
    frozen = true;
    changeLeader();
    assertWaitsFor("the producers of partition 0");
    clock.addAndGet(35_000);
    cutUntil(() -> batch > 3);
    assertThat(batches).containsExactly(0L);
  }

  /** Nothing shows such a record before it comes, so its batch has closed by then. */
  @Test
  void oneThatComesAfterTheWaitGoesInTheNextBatchThatIsCut() throws Exception {
    changeLeader();
    assertWaitsFor("the producers of partition 0");
    clock.addAndGet(30_000);
    cutUntil(() -> batch > 3);
    long openBatch = batch;
    timesMs.addAll(List.of(ORIGIN_MS + 300, clock.get()));
    cutUntil(() -> batches.size() == 3);
    assertThat(batches.get(1)).isBetween(openBatch, batches.get(2));
  }

  @Test
  void aPartitionsFirstRecordThatAFrozenLeaderHoldsUpKeepsItsBatch() throws Exception {
    timesMs.clear();
    startOver();
    idle();
    frozen = true;
    long sentMs = clock.get() + 100;
    changeLeader();
    assertKeepsItsBatch(sentMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesThatOfAnIdlePartitionWhichMovesToANewReaderMeanwhile(boolean listedAsInSync)
      throws Exception {
    idle();
    reader.close();
    source.close();
    frozen = true;
    long sentMs = clock.get() + 100;
    changeLeader();
    fenced = !listedAsInSync;
    open();
    assertKeepsItsBatchFor(30_000, sentMs);
  }

  @Test
  void soDoesOneThatTheFirstOfTwoFormerLeadersHoldsUp() throws Exception {
    idle();
    frozen = true;
    long sentMs = clock.get() + 100;
    changeLeader();
    cutUntil(() -> reader.isPatient() && askedForEnd.contains(1));
    epoch = 3;
    clock.addAndGet(2_500);
    cutUntil(() -> askedForEnd.contains(2));
    assertKeepsItsBatchFor(20_000, sentMs);
  }

  @Test
  void aNewReaderDoesNotWaitLongForAFormerLeaderThatIsDownButHangsUp() throws Exception {
    idle();
    reader.close();
    source.close();
    changeLeader();
    fenced = true;
    open();
    long dueBatch = batchOf(clock.get());
    // The clock stands until the broker has been found, however long that takes.
    cutUntil(() -> probed, 0);
    long foundMs = clock.get();
    cutUntil(() -> batch > dueBatch || clock.get() > foundMs + 30_000);
    assertThat(batch).isGreaterThan(dueBatch);
  }

  /** The clock stands, so any wait would last for ever. */
  @Test
  void norAtAllForOneThatIsInSyncAndHangsUp() throws Exception {
    idle();
    reader.close();
    source.close();
    long dueBatch = batchOf(clock.get()) + 10;
    changeLeader();
    open();
    cutUntil(() -> batch > dueBatch, 0);
    assertThat(batches).containsExactly(0L);
  }

  @Test
  void norForOneThatItsProcessHasWaitedOut() throws Exception {
    idle();
    frozen = true;
    changeLeader();
    fenced = true;
    cutUntil(() -> askedForEnd.contains(1));
    idle();
    reader.close();
    reader = source.open(List.of(at), new ReaderContext(ORIGIN_MS, clock::get, () -> {}, 1));
    long dueBatch = batchOf(clock.get());
    long openedMs = clock.get();
    cutUntil(() -> batch > dueBatch || clock.get() > openedMs + 30_000);
    assertThat(batch).isGreaterThan(dueBatch);
  }
}
