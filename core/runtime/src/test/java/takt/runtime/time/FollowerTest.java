package takt.runtime.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.runtime.Step;

class FollowerTest {
  private static final long LAG_MS = 1000;
  private static final long MUCH_LATER = 1_000_000;

  /** What a front at 5 s allows long after some records that are a minute ahead. */
  private static long allowedMs(int records, boolean hasArrivalTimes) {
    Front settled = new Front(5000, 0, 0, 5000, 5000, 5000, 0, 0, 0, 0, null, 0, null, 0, 0);
    Follower first = new Follower(settled, step(1), LAG_MS, hasArrivalTimes);
    for (int i = 0; i < records; i++) {
      first.take(65_000);
    }
    return new Follower(first.finish(), step(MUCH_LATER), LAG_MS, hasArrivalTimes).allowedMs();
  }

  private static Step step(long batch) {
    return new Step(batch, 100, new byte[0], Map.of());
  }

  @Test
  void inFilesOnlyRecordsConfirmALeap() {
    assertThat(allowedMs(3, true)).isEqualTo(64_000);
    assertThat(allowedMs(99, false)).isEqualTo(4000);
    assertThat(allowedMs(100, false)).isEqualTo(64_000);
  }
}
