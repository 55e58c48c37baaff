package takt.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallCountsTest {
  @Test
  void onlyDecisionsAreTimedAndEachBucketHasTheEarlierOnes() {
    CallCounts counts = new CallCounts();
    counts.add(200, 25_000_000);
    counts.add(200, 75_000_001);
    counts.add(429, 1);

    assertThat(counts.text().lines())
        .contains(
            "takt_gateway_calls_total{status=\"429\"} 1",
            "takt_gateway_decision_seconds_bucket{le=\"0.075\"} 1",
            "takt_gateway_decision_seconds_bucket{le=\"0.1\"} 2",
            "takt_gateway_decision_seconds_count 2");
  }
}
