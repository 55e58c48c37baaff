package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;

/** Races readers over one partition and its seals, with wrong clocks, stalls and restarts. */
class SealsTest {
  private static final long ORIGIN_MS = 1_000_000;

  private static final long BACKLOG_END_MS = ORIGIN_MS + 1_700;

  private final List<TopicRecord> log = new ArrayList<>();
  private final List<Seal> seals = new ArrayList<>();
  private long endOffset;
  private long nowMs;
  private Random random = new Random(0);

  /** All of a cut that a job's output or lineage depends on. */
  private record Outcome(Position end, boolean backlogLeft) {}

  private final class Reader {
    final CutRules rules;
    final long skewMs = random.nextInt(3) == 0 ? random.nextInt(1_000) - 500 : 0;
    final Map<Long, Long> batchOfOffset = new TreeMap<>();
    final Map<Long, Outcome> cuts = new TreeMap<>();

    /** Proposals on their way, which may land long after a restart. */
    final List<Seal> sent = new ArrayList<>();

    Position at = new Position(0, 0, 0);
    long batch;
    DueRecords due;
    PartitionSealer sealer;
    long fetchedTo;
    int sealsRead;

    Reader(long intervalMs, long capBytes) {
      rules = new CutRules(ORIGIN_MS, intervalMs, random.nextInt(60), capBytes, BACKLOG_END_MS);
      restart();
    }

    void restart() {
      due = new DueRecords(rules);
      sealer = new PartitionSealer(at, rules, due);
      fetchedTo = at.offset();
      sealsRead = 0;
    }

    void step(boolean faults) {
      switch (random.nextInt(faults ? 6 : 5)) {
        case 0 -> fetch();
        case 1 -> readSeals(Math.min(seals.size(), sealsRead + random.nextInt(40)));
        case 2 -> {
          Seal seal = sealer.proposal(batch);
          if (seal != null && (faults || sealsRead == seals.size())) {
            sent.add(seal);
          }
        }
        case 3 -> {
          if (!sent.isEmpty()) {
            seals.add(sent.remove(random.nextInt(sent.size())));
          }
        }
        case 4 -> cut();
        default -> {
          if (random.nextInt(10) == 0) {
            restart();
          }
        }
      }
    }

    void fetch() {
      if (sealer.heldBytes() < rules.capBytes()) {
        long from = fetchedTo;
        fetchedTo = Math.min(endOffset, from + 1 + random.nextInt(20));
        var messages = log.stream().filter(m -> m.offset() >= from && m.offset() < fetchedTo);
        sealer.add(
            new Fetches.Fetched(
                0, messages.toList(), fetchedTo, fetchedTo == endOffset, nowMs + skewMs),
            nowMs + skewMs);
      }
    }

    void readSeals(int to) {
      if (sealer.awaitsFirstBatch()) {
        return;
      }
      sealer.add(seals.subList(sealsRead, to));
      sealsRead = to;
    }

    void cut() {
      sealer.cutFrom(batch);
      if (due.canCut(batch)) {
        DueRecords.Taken taken = due.cut(batch, at);
        taken.handTo(
            (offset, bytes, start, length) ->
                assertThat(batchOfOffset.put(offset, batch)).isNull());
        Cut cut = taken.cut();
        at = cut.end();
        cuts.put(batch, new Outcome(at, cut.nextBatch() < rules.batchAt(BACKLOG_END_MS)));
        batch = random.nextBoolean() ? batch + 1 : cut.nextBatch();
      }
    }

    void finish() {
      for (int i = 0; batchOfOffset.size() < log.size() && i < 1_000_000; i++) {
        nowMs++;
        step(false);
      }
      assertThat(batchOfOffset.keySet())
          .containsExactlyElementsOf(log.stream().map(TopicRecord::offset).toList());
    }
  }

