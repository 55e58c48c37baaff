package takt.engine.coordinator.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.engine.policy.ShadowTuning;

class HistoryPaceTest {
  private static final long MONTH = 26_000_000;

  private final HistoryPace pace = new HistoryPace(100);
  private long nowMs = 1_000_000;
  private long committed = -1;

  /** Gives the share of the time in which a shadow with this speed has had work. */
  private double run(long forMs, long batchesALook, boolean liveIsLate) {
    long busyMs = 0;
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += ShadowTuning.FOLLOW_MS) {
      long allowed = pace.allowed(nowMs, committed, MONTH, liveIsLate);
      long ran = Math.max(0, Math.min(batchesALook, allowed - committed));
      busyMs += ShadowTuning.FOLLOW_MS * ran / batchesALook;
      committed += ran;
    }
    return (double) busyMs / forMs;
  }

  @Test
  void aShadowYieldsWhileItsLiveJobIsLateAndStillGains() {
    assertThat(run(60_000, 50, false)).isGreaterThan(0.8);

    long before = committed;
    assertThat(run(60_000, 50, true)).isLessThan(0.2);
    assertThat(committed - before).isGreaterThan(600);

    run(60_000, 50, false);
    assertThat(run(60_000, 50, false)).isGreaterThan(0.7);
  }

  @Test
  void anEmptyMonthTakesSeconds() {
    run(3_000, MONTH, false);

    assertThat(committed).isEqualTo(MONTH);
  }

  @Test
  void aBurstThatMeetsDenseHistoryIsCutShortOnce() {
    run(600, MONTH, false);
    run(3_000, 1, false);

    assertThat(pace.maybeCutShort(nowMs, false)).isFalse();
    assertThat(pace.maybeCutShort(nowMs, true)).isTrue();
    run(5_000, 1, true);
    assertThat(pace.maybeCutShort(nowMs, true)).isFalse();
  }

  @Test
  void aLevelShadowFollowsEvenALateJob() {
    assertThat(pace.allowed(nowMs, 95, 100, true)).isEqualTo(100);
  }
}
