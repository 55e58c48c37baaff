package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.runtime.state.DropCounts;
import takt.runtime.time.EventTime;

class DroppedWatermarkTest {
  private static final Job PLAIN = Lines.job(lines -> lines);
  private static final Job TIMED =
      Lines.job(
          lines ->
              lines
                  .watermarks(line -> Long.parseLong(line.text()), Duration.ZERO)
                  .keyBy(Long.class, line -> 0L)
                  .window(
                      "counts",
                      Windows.tumbling(Duration.ofMillis(100)),
                      line -> Long.parseLong(line.text()))
                  .aggregate(Aggregator.count(), Long.class, (key, window, count) -> count));

  private DropCounts drops = DropCounts.NONE;

  @Test
  void aWatermarkStartsAnewThoughNoBatchRanWithoutIt() throws IOException {
    LocalRun first = start(TIMED);
    assertThat(watermarkAfter(first, 5_000_000)).isGreaterThanOrEqualTo(5_000_000);
    LocalRun.Checkpoint checkpoint = first.fullCheckpoint();
    drops = Programs.dropsAfter(drops, compile(TIMED).shape(), compile(PLAIN).shape());

    LocalRun third = start(TIMED);
    third.restore(checkpoint);

    assertThat(watermarkAfter(third, 5000)).isBetween(5000L, 35_000L);
    assertThat(watermarkAfter(third, 1000)).isBetween(5000L, 35_000L);
  }

  private Program compile(Job job) {
    return Programs.compile(job, Map.of(), Semantics.LATEST, drops, "", System::nanoTime);
  }

  private LocalRun start(Job job) {
    return new LocalRun(compile(job), new Lines(1), 100, 16, 1);
  }

  private long watermarkAfter(LocalRun run, long timeMs) throws IOException {
    for (int batch = 0; batch < 300; batch++) {
      long offset = batch;
      byte[] line = Long.toString(timeMs + 100 * offset).getBytes(UTF_8);
      run.run((partition, into) -> into.accept(offset, line, 0, line.length), false);
    }
    return EventTime.of(drops.read(new Step(0, 100, run.carry(), Map.of()))).watermarkMs();
  }
}
