package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StampClockTest {
  private final StampClock clock = new StampClock();

  @Test
  void itStandsUntilTheMachineHasMadeUpForAStepBack() {
    assertThat(readings(50_000, 20_000, 49_999, 50_001))
        .containsExactly(50_000, 50_000, 50_000, 50_001);
  }

  @Test
  void itFollowsAMachineThatWasFarAheadAndIsSetRight() {
    assertThat(readings(9_000_000, 20_000, 20_001)).containsExactly(9_000_000, 20_000, 20_001);
  }

  @Test
  void itKeepsAnotherBrokersPromiseUnlessThatIsFarAhead() {
    clock.follow(() -> 40_000);
    clock.keep(50_000);
    clock.keep(45_000);
    clock.keep(9_000_000);
    assertThat(readings(40_000, 50_001)).containsExactly(50_000, 50_001);
  }

  private long[] readings(long... machineMs) {
    return LongStream.of(machineMs).map(ms -> clock.read(() -> ms)).toArray();
  }
}
