package takt.engine.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskStallsTest {
  @Test
  void aShortStallExcusesNoDiskThatHangsAndAnOldOneNoneAtAll() {
    DiskStalls stalls = new DiskStalls();
    stalls.heard("w", 1_200, 0);
    stalls.heard("w", 0, 500);

    assertThat(stalls.hadTheLike("w", 3_000, 10_000)).isTrue();
    assertThat(stalls.hadTheLike("w", 7_000, 10_000)).isFalse();
    assertThat(stalls.hadTheLike("w", 3_000, 40_000)).isFalse();
    assertThat(stalls.hadTheLike("other", 3_000, 10_000)).isFalse();
  }
}
