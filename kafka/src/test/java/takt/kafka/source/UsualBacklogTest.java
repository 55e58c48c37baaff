package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UsualBacklogTest {
  @Test
  void growsWithTheRateAndShrinksOnlyAfterALongStandstill() {
    UsualBacklog backlog = new UsualBacklog();
    assertThat(backlog.bound()).isEqualTo(5_000_000);
    for (long second = 0; second <= 60; second++) {
      backlog.done(second * 4_000_000, second * 1000);
    }
    assertThat(backlog.bound()).isEqualTo(80_000_000);
    backlog.done(240_000_000, 659_000);
    assertThat(backlog.bound()).isEqualTo(80_000_000);
    backlog.done(240_000_000, 661_000);
    assertThat(backlog.bound()).isEqualTo(5_000_000);
  }
}
