package takt.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SpinnerTest {
  private static final long MS = 1_000_000;
  private static final long FREE_YIELD_NANOS = 1000;

  private long nowNanos;
  private long yieldNanos = FREE_YIELD_NANOS;

  @Test
  void spinsThroughShortWaitsOnlyOnceTheyAreUsual() {
    Spinner spinner = onCores(16);
    assertEquals(0, await(spinner, 10, MS / 10));
    await(spinner, 100, MS / 10);
    assertEquals(MS / 10, await(spinner, 1, MS / 10));
  }

  @Test
  void sleepsSoonAfterTheWorkEnds() {
    Spinner spinner = onCores(16);
    await(spinner, 100, MS / 10);
    assertEquals(Spinner.SPIN_NANOS, await(spinner, 1, 1000 * MS));
  }

  @Test
  void neverSpinsForBatchesThatComeByTheClock() {
    Spinner spinner = onCores(16);
    for (int batch = 0; batch < 100; batch++) {
      assertEquals(0, await(spinner, 6, MS / 10) + await(spinner, 1, 90 * MS));
    }
  }

  @Test
  void neverSpinsOnASmallMachine() {
    assertEquals(0, await(onCores(2), 1000, MS / 10));
  }

  @Test
  void losesLittleTimeOnACrowdedMachineAndSpinsAgainOnceItIsQuiet() {
    Spinner spinner = onCores(16);
    yieldNanos = 5 * MS;
    long lostNanos = await(spinner, 100_000, MS / 10);
    assertTrue(lostNanos < nowNanos / 100, lostNanos + " of " + nowNanos);

    yieldNanos = FREE_YIELD_NANOS;
    await(spinner, 100_000, MS / 10);
    assertEquals(MS / 10, await(spinner, 1, MS / 10));
  }

  private Spinner onCores(int cores) {
    return new Spinner(cores, () -> nowNanos, () -> nowNanos += yieldNanos);
  }

  /** Returns the time spent spinning. */
  private long await(Spinner spinner, int waits, long eachNanos) {
    long spunNanos = 0;
    for (int i = 0; i < waits; i++) {
      long start = nowNanos;
      spinner.idle();
      boolean spinning = true;
      while (spinning && nowNanos < start + eachNanos) {
        spinning = spinner.spin();
      }
      spunNanos += nowNanos - start;
      nowNanos = Math.max(nowNanos, start + eachNanos);
      spinner.woken();
    }
    return spunNanos;
  }
}
