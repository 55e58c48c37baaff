package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Aggregator;
import takt.api.Windows;
import takt.runtime.JobFailedException;

/** A sum in panes needs only each window's whole to fit in 64 bits. */
class LargeSumsTest {
  private static final long BIG = Long.MAX_VALUE / 4 * 3;
  private static final int OVERLAP = 5;

  record Amount(long timeMs, long amount) {}

  record Sum(long endMs, long sum) {}

  private final JobDriver<Amount> job =
      JobDriver.start(
          (pipeline, options) ->
              pipeline
                  .source(Amount.class)
                  .watermarks(Amount::timeMs, Duration.ofMillis(100))
                  .keyBy(each -> 1)
                  .window(
                      "w",
                      Windows.sliding(Duration.ofMillis(100L * OVERLAP), Duration.ofMillis(100)),
                      Amount::timeMs)
                  .aggregate(
                      Aggregator.sum(Amount::amount),
                      Sum.class,
                      (key, window, sum) -> new Sum(window.endMs(), sum))
                  .output("out"),
          Amount.class);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void panesAndTheirRunsMayLieFarBeyond(int seed) {
    Random random = new Random(seed);
    Map<Long, Long> expected = new TreeMap<>();
    // Each window's sum is picked, in units of BIG, and the next pane is what leads to it.
    long[] units = new long[60];
    for (int pane = 0; pane < units.length; pane++) {
      long whole = random.nextInt(3) - 1L;
      units[pane] = whole;
      for (int before = Math.max(0, pane - OVERLAP + 1); before < pane; before++) {
        units[pane] -= units[before];
      }
      expected.put(100L * (pane + 1), whole * BIG);
      job.send(new Amount(100L * pane, 0));
      for (int i = 0; i < Math.abs(units[pane]); i++) {
        job.sendTo(0, new Amount(100L * pane + i, Long.signum(units[pane]) * BIG));
      }
      job.runBatch();
    }

    Map<Long, Long> sums =
        job.take("out", Sum.class).stream().collect(Collectors.toMap(Sum::endMs, Sum::sum));
    assertThat(sums).hasSizeGreaterThan(50);
    assertThat(expected).containsAllEntriesOf(sums);
  }

  @Test
  void aWindowThatLiesBeyondFailsTheJob() {
    job.send(new Amount(0, BIG), new Amount(200, BIG));

    assertThatThrownBy(job::endInput)
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("overflows 64 bits");
  }
}
