package takt.sim.drill;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import takt.simworld.Work;

/**
 * What one event of a drill cost, until the job was on time again or patience ran out. Output is
 * what is committed, or with a sink, what that lists as whole.
 *
 * @param catchUpMs until the last late batch
 * @param late how many batches were
 * @param mostUnsaved the most batches that a loss would have replayed
 * @param lagsMs at the end of each second, how long ago the first batch closed that is not output
 * @param latency from a record's arrival to its output, for those that were output
 * @param commit from a batch's close to its commit
 * @param median of the workers that computed
 * @param events what the coordinator said, after the simulated second
 */
public record Period(
    String name,
    long fromMs,
    long untilMs,
    boolean caughtUp,
    long catchUpMs,
    int late,
    long mostUnsaved,
    List<Long> lagsMs,
    Quantiles latency,
    Quantiles commit,
    Volume volume,
    Cpu median,
    Cpu busiest,
    Remedies remedies,
    List<String> events) {
  private static final int MOST_EVENTS_SHOWN = 24;

  /** In milliseconds. */
  public record Quantiles(long p50, long p99, long worst) {
    static Quantiles of(List<Long> values) {
      long[] sorted = values.stream().mapToLong(value -> value).sorted().toArray();
      int last = sorted.length - 1;
      return last < 0
          ? new Quantiles(0, 0, 0)
          : new Quantiles(sorted[last / 2], sorted[last - last / 100], sorted[last]);
    }

    @Override
    public String toString() {
      return "p50 " + p50 + ", p99 " + p99 + ", worst " + worst + " ms";
    }
  }

  /**
   * All nodes' totals, in real records and bytes.
   *
   * @param workers those that computed
   * @param cores what all workers used
   */
  public record Volume(
      long batches, long records, long messages, long bytes, int workers, double cores) {}

  /** One worker's time, in percent of a core. */
  public record Cpu(String worker, Map<Work, Double> percents) {
    public double percent() {
      return percents.values().stream().mapToDouble(part -> part).sum();
    }

    @Override
    public String toString() {
      return percents.entrySet().stream()
          .filter(part -> part.getValue() >= 0.05)
          .map(part -> text("%s %.1f", part.getKey(), part.getValue()).toLowerCase(Locale.ROOT))
          .collect(Collectors.joining(", ", text("%s, %.0f%%: ", worker, percent()), ""));
    }
  }

  @Override
  public String toString() {
    double batches = Math.max(1, volume.batches());
    List<String> lines = new ArrayList<>();
    lines.add(
        text("%s, from %.1f to %.1f s: ", name, fromMs / 1e3, untilMs / 1e3)
            + (caughtUp ? "caught up in " + catchUpMs + " ms" : "NOT CAUGHT UP"));
    lines.add(
        lagsMs.stream()
            .map(lag -> text("%.1f", lag / 1e3))
            .collect(Collectors.joining(" ", "seconds behind: ", "")));
    lines.add(late + " late; latency " + latency + "; close to commit " + commit);
    lines.add(
        text(
            "%d batches, %.2f million records a second; a batch has %.0f messages and %.1f MB",
            volume.batches(),
            volume.records() / 1e3 / (untilMs - fromMs),
            volume.messages() / batches,
            volume.bytes() / batches / 1e6));
    lines.add(text("%d workers computed; all used %.1f cores", volume.workers(), volume.cores()));
    lines.add("the median worker " + median);
    lines.add("the busiest worker " + busiest);
    lines.add(remedies + "; up to " + mostUnsaved + " batches since a checkpoint");
    events.stream().limit(MOST_EVENTS_SHOWN).forEach(event -> lines.add("  " + event));
    if (events.size() > MOST_EVENTS_SHOWN) {
      lines.add("  and " + (events.size() - MOST_EVENTS_SHOWN) + " more events; see --log");
    }
    return String.join("\n  ", lines);
  }

  private static String text(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
