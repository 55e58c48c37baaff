package takt.engine.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import takt.base.Strand;
import takt.runtime.Activity;

class StuckCodeWatchdogTest {
  private final List<String> calls = new ArrayList<>();

  /** Stays in one task of a job's code. */
  private final Strand busy =
      new Strand() {
        @Override
        public void execute(Runnable task) {}

        @Override
        public void close() {}

        @Override
        public long task() {
          return 7;
        }

        @Override
        public String placeInJob() {
          return "Scorer.score";
        }

        @Override
        public void interrupt(long task) {
          calls.add("interrupt " + task);
        }

        @Override
        public void endByRestart(String why) {
          calls.add(why);
        }
      };

  @Test
  void aLongTaskThatGetsOnIsLeftAlone() {
    AtomicLong serial = new AtomicLong();
    StuckCodeWatchdog watchdog =
        new StuckCodeWatchdog(busy, () -> new Activity(serial.incrementAndGet(), "stage 1"));
    for (int look = 0; look < 100; look++) {
      assertThat(watchdog.look()).isZero();
      watchdog.force();
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void aCostlyDetailIsMadeOnceAndNotForCodeThatIsOnlySlow() {
    AtomicLong made = new AtomicLong();
    StuckCodeWatchdog watchdog =
        new StuckCodeWatchdog(
            busy, () -> new Activity(1, "a pair", () -> ": " + made.incrementAndGet()));
    for (int look = 0; look < 20; look++) {
      assertThat(watchdog.look()).isEqualTo(look);
      assertThat(made).hasValue(look < 5 ? 0 : 1);
    }
    assertThat(watchdog.stuckIn()).startsWith("a pair: 1, in ");
  }

  @Test
  void codeThatStandsStillIsInterruptedBeforeItsNodeRestarts() {
    StuckCodeWatchdog watchdog = new StuckCodeWatchdog(busy, () -> new Activity(1, "stage 1"));
    for (int look = 0; look < 5; look++) {
      watchdog.look();
      watchdog.force();
    }
    assertThat(calls)
        .startsWith(
            "interrupt 7",
            "interrupt 7",
            "interrupt 7",
            "stage 1, in Scorer.score does not return");
  }
}
