package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class SlowAnswersTest {
  private final Node broker = new Node(0, UUID.randomUUID().toString(), 1);
  private final SlowAnswers wire = new SlowAnswers(2_000);

  @Test
  void silenceGetsABrokerMoreTimeButKeepsNoWorkerInItsJob() {
    for (int timeoutMs : new int[] {2_000, 16_000, 128_000, 300_000, 300_000}) {
      assertThat(wire.begin(broker, 0)).isEqualTo(timeoutMs);
      assertThat(wire.isExcused(broker, 1)).isEqualTo(timeoutMs > 2_000);
      assertThat(wire.isExpected(broker, 1)).isFalse();
      wire.unanswered(broker, timeoutMs, timeoutMs);
    }
    assertThat(new SlowAnswers(2_000).begin(broker, 0)).as("on another wire").isEqualTo(2_000);
    wire.answered(broker, 10, 0, 0);
    assertThat(wire.begin(broker, 0)).isEqualTo(2_000);
  }

  @Test
  void aConnectionThatEndsGetsNone() {
    wire.unanswered(broker, 10, 2_000);
    assertThat(wire.begin(broker, 0)).isEqualTo(2_000);
  }

  @Test
  void aLateAnswerMakesEveryWireExpectTheNextForAWhile() {
    wire.answered(broker, 5_000, 1_000, 0);
    SlowAnswers other = new SlowAnswers(30_000);
    assertThat(other.begin(broker, 0)).isEqualTo(30_000);
    assertThat(other.isExpected(broker, 14_000)).isTrue();
    assertThat(other.isExpected(broker, 15_000)).isFalse();
    assertThat(wire.begin(broker, 0)).isEqualTo(15_000);
    assertThat(wire.begin(broker, 61_000)).isEqualTo(2_000);
  }

  @Test
  void andItsAnswersToOtherRequests() {
    wire.beginOther(broker, 0);
    assertThat(wire.isExpected(broker, 0)).isFalse();
    wire.answered(broker, 5_000, 1_000, 0);
    wire.beginOther(broker, 0);
    assertThat(wire.isExpected(broker, 14_000)).isTrue();
    wire.endOther(broker);
    assertThat(wire.isExpected(broker, 14_000)).isFalse();
  }

  @Test
  void onlyAQuickAnswerOfSuchASizeEndsThat() {
    wire.answered(broker, 5_000, 1_000, 0);
    wire.answered(broker, 10, 0, 0);
    assertThat(wire.begin(broker, 0)).isEqualTo(15_000);
    wire.answered(broker, 10, 600, 0);
    assertThat(wire.begin(broker, 0)).isEqualTo(2_000);
  }
}
