package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
  private final Stalls stalls = new Stalls(0);

  @Test
  void oneFreezeLengthensNothing() {
    assertThat(stalls.look(9_000)).isZero();
    assertThat(stalls.look(9_050)).isZero();
  }

  @Test
  void repeatedStallsLengthenTimeoutsUntilTheyAreOver() {
    stalls.look(1_500);
    assertThat(stalls.look(2_500)).isEqualTo(3_000);
    for (long nowMs = 2_550; nowMs < 23_000; nowMs += 50) {
      stalls.look(nowMs);
    }
    assertThat(stalls.look(23_000)).isZero();
  }
}
