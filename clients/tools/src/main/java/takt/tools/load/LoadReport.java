package takt.tools.load;

import java.util.List;
import java.util.Locale;
import takt.tools.bench.Report;
import takt.tools.bench.Verdict;

/**
 * What a {@link Listener} saw.
 *
 * @param startedAtMs the Unix time from which the other times count
 * @param valuesChecked whether the scores were compared with the plain loop's
 */
public record LoadReport(
    long startedAtMs,
    long acknowledged,
    long answered,
    Report.Latency latency,
    List<Period> periods,
    List<Stall> stalls,
    boolean valuesChecked,
    List<String> problems)
    implements Verdict {
  /**
   * A period in which answers took over 400 ms. Times count from the start of the load.
   *
   * @param fromMs when the first such record was due
   * @param untilMs when the last was answered
   */
  public record Stall(long fromMs, long untilMs, long worstMs) {}

  /**
   * The records that were due from a time on, until the next period.
   *
   * @param soFar also has those of the earlier periods
   */
  public record Period(long fromMs, Report.Latency latency, Report.Latency soFar) {}

  @Override
  public String text() {
    StringBuilder text = new StringBuilder();
    line(text, "records   %,d acknowledged, %,d answered", acknowledged, answered);
    line(text, "latency   %s", spell(latency));
    for (Period period : periods) {
      line(text, "period    from %.1f s: %s", period.fromMs() / 1000.0, spell(period.latency()));
    }
    for (Stall stall : stalls) {
      line(
          text,
          "stall     at %.1f s, under 400 ms again %.1f s later; worst %d ms",
          stall.fromMs() / 1000.0,
          (stall.untilMs() - stall.fromMs()) / 1000.0,
          stall.worstMs());
    }
    problems.forEach(problem -> line(text, "WRONG     %s", problem));
    if (problems.isEmpty()) {
      line(
          text,
          "check     each record has one answer, in batch order; %s",
          valuesChecked
              ? "all equal the plain loop's"
              : "scores are not checked, as the topic had earlier records");
    }
    return text.toString();
  }

  private static String spell(Report.Latency latency) {
    return String.format(
        Locale.ROOT,
        "p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms, worst %.0f ms",
        latency.p50Ms(),
        latency.p99Ms(),
        latency.p999Ms(),
        latency.worstMs());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void line(StringBuilder text, String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
