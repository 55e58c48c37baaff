package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.kafka.source.fetch.TopicRecord;

/** Each partition has its last record at 100 s, and is next heard of at 102 s. */
class ProducerPatienceTest {
  private final ProducerPatience patience = new ProducerPatience();

  @Test
  void aSteadyStreamGetsItsProducersTimeoutAfterAChangeOfLeader() {
    recordsEvery(100);
    patience.leaderChanged();
    patience.heard(List.of(), 102_000);
    assertThat(patience.waits(132_000)).isTrue();
    hear(100_100, 132_000);
    assertThat(patience.waits(132_000)).isTrue();
    hear(120_000, 132_000);
    assertThat(patience.waits(132_000)).isTrue();
    hear(131_900, 132_000);
    assertThat(patience.waits(132_000)).isFalse();
  }

  @Test
  void occasionalRecordsGetTwiceTheStall() {
    recordsEvery(1_000);
    patience.leaderChanged();
    patience.heard(List.of(), 102_000);
    assertThat(patience.waits(105_999)).isTrue();
    assertThat(patience.waits(106_000)).isFalse();
  }

  /** Each 100 ms brings so much of the backlog. The wait would run out at 106 s. */
  @ParameterizedTest
  @CsvSource({"125, 109000", "100, 106000", "50, 106000"})
  void theWaitLastsWhileTheBacklogShrinks(long sentMs, long endMs) {
    recordsEvery(1_000);
    patience.leaderChanged();
    long nowMs = 102_000;
    patience.heard(List.of(), nowMs);
    for (long stampMs = 100_000; patience.waits(nowMs); ) {
      nowMs += 100;
      stampMs += sentMs;
      hear(stampMs, nowMs);
    }
    assertThat(nowMs).isEqualTo(endMs);
  }

  @Test
  void noWaitFollowsAQuickAnswerOrAnIdlePartitionsNewEpoch() {
    recordsEvery(100);
    patience.isAwaited(true, 101_990);
    patience.heard(List.of(), 102_000);
    assertThat(patience.waits(102_000)).isFalse();
    patience.heard(List.of(), 110_000);
    patience.leaderChanged();
    patience.heard(List.of(), 112_000);
    assertThat(patience.waits(112_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100, true, 35000", "1000, true, 35000", "100, false, 35000", "1000, false, 4000"})
  void theWaitsForAFormerLeaderAndForANewOneOverlap(long gapMs, boolean frozen, long waitMs) {
    recordsEvery(gapMs);
    patience.leaderChanged();
    patience.leadLeft(102_000);
    long nowMs = 101_900;
    do {
      nowMs += 100;
      if (frozen && patience.mindsFormerLeader(nowMs)) {
        patience.formerLeaderIsSilent(nowMs);
      }
      if (patience.wantsWord(nowMs)) {
        patience.heard(List.of(), nowMs);
      }
    } while (patience.waits(nowMs));
    assertThat(nowMs - 102_000).isEqualTo(waitMs);
  }

  @Test
  void anIdlePartitionWaitsAsLongAgainAsItsLeaderStalled() {
    answer(200_000, 201_000);
    assertThat(patience.waits(201_999)).isTrue();
    assertThat(patience.waits(202_000)).isFalse();
  }

  @Test
  void soItDoesIfItsReaderWasPausedToo() {
    patience.isAwaited(false, 200_000);
    answer(201_000, 201_000);
    assertThat(patience.waits(201_999)).isTrue();
  }

  @Test
  void brokersThatAreAlwaysSlowSoonCauseNoWait() {
    List<Boolean> waits = new ArrayList<>();
    for (long askedMs = 200_000; askedMs < 206_000; askedMs += 1_000) {
      patience.isAwaited(false, askedMs);
      answer(askedMs, askedMs + 400);
      waits.add(patience.waits(askedMs + 400));
    }
    assertThat(waits).containsExactly(true, true, true, false, false, false);
  }

  @Test
  void aChangeOfLeaderThatProducersHaveGotOverCausesNoWait() {
    recordsEvery(1_000);
    patience.leadLeft(99_000);
    assertThat(patience.mindsFormerLeader(100_000)).isFalse();
  }

  private void answer(long askedMs, long nowMs) {
    patience.isAwaited(true, askedMs);
    patience.answered(nowMs);
    patience.heard(List.of(), nowMs);
  }

  private void recordsEvery(long gapMs) {
    for (long timeMs = 90_000; timeMs <= 100_000; timeMs += gapMs) {
      hear(timeMs, timeMs);
    }
  }

  private void hear(long timeMs, long nowMs) {
    patience.heard(List.of(new TopicRecord(0, timeMs, new byte[0], 0, 0)), nowMs);
  }
}
