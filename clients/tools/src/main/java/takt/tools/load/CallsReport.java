package takt.tools.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import takt.tools.bench.Report;
import takt.tools.bench.Verdict;

/**
 * What a {@link CallLoad} saw after its warm-up. A call without a decision counts in the latency as
 * if it had taken all of its patience.
 *
 * @param late those that got their decision after more than {@link #GOAL_MS}
 * @param refused those that got 429 from every gateway
 * @param open those that ran out of patience
 * @param repeated how many were sent again at the end
 */
public record CallsReport(
    long calls,
    long late,
    long refused,
    long open,
    Report.Latency latency,
    List<Report.Latency> eachTenSeconds,
    List<Second> badSeconds,
    long repeated,
    List<String> problems)
    implements Verdict {
  static final long GOAL_MS = 100;

  /** A second of the schedule in which over 1% of the calls were late, refused or left open. */
  public record Second(long second, long calls, long misses, long worstMs) {}

  @Override
  public String text() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "calls     %,d: %,d over %d ms, %,d refused, %,d left open",
            calls,
            late,
            GOAL_MS,
            refused,
            open));
    lines.add(
        String.format(
            Locale.ROOT,
            "latency   p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms, worst %.0f ms",
            latency.p50Ms(),
            latency.p99Ms(),
            latency.p999Ms(),
            latency.worstMs()));
    lines.add(
        eachTenSeconds.stream()
            .map(each -> Math.round(each.p50Ms()) + "/" + Math.round(each.p99Ms()))
            .collect(Collectors.joining(" ", "each 10 s p50/p99 ", "")));
    for (int from = 0, to = 1; from < badSeconds.size(); to++) {
      if (to == badSeconds.size()
          || badSeconds.get(to).second > badSeconds.get(to - 1).second + 1) {
        lines.add(stall(badSeconds.subList(from, to)));
        from = to;
      }
    }
    problems.forEach(problem -> lines.add("WRONG     " + problem));
    if (problems.isEmpty()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "check     each answer has one row, of its own record; %,d repeats got the same",
              repeated));
    }
    return String.join("\n", lines) + "\n";
  }

  private static String stall(List<Second> seconds) {
    return String.format(
        Locale.ROOT,
        "stall     at %d s, for %d s: %,d misses; worst %d ms",
        seconds.get(0).second,
        seconds.size(),
        seconds.stream().mapToLong(Second::misses).sum(),
        seconds.stream().mapToLong(Second::worstMs).max().orElseThrow());
  }
}
