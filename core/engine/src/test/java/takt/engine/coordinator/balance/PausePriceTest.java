package takt.engine.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.engine.protocol.Heartbeat;

class PausePriceTest {
  private static final Heartbeat.Timing ON_TIME = new Heartbeat.Timing(0, 160, 0);
  private static final Heartbeat.Timing CATCHING_UP = new Heartbeat.Timing(0, 0, 4_000);

  private boolean overloaded;
  private final PausePrice pauses = new PausePrice(() -> !overloaded);

  @Test
  void aPauseThatFitsTheSlackIsTakenSoonButNotDuringACatchUp() {
    assertThat(waitSeconds(1.0 / 8, 8, ON_TIME)).isEqualTo(2);
    assertThat(waitSeconds(1.0 / 8, 8, CATCHING_UP)).isGreaterThan(30);
  }

  @Test
  void aFewOfManyWorkersAreWorthALateBatchOnlyOnceInAQuarterOfAnHour() {
    assertThat(waitSeconds(1.0 / 600, 600, ON_TIME)).isEqualTo(900);
    assertThat(waitSeconds(10.0 / 600, 600, ON_TIME)).isEqualTo(900);
  }

  @Test
  void anOverloadedJobHasNoPromiseToLose() {
    assertThat(waitSeconds(0.5, 600, ON_TIME)).isGreaterThan(120);
    overloaded = true;
    assertThat(waitSeconds(0.5, 600, CATCHING_UP)).isEqualTo(5);
  }

  @Test
  void aLongPauseIsBelievedAtOnceAndForgottenByHalves() {
    PausePrice.Case move = new PausePrice.Case(1.0 / 8, 0, 8, 0, false);
    pauses.took(move, 400);
    assertThat(waitSeconds(1.0 / 8, 8, ON_TIME)).isGreaterThan(180);
    pauses.took(move, 60);
    assertThat(waitSeconds(1.0 / 8, 8, ON_TIME)).isBetween(30L, 90L);
    pauses.took(move, 60);
    assertThat(waitSeconds(1.0 / 8, 8, ON_TIME)).isLessThan(5);
  }

  private long waitSeconds(double gain, int workers, Heartbeat.Timing timing) {
    return LongStream.range(0, 3600)
        .filter(
            s -> pauses.isWorthIt(new PausePrice.Case(gain, 1000 * s, workers, 0, false), timing))
        .findFirst()
        .orElseThrow();
  }
}
