package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DigestsTest {
  @Test
  void workInAStageThatTheOtherSideLacksIsADifferenceEitherWay() {
    Digests shorter = new Digests(1, new long[] {7});
    Digests longer = new Digests(1, new long[] {7, 0, 9});

    assertThat(shorter.firstStageUnlike(longer)).isEqualTo(2);
    assertThat(longer.firstStageUnlike(shorter)).isEqualTo(2);
    assertThat(shorter.firstStageUnlike(new Digests(1, new long[] {7, 0}))).isEqualTo(-1);
  }
}
