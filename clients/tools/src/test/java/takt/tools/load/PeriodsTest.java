package takt.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.tools.load.LoadReport.Period;

class PeriodsTest {
  private final Timing timing = new Timing(1_000, List.of(2_000L, 3_000L));

  @Test
  void aRecordCountsInThePeriodInWhichItWasDue() {
    Periods one = new Periods(timing);
    Periods other = new Periods(timing);
    assertThat(one.record(999_999, 90_000)).isFalse();
    assertThat(one.record(1_000_000, 10_000)).isTrue();
    other.record(2_999_999, 30_000);
    other.record(3_000_000, 20_000);

    one.add(other.toSend());

    assertThat(one.summaries())
        .extracting(
            Period::fromMs, each -> each.latency().worstMs(), each -> each.soFar().worstMs())
        .containsExactly(
            tuple(1_000L, 10.0, 10.0), tuple(2_000L, 30.0, 30.0), tuple(3_000L, 20.0, 30.0));
    assertThat(one.whole().summary().p50Ms()).isEqualTo(20.0);
  }

  @Test
  void timesThatDoNotRiseAreRefused() {
    assertThatThrownBy(() -> new Timing(1_000, List.of(2_000L, 2_000L)))
        .hasMessageContaining("must rise");
  }
}
