package takt.engine.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTest {
  private final Lag lag = new Lag(0, 100);
  private long nowMs;
  private long lagMs;
  private boolean cold;

  @Test
  void aRecoveryAndItsCatchUpNeedNoMoreWorkers() {
    recover(4000);
    assertThat(lag.allows(Remedy.JOIN_FEW)).isFalse();
    run(3000, -1);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isFalse();
  }

  @Test
  void aGrowingBacklogNeedsAllWorkersUntilItIsGone() {
    run(7000, 0.5);
    assertLosesGround();
    assertThat(lag.allows(Remedy.GIVE_PAIRS_UP)).isTrue();
    recover(1000);
    run(4250, -1);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isTrue();
    run(250, -1);
    assertThat(lag.allows(Remedy.JOIN_MANY)).isTrue();
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isFalse();
  }

  @Test
  void restartsDoNotHideAnOverload() {
    for (int attempt = 0; attempt < 8; attempt++) {
      recover(1000);
      run(1500, 0.1);
    }
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isTrue();
  }

  @Test
  void aLongCatchUpNeedsAllWorkersButIsNoOverload() {
    recover(60_000);
    run(9000, -1);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isTrue();
    assertThat(lag.allows(Remedy.EVICT_SLOW_WORKER)).isFalse();
  }

  @Test
  void coldCodeGetsTheWholeTimeToCatchUp() {
    cold = true;
    run(7000, 0.5);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isFalse();
    run(2000, 0.5);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isTrue();
  }

  @Test
  void aStandstillIsNoOverload() {
    run(1000, 0);
    run(19_750, 1);
    assertLosesGround();
    run(3000, -2);
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isFalse();
  }

  @Test
  void batchesThatEachTakeSecondsNeedAllWorkers() {
    for (int batch = 0; batch < 3; batch++) {
      run(4000, 1);
      run(250, 0);
    }
    assertThat(lag.allows(Remedy.MOVE_AT_ONCE)).isTrue();
  }

  /** A job without a backlog can afford an eviction too. */
  private void assertLosesGround() {
    assertThat(lag.behindForMs()).isPositive();
    assertThat(lag.allows(Remedy.EVICT_SLOW_WORKER)).isTrue();
  }

  private void recover(long ms) {
    pass(ms, 1, false);
  }

  /** The lag changes by {@code slope} ms in each ms. */
  private void run(long ms, double slope) {
    pass(ms, slope, true);
  }

  private void pass(long ms, double slope, boolean live) {
    for (long passedMs = 0; passedMs < ms; passedMs += 250) {
      nowMs += 250;
      lagMs = Math.max(0, lagMs + (long) (250 * slope));
      lag.review(nowMs, lagMs, (nowMs - lagMs) / 100, live, cold);
    }
  }
}
