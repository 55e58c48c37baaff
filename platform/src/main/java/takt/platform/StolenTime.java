package takt.platform;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * How much of the CPU time that a virtual machine wanted has lately gone to its host's other
 * guests. Time is counted only while the machine wants it, so an idle one keeps its last figure.
 */
final class StolenTime {
  /** The kernel counts in hundredths of a second. This is ten seconds of one core. */
  private static final double MEMORY_TICKS = 1000;

  /** Taken as served in full, so that the first few ticks prove little. */
  private static final double PRIOR_TICKS = 100;

  private record Ticks(long busy, long stolen) {}

  private final Path stat;
  private final double memoryTicks;
  private Ticks last;
  private double wanted = PRIOR_TICKS;
  private double stolen;

  /**
   * @param stat a file like Linux's {@code /proc/stat}; without it nothing counts as stolen
   */
  StolenTime(Path stat, int cores) {
    this.stat = stat;
    memoryTicks = MEMORY_TICKS * cores;
    last = read();
  }

  int percent() {
    Ticks now = read();
    long newlyStolen = Math.max(0, now.stolen() - last.stolen());
    long newlyWanted = Math.max(0, now.busy() - last.busy()) + newlyStolen;
    last = now;
    double left = Math.exp(-newlyWanted / memoryTicks);
    wanted = left * wanted + newlyWanted;
    stolen = left * stolen + newlyStolen;
    return (int) (100 * stolen / wanted);
  }

  /** The first line counts user, nice, system, idle, iowait, irq, softirq and steal. */
  private Ticks read() {
    try (BufferedReader lines = Files.newBufferedReader(stat)) {
      long[] n =
          Arrays.stream(lines.readLine().split(" +", -1))
              .skip(1)
              .mapToLong(Long::parseLong)
              .toArray();
      return new Ticks(n[0] + n[1] + n[2] + n[5] + n[6], n[7]);
    } catch (IOException notLinux) {
      return new Ticks(0, 0);
    }
  }
}
