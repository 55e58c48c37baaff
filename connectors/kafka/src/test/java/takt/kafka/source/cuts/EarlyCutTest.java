package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.ReaderPartitions;
import takt.kafka.source.fetch.TopicRecord;

/** Batch 1 is from 1,100 to 1,200, and its grace ends at 1,250. */
class EarlyCutTest implements ReaderPartitions.Listener {
  private static final CutRules RULES = new CutRules(1_000, 100, 50, 1 << 20, 0);
  private static final List<Integer> NUMBERS = List.of(0);
  private static final Position START = new Position(0, 0, 2);

  private final ReaderPartitions partitions =
      new ReaderPartitions(List.of(START), RULES, true, this, ReaderPartitions.USUAL_KEPT_BYTES);

  @Test
  void batchesRunBeforeTheirSealsAndEachIsConfirmedByItsOwn() throws IOException {
    Cut cut = cutEarly();
    fetch(1_305, 3, 1_301);
    assertThat(partitions.ready(2)).isTrue();
    Cut second = partitions.cut(2, cut.end()).cut();
    assertThat(partitions.proposal(NUMBERS).batch()).isEqualTo(1);
    store(new Seal(3, 1_203), 50);
    assertThat(cut.confirmed()).isCompleted();
    assertThat(second.confirmed()).isNotDone();

    store(new Seal(4, 1_301), 50);
    assertThat(second.confirmed()).isCompleted();
  }

  @Test
  void aRivalsOtherCutFailsIt() throws IOException {
    Cut cut = cutEarly();
    store(new Seal(1, 1_200), 0);
    assertThat(cut.confirmed()).isCompletedExceptionally();
  }

  @Test
  void andAlsoALaterCutThatEndsWhereTheSealsSay() throws IOException {
    Cut cut = cutEarly();
    fetch(1_305, 3, 1_301);
    assertThat(partitions.ready(2)).isTrue();
    Cut second = partitions.cut(2, cut.end()).cut();

    partitions.addSeals(
        NUMBERS, List.of(entry(new Seal(1, 1_200), 0), entry(new Seal(4, 1_301), 50)));

    assertThat(cut.confirmed()).isCompletedExceptionally();
    assertThat(second.confirmed()).isCompletedExceptionally();
  }

  @Test
  void aReaderThatFailsFailsIt() throws IOException {
    Cut cut = cutEarly();
    partitions.fail(new IOException("gone"));
    assertThat(cut.confirmed()).isCompletedExceptionally();
  }

  @Test
  void noCutIsForeseenOnceSomeJobsGraceIsOver() {
    begin(3);
    fetch(1_205, 0, 1_090, 1_150, 1_203);
    assertThat(partitions.ready(1)).isFalse();
  }

  @Test
  void aBurstThatComesWhileTheReadersOwnSealIsOnItsWayIsNotCutEarly() throws IOException {
    begin(50);
    fetch(1_255, 0, 1_150);
    Seal own = requireNonNull(partitions.proposal(NUMBERS).seals().get(0));
    fetch(1_260, 1, LongStream.range(1_185, 1_205).toArray());
    assertThat(partitions.ready(1)).isFalse();
    store(own, 50);
    assertThat(partitions.ready(1)).isTrue();
    assertThat(partitions.cut(1, START).cut().end().offset()).isEqualTo(1);
  }

  @Test
  void noCutIsForeseenFromATimestampThatASealOnItsWayMayHaveIgnored() {
    begin(50);
    fetch(1_000, 0, 1_230);
    fetch(1_205, 1, 1_203);
    assertThat(partitions.ready(1)).isFalse();
  }

  /** This reader's clock is 90 ms behind that of its partner, which has sealed after the grace. */
  @Test
  void norFromARecordThatWasStampedAfterTheGrace() throws IOException {
    begin(50);
    fetch(1_240, 0, 1_150, 1_330);
    assertThat(partitions.ready(1)).isFalse();
    store(new Seal(1, 1_200), 50);
    assertThat(partitions.cut(1, START).cut().confirmed()).isCompleted();
  }

  private Cut cutEarly() throws IOException {
    begin(50);
    fetch(1_205, 0, 1_090, 1_150, 1_203);
    assertThat(partitions.ready(1)).isTrue();
    DueRecords.Taken taken = partitions.cut(1, START);
    List<Long> offsets = new ArrayList<>();
    taken.handTo((offset, bytes, start, length) -> offsets.add(offset));
    assertThat(offsets).containsExactly(0L, 1L);
    assertThat(taken.cut().late()).isEqualTo(1);
    assertThat(taken.cut().confirmed()).isNotDone();
    return taken.cut();
  }

  private void begin(long rivalsGraceMs) {
    assertThat(partitions.ready(1)).isFalse();
    store(new Seal(0, 1_100), rivalsGraceMs);
  }

  private void store(Seal seal, long graceMs) {
    partitions.addSeals(NUMBERS, List.of(entry(seal, graceMs)));
  }

  private static CutEntry entry(Seal seal, long graceMs) {
    return new CutEntry(new TopicOrigin(1_000, 0), 1, 1, Map.of(0, seal), 0, graceMs);
  }

  private void fetch(long nowMs, long offset, long... timesMs) {
    List<TopicRecord> messages = new ArrayList<>();
    for (long timeMs : timesMs) {
      messages.add(new TopicRecord(offset + messages.size(), timeMs, new byte[0], 0, 0));
    }
    partitions.add(
        List.of(new Fetches.Fetched(0, messages, offset + messages.size(), true, nowMs)), nowMs);
  }

  @Override
  public void becameReady() {}

  @Override
  public void proposed() {}

  @Override
  public void madeRoom() {}
}
