package takt.engine.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A job on half of the workers, looked at once a second. */
class RoomForTwoTest {
  private final Lag lag = new Lag(0, 100);
  private final RoomForTwo room = new RoomForTwo(0, lag);
  private long nowMs;
  private long lagMs;

  @Test
  void compilersThatTakeAllSpareTimeAreNoOverload() {
    run(30, 0.3, 0.3, 100);
    assertThat(room.isBehind() || room.isGivenUp()).isFalse();
  }

  @Test
  void theSameLoadIsOneOnceTheCodeIsWarm() {
    run(60, 0.2, 1, -1);
    run(10, 0.3, 0.3, 100);
    assertThat(room.isBehind() && room.isGivenUp()).isTrue();
  }

  @Test
  void coldCodeExcusesNoLongBacklog() {
    run(15, 0.1, 0.1, 900);
    assertThat(room.isBehind()).isTrue();
  }

  @Test
  void aLagIsNoReasonForMorePlacesWhileMessagesTakeTheTime() {
    run(15, 0.08, 0.5, 900);
    assertThat(room.isBehind() || room.isGivenUp()).isFalse();
  }

  @Test
  void triesThatKeepFailingPutTheNextOffWhateverTheSamplesSay() {
    run(60, 0.2, 1, -1);
    for (int tries = 0; tries < 3; tries++) {
      assertThat(room.isGivenUp()).isFalse();
      run(10, 0.9, 1, 100);
      run(15, 0.1, 1, -1);
    }
    assertThat(room.isGivenUp()).isTrue();
  }

  @Test
  void aTryThatFailsForNoMeasuredCausePutsTheNextOff() {
    run(15, 0.1, 1, 900);
    run(5, 0.1, 1, -1);
    assertThat(room.isGivenUp()).isFalse();
    run(15, 0.1, 1, 900);
    run(50, 0.1, 1, -1);
    assertThat(room.isGivenUp()).isTrue();
    run(15, 0.1, 1, -1);
    assertThat(room.isGivenUp()).isFalse();
  }

  /**
   * @param losingMs what the lag grows by in each second, or -1 for a job that is on time
   */
  private void run(int seconds, double busy, double available, long losingMs) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      lagMs = losingMs < 0 ? 0 : lagMs + losingMs;
      lag.review(nowMs, lagMs, nowMs, true, false);
      Need.Sample sample = new Need.Sample(100, busy, available, 0);
      room.review(nowMs, new RoomForTwo.Look(sample, busy, true, lagMs == 0, false, false));
    }
  }
}
