package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.kafka.source.cuts.CutRules;

class StampLagTest {
  private final StampLag lag = new StampLag();

  @Test
  void onlyTicksRaiseItAndRecordsLowerIt() {
    lag.fetched(1_000, 9_000);
    assertThat(lag.ms()).as("after a backlog").isZero();
    lag.ticked(60);
    lag.fetched(9_000, 9_070);
    assertThat(lag.ms()).isEqualTo(60);
    lag.fetched(9_100, 9_110);
    assertThat(lag.ms()).isEqualTo(10);
    lag.fetched(9_300, 9_200);
    assertThat(lag.ms()).isZero();
  }

  @Test
  void aClockThatIsFarBehindIsStillAskedSoon() {
    lag.ticked(60_000);
    assertThat(lag.ms()).isEqualTo(CutRules.AHEAD_MS);
  }
}
