package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
  @TempDir Path folder;

  private long busy = 1000;
  private long idle = 5000;
  private long steal = 9000;

  @Test
  void itIsTheRecentShareOfWhatWasWantedAndOutlastsIdleness() throws IOException {
    StolenTime stolen = new StolenTime(pass(0, 0, 0), 1);
    assertThat(stolen.percent()).as("the time before the start").isZero();
    for (int second = 0; second < 60; second++) {
      pass(30, 50, 20);
      stolen.percent();
    }
    assertThat(stolen.percent()).isBetween(38, 40);
    pass(0, 100_000, 0);
    assertThat(stolen.percent()).isBetween(38, 40);
    pass(3000, 0, 0);
    assertThat(stolen.percent()).isZero();
  }

  @Test
  void aSystemThatDoesNotTellHasNone() {
    assertThat(new StolenTime(folder.resolve("none"), 1).percent()).isZero();
  }

  private Path pass(long busyTicks, long idleTicks, long stolenTicks) throws IOException {
    busy += busyTicks;
    idle += idleTicks;
    steal += stolenTicks;
    return Files.writeString(
        folder.resolve("stat"),
        "cpu  %d 0 0 %d 0 0 0 %d 0 0\ncpu0 1\n".formatted(busy, idle, steal));
  }
}
