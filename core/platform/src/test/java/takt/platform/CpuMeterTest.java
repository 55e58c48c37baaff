package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.CpuUse;

/** The process may run on the second of two cores. The first is idle. */
class CpuMeterTest {
  private static final double NO_QUOTA = Double.POSITIVE_INFINITY;

  @TempDir Path proc;

  private long nowMs;
  private long own;
  private long busy = 1000;
  private long nice;
  private long idle = 5000;
  private long steal = 9000;
  private long compilingMs;

  @Test
  void stolenTimeIsTheRecentShareOfWhatWasWantedAndOutlastsIdleness() throws IOException {
    CpuMeter meter = meter(NO_QUOTA);
    assertThat(meter.use().stolenPercent()).as("the time before the start").isZero();
    for (int second = 0; second < 60; second++) {
      pass(0, 30, 50, 20);
      meter.use();
    }
    assertThat(meter.use().stolenPercent()).isBetween(38, 40);
    pass(0, 0, 100_000, 0);
    assertThat(meter.use().stolenPercent()).isBetween(38, 40);
    pass(0, 3000, 0, 0);
    assertThat(meter.use().stolenPercent()).isZero();
  }

  @Test
  void whatOthersTakeOfItsCoresIsNotLeft() throws IOException {
    CpuMeter meter = meter(NO_QUOTA);
    pass(20, 50, 30, 0);
    assertThat(meter.use()).isEqualTo(new CpuUse(200, 300, 0, 0));
    pass(40, 60, 0, 0);
    assertThat(meter.use()).isEqualTo(new CpuUse(300, 150, 0, 0));
  }

  @Test
  void aQuotaBoundsWhatIsLeft() throws IOException {
    CpuMeter meter = meter(0.5);
    pass(20, 0, 80, 0);
    assertThat(meter.use()).isEqualTo(new CpuUse(200, 300, 0, 0));
  }

  @Test
  void itsCompilersTimeIsLeft() throws IOException {
    CpuMeter meter = meter(NO_QUOTA);
    compilingMs = 700;
    pass(100, 0, 0, 0);
    assertThat(meter.use()).isEqualTo(new CpuUse(300, 700, 0, 70));
  }

  @Test
  void soIsWhatOthersDoAtALowPriority() throws IOException {
    CpuMeter meter = meter(NO_QUOTA);
    nice = 60;
    pass(10, 90, 0, 0);
    assertThat(meter.use()).isEqualTo(new CpuUse(100, 600, 0, 0));
  }

  @Test
  void aSystemThatDoesNotTellHasRoom() throws IOException {
    CpuMeter without = new CpuMeter(proc, new BitSet(), NO_QUOTA, () -> nowMs, () -> 0);
    CpuMeter standing = meter(NO_QUOTA);
    nowMs += 1000;
    assertThat(without.use()).isEqualTo(CpuUse.UNKNOWN);
    assertThat(standing.use()).isEqualTo(CpuUse.UNKNOWN);
  }

  private CpuMeter meter(double quotaCores) throws IOException {
    pass(0, 0, 0, 0);
    return new CpuMeter(
        proc, BitSet.valueOf(new long[] {0b10}), quotaCores, () -> nowMs, () -> compilingMs);
  }

  private void pass(long ownTicks, long othersTicks, long idleTicks, long stolenTicks)
      throws IOException {
    own += ownTicks;
    busy += ownTicks + othersTicks;
    idle += idleTicks;
    steal += stolenTicks;
    nowMs += 10 * (ownTicks + othersTicks + idleTicks + stolenTicks);
    Files.writeString(
        proc.resolve("stat"),
        line("cpu ", idle + nowMs / 10)
            + "cpu0 0 0 0 %d 0 0 0 0 0 0\n".formatted(nowMs / 10)
            + line("cpu1", idle)
            + "intr 5\n");
    Files.writeString(
        Files.createDirectories(proc.resolve("self")).resolve("stat"),
        "7 (a (b) c) S 1 7 7 0 -1 0 9 0 0 0 %d 0 0 0 20 0\n".formatted(own));
  }

  private String line(String name, long idleTicks) {
    return "%s %d %d 0 %d 0 0 0 %d 0 0\n".formatted(name, busy - nice, nice, idleTicks, steal);
  }
}
