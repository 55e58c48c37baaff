package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import takt.kafka.source.fetch.TopicRecord;

class BrokerPausesTest {
  private static final Node BROKER = new Node(1, "one", 1);

  private final BrokerPauses pauses = new BrokerPauses(50);

  @Test
  void aPauseOfAWholeGraceCannotHideInAHeldFetch() {
    pauses.answered(BROKER, 1_000, (int) pauses.halfGraceMs(), 1_050);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_100);
    assertThat(pauses.settledAtMs(new Node(2, "two", 2))).isZero();
  }

  @Test
  void aLongerOneCostsNoMoreThanAGrace() {
    pauses.answered(BROKER, 1_000, 0, 1_240);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_290);
  }

  @Test
  void anAnswerThatIsALittleLateCostsNothing() {
    pauses.answered(BROKER, 1_000, 50, 1_074);
    assertThat(pauses.settledAtMs(BROKER)).isZero();
  }

  @Test
  void norDoesALinkThatIsAlwaysSlow() {
    for (long askedMs = 1_000; askedMs < 1_300; askedMs += 100) {
      pauses.answered(BROKER, askedMs, 0, askedMs + 100);
    }
    pauses.answered(BROKER, 2_000, 50, 2_150);
    pauses.answered(BROKER, 2_150, 0, 2_250);
    assertThat(pauses.settledAtMs(BROKER)).isLessThan(2_000);
  }

  @Test
  void aRecordThatItHeldUpBeginsAWaitAsLongAsThePauseUntilALaterOneComes() {
    pauses.answered(BROKER, 1_000, 0, 1_200);
    give(1_010, 1_240);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_440);
    give(1_250, 1_270);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_250);
  }

  @Test
  void soItDoesAfterASecondShorterPause() {
    pauses.answered(BROKER, 1_000, 0, 1_200);
    pauses.answered(BROKER, 1_200, 0, 1_230);
    give(1_010, 1_240);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_470);
  }

  @Test
  void oldRecordsDoNot() {
    pauses.answered(BROKER, 1_000, 0, 1_200);
    give(500, 1_240);
    assertThat(pauses.settledAtMs(BROKER)).isEqualTo(1_250);
  }

  private void give(long timeMs, long nowMs) {
    pauses.gave(BROKER, List.of(new TopicRecord(0, timeMs, new byte[0], 0, 0)), nowMs);
  }
}
