package takt.kafka.source.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.ends.Grace;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.ReaderPartitions;
import takt.kafka.source.fetch.TopicRecord;

/** Readers of one partition, in steps of a millisecond, whose seals take a while to be stored. */
class RunningAheadTest implements ReaderPartitions.Listener {
  private static final long ORIGIN_MS = 1_000_000;

  private final List<TopicRecord> log = new ArrayList<>();
  private final List<CutEntry> entries = new ArrayList<>();
  private Random random = new Random(0);
  private long nowMs = ORIGIN_MS;
  private long endOffset;
  private boolean stamped = true;

  private final class Reader {
    final CutRules rules;
    final ReaderPartitions held;
    final CutLog cutLog;
    final List<Cut> cuts = new ArrayList<>();
    final List<Long> begunAfterMs = new ArrayList<>();
    Position at = new Position(0, 0, 0);
    int fetchesOneIn = 1;
    int recordsRead;
    int entriesRead;
    @Nullable CutEntry sent;
    long landsAtMs;
    long answeredAtMs;

    Reader(long intervalMs) throws IOException {
      rules = new CutRules(ORIGIN_MS, intervalMs, Grace.DEFAULT_MS, 1 << 20, 0);
      held = new ReaderPartitions(List.of(at), rules, true, RunningAheadTest.this, 1 << 30);
      var writer = new CutLog.Writer(new TopicOrigin(ORIGIN_MS, 0), () -> 1, true, false);
      cutLog = CutLog.of(List.of(held), 1, writer).get(0);
      held.ready(0);
      readEntries();
    }

    void step() throws IOException {
      if (random.nextInt(fetchesOneIn) == 0) {
        List<TopicRecord> fresh = List.copyOf(log.subList(recordsRead, log.size()));
        recordsRead = log.size();
        held.add(List.of(new Fetches.Fetched(0, fresh, endOffset, true, nowMs, stamped)), nowMs);
      }
      while (rules.closeMs(cuts.size()) <= nowMs && held.ready(cuts.size())) {
        begunAfterMs.add(nowMs - rules.closeMs(cuts.size()));
        Cut cut = held.cut(cuts.size(), at).cut();
        cuts.add(cut);
        at = cut.end();
      }
      if (sent == null && (sent = cutLog.proposal()) != null) {
        cutLog.sends(sent);
        landsAtMs = nowMs + random.nextInt(5);
        answeredAtMs = landsAtMs + 15 + random.nextInt(20);
      }
      if (sent != null && nowMs == landsAtMs) {
        entries.add(sent);
      }
      if (sent != null && nowMs == answeredAtMs) {
        sent = null;
        readEntries();
      }
    }

    void readEntries() throws IOException {
      cutLog.add(entries.subList(entriesRead, entries.size()));
      entriesRead = entries.size();
    }

    List<Long> lateInRun() {
      return begunAfterMs.subList(begunAfterMs.size() / 2, begunAfterMs.size());
    }

    List<String> confirmed() {
      assertThat(cuts).noneMatch(cut -> cut.confirmed().isCompletedExceptionally());
      return cuts.stream()
          .takeWhile(cut -> cut.confirmed().isDone())
          .map(cut -> cut.end() + " " + cut.late())
          .toList();
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0, 5", "100, 37, 5", "100, 1, 0", "10, 0, 5", "10, 37, 5", "10, 1, 0"})
  void aLoneReaderWaitsForNoSeal(long intervalMs, int gapMs, long mostMs) throws IOException {
    Reader reader = new Reader(intervalMs);
    run(4_000, () -> produceIf(gapMs > 0 && nowMs % gapMs == 0, 0), reader);
    assertThat(reader.lateInRun()).allMatch(ms -> ms <= mostMs);
    assertBackfillAgrees(reader);
  }

  @Test
  void andIsNeverWrongWhateverComesWhileItsSealIsOnItsWay() throws IOException {
    for (int seed = 0; seed < 120; seed++) {
      reset(seed);
      stamped = seed % 2 == 0;
      Reader reader = new Reader(seed % 3 == 0 ? 100 : 10);
      reader.fetchesOneIn = 1 + seed % 7;
      run(1_500, () -> {}, reader);
      int oneIn = 1 + random.nextInt(120);
      run(
          3_000,
          () -> {
            int kind = random.nextInt(20);
            produceIf(
                random.nextInt(oneIn) == 0,
                kind == 0 ? random.nextInt(600) : kind < 8 ? -random.nextInt(120) : 0);
            endOffset += random.nextInt(5 * oneIn) == 0 ? 1 : 0;
          },
          reader);
      assertBackfillAgrees(reader);
    }
  }

  /** The broker takes up to 40 ms from a record's timestamp to its append. */
  @Test
  void rivalsRunAheadOnlyWhereTheyWillAgree() throws IOException {
    for (int seed = 0; seed < 120; seed++) {
      reset(seed);
      Reader one = new Reader(100);
      Reader other = new Reader(100);
      other.fetchesOneIn = 1 + seed % 30;
      int size = 1 + seed % 4 * 7;
      for (int burst = 0; burst < 60; burst++) {
        run(random.nextInt(100), () -> {}, one, other);
        int stallMs = random.nextInt(5) == 0 ? 20 + random.nextInt(20) : 0;
        run(stallMs, () -> {}, one, other);
        for (int i = 0; i < size; i++) {
          produceIf(true, -stallMs);
        }
      }
      assertBackfillAgrees(one);
      assertBackfillAgrees(other);
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void partnersWaitForNoSealOfABusyOrAnIdlePartition(boolean busy) throws IOException {
    Reader one = new Reader(100);
    run(4_000, () -> produceIf(busy && nowMs % 3 == 0, 0), one, new Reader(100));
    assertThat(one.lateInRun()).allMatch(ms -> ms <= Grace.SHORT_MS);
  }

  @Test
  void theGraceGrowsForABrokerWhoseClockIsBehindAndThenShrinks() throws IOException {
    Reader reader = new Reader(100);
    run(20_000, () -> produceIf(nowMs % 13 == 0, -30), reader);
    assertThat(reader.cuts.stream().filter(cut -> cut.late() > 0)).hasSizeBetween(1, 4);
    run(250_000, () -> {}, reader);
    assertThat(reader.begunAfterMs).last().isEqualTo(Grace.SHORT_MS);
  }

  private void assertBackfillAgrees(Reader live) throws IOException {
    Reader backfill = new Reader(live.rules.intervalMs());
    run(1, () -> {}, backfill);
    assertThat(live.confirmed()).hasSizeGreaterThan((int) live.rules.batchAt(nowMs - 1_000));
    assertThat(backfill.confirmed()).startsWith(live.confirmed().toArray(String[]::new));
  }

  private void run(long ms, Runnable producers, Reader... readers) throws IOException {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
      producers.run();
      for (Reader reader : readers) {
        reader.step();
      }
    }
  }

  private void produceIf(boolean wanted, long errorMs) {
    if (wanted) {
      log.add(new TopicRecord(endOffset++, nowMs + errorMs, new byte[0], 0, 0));
    }
  }

  private void reset(int seed) {
    random = new Random(seed);
    log.clear();
    entries.clear();
    endOffset = 0;
    nowMs = ORIGIN_MS;
  }

  @Override
  public void becameReady() {}

  @Override
  public void proposed() {}

  @Override
  public void madeRoom() {}
}
