package takt.platform;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import takt.base.CpuUse;

/** Measures a process's {@link CpuUse} by Linux's counters. */
final class CpuMeter {
  /** The kernel counts in hundredths of a second. */
  private static final double TICK_MS = 10;

  /** A shorter sample has too few ticks, and every sample costs an idle worker time. */
  private static final long SAMPLE_MS = 950;

  /**
   * Stolen time is remembered for ten seconds of each core. It is counted only while the machine
   * wants time, so an idle one keeps its last figure.
   */
  private static final double STOLEN_MEMORY_TICKS = 1000;

  /** Taken as served in full, so that the first few stolen ticks prove little. */
  private static final double PRIOR_TICKS = 100;

  /**
   * Counters of some cores.
   *
   * @param nice the part of {@code busy} that ran at a low priority, as small workers' compilers do
   */
  private record Ticks(long busy, long nice, long idle, long stolen) {
    static final Ticks NONE = new Ticks(0, 0, 0, 0);

    /** After its name, a line counts user, nice, system, idle, iowait, irq, softirq and steal. */
    static Ticks parse(String line) {
      String[] words = line.substring(line.indexOf(' ')).strip().split(" ", -1);
      long[] n = new long[8];
      for (int i = 0; i < n.length; i++) {
        n[i] = Long.parseLong(words[i]);
      }
      return new Ticks(n[0] + n[1] + n[2] + n[5] + n[6], n[1], n[3] + n[4], n[7]);
    }

    Ticks plus(Ticks more) {
      return new Ticks(busy + more.busy, nice + more.nice, idle + more.idle, stolen + more.stolen);
    }

    Ticks since(Ticks old) {
      return new Ticks(
          Math.max(0, busy - old.busy),
          Math.max(0, nice - old.nice),
          Math.max(0, idle - old.idle),
          Math.max(0, stolen - old.stolen));
    }
  }

  private record Reading(
      long atMs, Ticks machine, Ticks allowed, long processTicks, long compilingMs) {}

  private final Path proc;
  private final BitSet cores;
  private final double quotaCores;
  private final LongSupplier clockMs;
  private final LongSupplier compilingMs;
  private @Nullable Reading last;
  private double wantedTicks = PRIOR_TICKS;
  private double stolenTicks;
  private CpuUse use = CpuUse.UNKNOWN;

  /**
   * @param proc a folder like Linux's {@code /proc}
   * @param cores those that the process may run on
   * @param compilingMs the compilers' time so far
   */
  CpuMeter(
      Path proc, BitSet cores, double quotaCores, LongSupplier clockMs, LongSupplier compilingMs) {
    this.proc = proc;
    this.cores = cores;
    this.quotaCores = Math.min(quotaCores, cores.cardinality());
    this.clockMs = clockMs;
    this.compilingMs = compilingMs;
    last = read();
  }

  static CpuMeter ofThisProcess() {
    return new CpuMeter(
        Path.of("/proc"),
        Cores.allowed(),
        CpuQuota.inCores(Path.of("/")),
        () -> System.nanoTime() / 1_000_000,
        Compilers::totalMs);
  }

  /** At each sample, a figure becomes the mean of the old one and the new. */
  CpuUse use() {
    Reading before = last;
    if (before == null || clockMs.getAsLong() - before.atMs() < SAMPLE_MS) {
      return use;
    }
    Reading now = read();
    if (now == null) {
      return use;
    }
    last = now;
    Ticks allowed = now.allowed().since(before.allowed());
    if (allowed.equals(Ticks.NONE)) {
      return use; // Some sandboxes show counters that never move.
    }
    double elapsed = (now.atMs() - before.atMs()) / TICK_MS;
    double process = (double) (now.processTicks() - before.processTicks());
    double compilersWanted = (now.compilingMs() - before.compilingMs()) / TICK_MS;
    double compiling = Math.min(process, compilersWanted);
    double used = (process - compiling) / elapsed;
    double free = (allowed.idle() + Math.max((double) allowed.nice(), compiling)) / elapsed;
    use =
        new CpuUse(
            smoothed(use.usedMillicores(), used),
            smoothed(use.leftMillicores(), Math.max(0, Math.min(free, quotaCores - used))),
            stolenPercent(now.machine().since(before.machine())),
            smoothed(
                    10 * use.compilingPercent(),
                    Math.min(1, compilersWanted / elapsed / quotaCores))
                / 10);
    return use;
  }

  private int smoothed(int oldMillicores, double newCores) {
    double millicores = 1000 * newCores;
    return (int)
        Math.round(use.equals(CpuUse.UNKNOWN) ? millicores : (oldMillicores + millicores) / 2);
  }

  private int stolenPercent(Ticks passed) {
    long wanted = passed.busy() + passed.stolen();
    double kept = Math.exp(-wanted / (STOLEN_MEMORY_TICKS * Math.ceil(quotaCores)));
    wantedTicks = kept * wantedTicks + wanted;
    stolenTicks = kept * stolenTicks + passed.stolen();
    return (int) (100 * stolenTicks / wantedTicks);
  }

  /** The first line is the whole machine's, and one for each core follows. */
  private @Nullable Reading read() {
    try (BufferedReader lines = Files.newBufferedReader(proc.resolve("stat"))) {
      Ticks machine = Ticks.parse(lines.readLine());
      Ticks allowed = Ticks.NONE;
      for (String line = lines.readLine();
          line != null && line.startsWith("cpu");
          line = lines.readLine()) {
        if (cores.get(Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10))) {
          allowed = allowed.plus(Ticks.parse(line));
        }
      }
      return new Reading(
          clockMs.getAsLong(), machine, allowed, processTicks(), compilingMs.getAsLong());
    } catch (IOException | RuntimeException notLinux) {
      return null;
    }
  }

  /** User and system time are the 12th and 13th words after the program's name. */
  private long processTicks() throws IOException {
    String text = Files.readString(proc.resolve("self/stat"), StandardCharsets.ISO_8859_1);
    String[] words = text.substring(text.lastIndexOf(')') + 2).split(" ", 14);
    return Long.parseLong(words[11]) + Long.parseLong(words[12]);
  }
}
