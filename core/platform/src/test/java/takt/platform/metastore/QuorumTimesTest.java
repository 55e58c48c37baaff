package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A leader of three members, which probes every 100 ms. */
class QuorumTimesTest {

  private final QuorumTimes times = new QuorumTimes(3);
  private long dueMs;

  @Test
  void itResignsAfterItsThirdPauseAndThenNotForAMinute() {
    assertThat(resignations(50_000, QuorumTimesTest::stutters, QuorumTimesTest::stutters, true))
        .containsExactly(4000L);
  }

  @Test
  void andWhenAllItsLinksAreSlow() {
    assertThat(resignations(5000, ms -> 200, ms -> 200, true)).hasSize(1);
  }

  @Test
  void butNotForOneSlowFollower() {
    assertThat(resignations(50_000, ms -> 1, ms -> 900, true)).isEmpty();
  }

  @Test
  void norForRarePauses() {
    LongUnaryOperator rare = ms -> ms % 6000 == 0 ? 350 : 1;
    assertThat(resignations(50_000, rare, rare, true)).isEmpty();
  }

  @Test
  void norWhileAFollowerIsSlowItselfOrDown() {
    assertThat(resignations(50_000, QuorumTimesTest::stutters, QuorumTimesTest::stutters, false))
        .isEmpty();
    for (long endMs = dueMs + 20_000; dueMs < endMs; dueMs += 100) {
      times.probed(dueMs);
      times.heard(0, dueMs, true, dueMs + 400);
      assertThat(times.takeTurnToResign(dueMs + 400)).isFalse();
    }
  }

  @Test
  void aMemberIsNotQuickWhileNoMajorityAnswers() {
    times.probed(0);
    assertThat(times.isQuick(100)).isTrue();
    assertThat(times.isQuick(200)).isFalse();
  }

  private static long stutters(long atMs) {
    return atMs % 2000 == 0 ? 350 : 1;
  }

  /** Gives the times of the probes after which it resigns. The first follower is no slower. */
  private List<Long> resignations(
      long forMs, LongUnaryOperator first, LongUnaryOperator second, boolean isSecondFit) {
    List<Long> found = new ArrayList<>();
    for (long endMs = dueMs + forMs; dueMs < endMs; dueMs += 100) {
      times.probed(dueMs);
      times.heard(0, dueMs, true, dueMs + first.applyAsLong(dueMs));
      long nowMs = dueMs + second.applyAsLong(dueMs);
      times.heard(1, dueMs, isSecondFit, nowMs);
      if (times.takeTurnToResign(nowMs)) {
        found.add(dueMs);
      }
    }
    return found;
  }
}
