package takt.runtime.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.runtime.Step;

class HorizonTest {
  private static final byte[] NO_PARTIAL = {};

  private final Horizon horizon = new Horizon();

  /** A misled member's watermark may be too low, and a late record would then go into a sum. */
  @Test
  void aCarryCountsOnlyOnceItIsTrusted() {
    horizon.beginReading(step(1, 100), 1);
    horizon.endReading(1, NO_PARTIAL);
    assertThat(horizon.timeMs()).isEqualTo(100);

    horizon.beginReading(step(2, 200), 1);
    horizon.endReading(2, NO_PARTIAL);
    assertThat(horizon.timeMs()).isGreaterThan(200);

    horizon.learn(step(2, 200), 1);
    horizon.beginReading(step(3, 300), 1);
    horizon.endReading(3, NO_PARTIAL);
    assertThat(horizon.timeMs()).isGreaterThan(300);

    horizon.beginReading(step(4, 400), 4);
    assertThat(horizon.timeMs()).isEqualTo(400);
  }

  private static Step step(long batch, long watermarkMs) {
    return new Step(batch, 100, new EventTime(watermarkMs, watermarkMs).toCarry(), Map.of());
  }
}
