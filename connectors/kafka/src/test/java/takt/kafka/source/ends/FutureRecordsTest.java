package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Position;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.PartitionSealer;
import takt.kafka.source.cuts.Seal;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;

/** Producers stamp the records, and their clocks differ from the reader's. */
class FutureRecordsTest {
  private static final long ORIGIN_MS = 1_000_000;
  private static final int RECORDS = 400;
  private static final int ROOMY = 1 << 20;

  @ParameterizedTest
  @CsvSource({"210, 10, 99999", "480, 10, 99999", "480, 900, 99999", "29000, 10, 999"})
  void aClockThatIsBehindMovesNoRecord(long behindMs, long gapMs, int capBytes) {
    assertThat(batches(behindMs, gapMs, capBytes, index -> 0)).isEqualTo(ofArrival(gapMs));
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 480, 5_000})
  void norDoesItAmongLateRecords(long behindMs) {
    IntToLongFunction errorMs = index -> index % 10 == 7 ? -20L * index : 0;
    assertThat(batches(behindMs, 10, ROOMY, errorMs)).isEqualTo(ofArrival(10));
  }

  @ParameterizedTest
  @CsvSource({"0, 400", "0, 20000", "0, 3600000", "480, 20000", "5000, 2000", "480, 3600000"})
  void aStrayTimestampHoldsNothingUp(long behindMs, long aheadMs) {
    IntToLongFunction errorMs = index -> index % 50 == 3 ? aheadMs : 0;
    assertThat(batches(behindMs, 10, ROOMY, errorMs)).isEqualTo(ofArrival(10));
  }

  @Test
  void nobodyWaitsForProducersThatAreFarAhead() {
    assertThat(batches(0, 10, ROOMY, index -> 31_000)).allMatch(batch -> batch <= RECORDS / 10);
  }

  private static List<Long> ofArrival(long gapMs) {
    return LongStream.range(0, RECORDS).map(index -> index * gapMs / 100).boxed().toList();
  }

  /** Each record's batch, if one is sent after each gap, with a timestamp that is so far off. */
  private static List<Long> batches(
      long behindMs, long gapMs, int capBytes, IntToLongFunction errorMs) {
    CutRules rules = new CutRules(ORIGIN_MS, 100, 50, capBytes, 0);
    DueRecords due = new DueRecords(rules);
    Position at = new Position(0, 0, 0);
    PartitionSealer sealer = new PartitionSealer(at, rules, due);
    sealer.cutFrom(0);
    List<Long> batches = new ArrayList<>();
    int sent = 0;
    for (long sinceMs = 0, batch = 0; batches.size() < RECORDS && sinceMs < 500_000; sinceMs += 5) {
      List<TopicRecord> fetched = new ArrayList<>();
      for (; sent < RECORDS && sent * gapMs <= sinceMs && sealer.heldBytes() < capBytes; sent++) {
        long timeMs = ORIGIN_MS + sent * gapMs + errorMs.applyAsLong(sent);
        fetched.add(new TopicRecord(sent, timeMs, new byte[0], 0, 0));
      }
      long nowMs = ORIGIN_MS + sinceMs - behindMs;
      if (sealer.heldBytes() < capBytes) {
        sealer.add(new Fetches.Fetched(0, fetched, sent, true, nowMs), nowMs);
      }
      for (Seal seal; (seal = sealer.proposal(batch)) != null; ) {
        sealer.add(List.of(seal));
      }
      for (; rules.closeMs(batch) <= nowMs && due.canCut(batch); batch++) {
        at = due.cut(batch, at).cut().end();
        while (batches.size() < at.offset()) {
          batches.add(batch);
        }
      }
    }
    assertThat(batches).hasSize(RECORDS);
    return batches;
  }
}
