package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MiddleClockTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  private final MiddleClock clock = new MiddleClock(true);

  @Test
  void allBrokersComeToTheSameTimeWhateverTheirClocks() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1_000; round++) {
      long spreadMs = 1L << random.nextInt(1, 36);
      long[] clocksMs =
          random.longs(random.nextInt(3, 7), NOW_MS - spreadMs, NOW_MS + spreadMs).toArray();
      long middleMs = Arrays.stream(clocksMs, 0, 3).sorted().toArray()[1];
      for (int self = 0; self < clocksMs.length; self++) {
        var its = new MiddleClock(self < 3);
        for (int other = 0; other < clocksMs.length; other++) {
          if (other != self) {
            its.heard(other, clocksMs[other], 0, 0);
          }
        }
        assertThat(its.timeMs(clocksMs[self] + 700, 700) - 700 - middleMs).isBetween(-1L, 2L);
      }
    }
  }

  @Test
  void aRightClockIsUsedAsItIsHoweverSlowTheAnswers() {
    clock.heard(1, NOW_MS + 400, 0, 900);
    clock.heard(2, NOW_MS + 1_000, 900, 2_000);
    assertThat(clock.timeMs(NOW_MS + 3_000, 3_000)).isEqualTo(NOW_MS + 3_000);
  }

  @Test
  void aSlowAnswerDoesNotSetTheTimeBack() {
    hearBoth(NOW_MS, 0, 0);
    hearBoth(NOW_MS + 5_000, 5_000, 9_000);
    assertThat(clock.timeMs(0, 9_000) - NOW_MS).isBetween(8_998L, 9_000L);
  }

  @Test
  void clocksThatAreSetTogetherAreFollowed() {
    hearBoth(NOW_MS + 3_600_000, 0, 0);
    hearBoth(NOW_MS, 100, 100);
    assertThat(clock.timeMs(NOW_MS, 100)).isEqualTo(NOW_MS);
  }

  @Test
  void ofTwoClocksTheLaterCounts() {
    clock.heard(1, NOW_MS, 0, 0);
    assertThat(clock.timeMs(0, 0)).isBetween(NOW_MS - 1, NOW_MS);
    assertThat(clock.timeMs(NOW_MS + 9_000, 0)).isEqualTo(NOW_MS + 9_000);
  }

  private void hearBoth(long theirMs, long askedAtMs, long answeredAtMs) {
    clock.heard(1, theirMs, askedAtMs, answeredAtMs);
    clock.heard(2, theirMs, askedAtMs, answeredAtMs);
  }
}
