package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaderPatienceTest {
  private long nanos;
  private final LeaderPatience patience = new LeaderPatience(() -> nanos);

  @Test
  void aTakeoverLateInALongRequestLeavesTimeForTheNextLeader() {
    fails(1, 200);
    assertThat(patience.isLeft()).isTrue();
    fails(1, 59);
    assertThat(patience.isLeft()).isTrue();
    fails(1, 1);
    assertThat(patience.isLeft()).isFalse();
  }

  @Test
  void aRequestDoesNotOutliveLeadersWithoutEnd() {
    for (int epoch = 1; epoch <= 7; epoch++) {
      fails(epoch, 30);
    }
    assertThat(patience.isLeft()).isFalse();
  }

  private void fails(long epoch, int afterSeconds) {
    nanos += Duration.ofSeconds(afterSeconds).toNanos();
    patience.hadNoAnswerFrom(epoch);
  }
}
