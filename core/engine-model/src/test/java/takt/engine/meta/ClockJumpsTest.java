package takt.engine.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClockJumpsTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DAY_MS = 24 * HOUR_MS;
  private static final long TOLERATED_MS = 10_000;

  /**
   * The cluster runs for up to 12 hours and is down for up to 24, a thousand times. Merging may
   * double an age, and stamps are an hour apart.
   */
  @Test
  void nothingExpiresEarlyOrMuchLaterThroughManyOutages() {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Long, Long> ranMsAtStamp = new TreeMap<>();
    ClockJumps jumps = ClockJumps.NONE;
    long nowMs = 1_800_000_000_000L;
    long ranMs = 0;
    for (int outage = 0; outage < 1_000; outage++) {
      for (int hour = random.nextInt(12); hour >= 0; hour--) {
        nowMs += HOUR_MS;
        ranMs += HOUR_MS;
        ranMsAtStamp.put(nowMs, ranMs);
      }
      jumps = jumps.watchedAt(nowMs);
      nowMs += random.nextLong(HOUR_MS, 24 * HOUR_MS);
      jumps = jumps.until(nowMs, TOLERATED_MS);
      for (long ageMs = 2 * HOUR_MS; ageMs < ranMs / 3; ageMs *= 2) {
        long lastExpired = ranMsAtStamp.lowerEntry(jumps.stampOlderThan(ageMs, nowMs)).getValue();
        assertThat(ranMs - lastExpired).isBetween(ageMs, 2 * ageMs + HOUR_MS);
      }
    }
    // Two for each doubling of the running time, from an hour to under 2^13 of them, and the ends.
    assertThat(jumps.all()).hasSizeLessThanOrEqualTo(2 * 13 + 3);
  }

  /** Sixteen starts are 50 years ahead and put right. Then the cluster runs eight hours a day. */
  @Test
  void jumpsThatWereSetBackDoNotKeepLaterOutput() {
    ClockJumps jumps = ClockJumps.NONE;
    long nowMs = 1_800_000_000_000L;
    for (int start = 0; start < 16; start++) {
      long wrongMs = nowMs + 50 * 365 * DAY_MS;
      jumps = jumps.watchedAt(nowMs).until(wrongMs, TOLERATED_MS).watchedAt(wrongMs);
      nowMs += HOUR_MS;
      jumps = jumps.until(nowMs, TOLERATED_MS);
    }
    for (int day = 0; day < 365; day++) {
      jumps = jumps.watchedAt(nowMs + 8 * HOUR_MS);
      nowMs += DAY_MS;
      jumps = jumps.until(nowMs, TOLERATED_MS);
      // A day of running time takes three days.
      assertThat(nowMs - jumps.stampOlderThan(DAY_MS, nowMs)).isLessThanOrEqualTo(2 * 3 * DAY_MS);
    }
  }

  @Test
  void nothingExpiresEarlyWhereverTheTimeIsSet() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      NavigableMap<Long, Long> stampAtRanMs = new TreeMap<>();
      ClockJumps jumps = ClockJumps.NONE;
      long nowMs = 1_800_000_000_000L;
      long ranMs = 0;
      for (int start = 0; start < 60; start++) {
        for (int hour = random.nextInt(4); hour > 0; hour--) {
          nowMs += HOUR_MS;
          ranMs += HOUR_MS;
          stampAtRanMs.put(ranMs, nowMs);
        }
        jumps = jumps.watchedAt(nowMs);
        nowMs += random.nextInt(-20, 30) * HOUR_MS;
        jumps = jumps.until(nowMs, TOLERATED_MS);
        long ageMs = random.nextInt(1, 100) * HOUR_MS;
        long beforeMs = jumps.stampOlderThan(ageMs, nowMs);
        assertThat(stampAtRanMs.tailMap(ranMs - ageMs, false).values())
            .allMatch(ms -> ms >= beforeMs);
      }
    }
  }

  @Test
  void nothingIsOlderThanTheLongestAge() {
    ClockJumps jumps = ClockJumps.NONE.watchedAt(1).until(HOUR_MS, TOLERATED_MS);
    assertThat(jumps.stampOlderThan(Long.MAX_VALUE, 0)).isNotPositive();
  }

  @Test
  void aChangeOfLeadersIsNoJump() {
    assertThat(ClockJumps.NONE.watchedAt(HOUR_MS).until(HOUR_MS + TOLERATED_MS, TOLERATED_MS))
        .isEqualTo(ClockJumps.NONE);
  }
}
