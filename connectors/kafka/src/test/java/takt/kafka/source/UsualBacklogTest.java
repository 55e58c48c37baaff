package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UsualBacklogTest {
  @Test
  void aJobThatHasDoneNothingMayStandStillForTenSeconds() {
    UsualBacklog backlog = new UsualBacklog();
    for (long second = 0; second <= 60; second++) {
      long waiting = second * 4_000_000;
      backlog.note(0, waiting, second * 1000);
      assertThat(waiting > backlog.bound()).as("over after %d s", second).isEqualTo(second > 10);
    }
  }

  @Test
  void whatWaitedAtTheStartDoesNotRaiseIt() {
    UsualBacklog backlog = new UsualBacklog();
    backlog.note(0, 900_000_000, 0);
    backlog.note(1_000, 899_999_000, 500);
    assertThat(backlog.bound()).isEqualTo(5_000_000);
  }

  @Test
  void growsWithTheRateAndShrinksOnlyAfterALongStandstill() {
    UsualBacklog backlog = new UsualBacklog();
    assertThat(backlog.bound()).isEqualTo(5_000_000);
    for (long second = 0; second <= 60; second++) {
      backlog.note(second * 4_000_000, 0, second * 1000);
    }
    assertThat(backlog.bound()).isEqualTo(80_000_000);
    backlog.note(240_000_000, 0, 659_000);
    assertThat(backlog.bound()).isEqualTo(80_000_000);
    backlog.note(240_000_000, 0, 661_000);
    assertThat(backlog.bound()).isEqualTo(5_000_000);
  }
}