  @Test
  void rivalReadersAndALaterBackfillMakeTheSameCuts() {
    for (int seed = 0; seed < 300; seed++) {
      random = new Random(seed);
      log.clear();
      seals.clear();
      endOffset = 0;
      nowMs = ORIGIN_MS;
      long capBytes = seed % 3 == 0 ? 200 : 1 << 20;
      List<Reader> partners = List.of(new Reader(100, capBytes), new Reader(100, capBytes));
      Reader otherInterval = new Reader(30, 1 << 20);
      for (int i = 0; i < 3_000; i++) {
        nowMs += random.nextInt(4);
        if (i / 300 % 2 == 0 && random.nextInt(8) == 0) {
          produce();
        }
        partners.get(random.nextInt(2)).step(true);
        if (seed % 2 == 0) {
          otherInterval.step(true);
        }
      }
      partners.forEach(Reader::finish);
      nowMs += 1_000_000_000;
      Reader backfill = new Reader(100, capBytes);
      backfill.finish();
      for (Reader partner : partners) {
        assertThat(partner.batchOfOffset).as("seed %d", seed).isEqualTo(backfill.batchOfOffset);
        partner.cuts.keySet().retainAll(backfill.cuts.keySet());
        assertThat(backfill.cuts).as("seed %d", seed).containsAllEntriesOf(partner.cuts);
      }
    }
  }

  /** The records are in order and on time, so each has one right batch, whoever seals it. */
  @Test
  void aSourceThatIsAddedGetsItsHistoryFirstAndMovesNoRecordOfAnotherJob() {
    for (int seed = 0; seed < 300; seed++) {
      random = new Random(seed);
      log.clear();
      seals.clear();
      endOffset = 0;
      nowMs = ORIGIN_MS;
      Reader other = new Reader(100, 1 << 20);
      for (int burst = 0; burst < 6; burst++) {
        for (int i = random.nextInt(30); i > 0; i--) {
          nowMs += random.nextInt(40);
          log.add(new TopicRecord(endOffset++, nowMs, new byte[0], 0, 0));
        }
        nowMs += 1_000;
        for (int i = burst < seed % 8 ? 300 : 0; i > 0; i--) {
          other.step(false);
        }
        other.sent.clear();
        nowMs += 1_000;
      }
      long first = other.rules.batchAt(nowMs) - random.nextInt(60);
      long capRecords = seed % 3 == 0 ? 7 : 1_000;
      Reader added = new Reader(100, capRecords * CutRules.RECORD_OVERHEAD_BYTES);
      added.batch = first;
      for (int i = 0; i < 1_000; i++) {
        added.step(true);
      }
      added.finish();
      other.finish();
      long batch = first;
      long taken = 0;
      for (TopicRecord message : log) {
        long own = other.rules.batchAt(message.timeMs());
        if (own > batch || taken == capRecords) {
          batch = Math.max(own, batch + 1);
          taken = 0;
        }
        taken++;
        assertThat(other.batchOfOffset).as("seed %d", seed).containsEntry(message.offset(), own);
        assertThat(added.batchOfOffset).as("seed %d", seed).containsEntry(message.offset(), batch);
      }
    }
  }

  /** Each seal takes a round of replication, which slow brokers make longer than a batch. */
  @ParameterizedTest
  @CsvSource({"true, 1", "false, 40"})
  void aJobThatLagsPassesAQuietRangeInOneSealIfBrokersStamp(boolean brokersTime, int expected) {
    CutRules rules = new CutRules(ORIGIN_MS, 100, 50, 1 << 20, 0);
    DueRecords due = new DueRecords(rules);
    Position at = new Position(0, 0, 0);
    PartitionSealer sealer = new PartitionSealer(at, rules, due);
    sealer.cutFrom(0);
    nowMs = ORIGIN_MS + 4_050;
    log.add(new TopicRecord(0, ORIGIN_MS, new byte[0], 0, 0));
    sealer.add(new Fetches.Fetched(0, log, 1, true, nowMs, brokersTime), nowMs);
    for (long batch = 0; batch < 40; batch++) {
      if (sealer.needsSeal(batch)) {
        Seal seal = requireNonNull(sealer.proposal(batch));
        seals.add(seal);
        sealer.add(List.of(seal));
      }
      at = due.cut(batch, at).cut().end();
    }
    assertThat(seals).hasSize(expected);
  }

  /** Some records are late, some are from the future, and some offsets are markers. */
  private void produce() {
    long errorMs =
        switch (random.nextInt(20)) {
          case 0 -> -random.nextInt(2_000);
          case 1 -> random.nextInt(2_000);
          default -> -random.nextInt(30);
        };
    log.add(new TopicRecord(endOffset, nowMs + errorMs, new byte[0], 0, 0));
    endOffset += random.nextInt(10) == 0 ? 2 : 1;
  }
}
