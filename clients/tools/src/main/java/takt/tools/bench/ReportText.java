package takt.tools.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.tools.bench.Report.CatchUp;
import takt.tools.bench.Report.Latency;

/** A report for a person. */
final class ReportText {
  private final StringBuilder text = new StringBuilder();

  private ReportText() {}

  static String of(Report report) {
    ReportText out = new ReportText();
    out.line("setup", report.job() + " on " + report.setup());
    out.speed(report);
    out.latency("latency", report.latency(), report.lateBatches() + " batches late");
    if (!report.faults().isEmpty()) {
      out.latency("steady", report.steadyLatency(), "outside faults");
    }
    out.latency(
        "1st minute",
        report.firstMinuteLatency(),
        report.firstMinuteLateBatches() + " batches late");
    out.legs(report.legs());
    report.faults().stream()
        .collect(groupingBy(CatchUp::kind, LinkedHashMap::new, toList()))
        .forEach(out::catchUp);
    out.usage(report.usage());
    out.verdict(report);
    return out.text.toString();
  }

  private void speed(Report report) {
    if (report.job().equals("refit")) {
      line("load", number("%,.2f s until the first iteration", report.firstOutputMs() / 1000.0));
      line(
          "iteration",
          number("%.2f ms", report.msPerBatch()) + ", over " + report.batches() + " of them");
    } else {
      line(
          "rate",
          number("%,.0f events/s", report.eventsPerSecond())
              + number(" over %.1f s", report.seconds())
              + number("; first output %,d ms after the submit", report.firstOutputMs()));
    }
  }

  private void latency(String label, @Nullable Latency latency, String note) {
    if (latency != null) {
      line(
          label,
          String.format(
              Locale.ROOT,
              "p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms, worst %.0f ms (%s)",
              latency.p50Ms(),
              latency.p99Ms(),
              latency.p999Ms(),
              latency.worstMs(),
              note));
    }
  }

  private void legs(Report.@Nullable Legs legs) {
    if (legs != null) {
      line(
          "a batch",
          leg("close to commit", legs.closeToCommit())
              + leg(", to the reader", legs.commitToSeen())
              + leg(", to its rows", legs.seenToRows())
              + " (p50/p99)");
    }
  }

  private static String leg(String name, Latency latency) {
    return name + number(" %.1f", latency.p50Ms()) + number("/%.1f ms", latency.p99Ms());
  }

  private void catchUp(String kind, List<CatchUp> faults) {
    String worst =
        faults.stream().map(CatchUp::catchUpMs).anyMatch(Objects::isNull)
            ? "not caught up before the next event or the end"
            : seconds(faults.stream().map(CatchUp::catchUpMs).max(Long::compare).orElse(0L)) + " s";
    String each =
        faults.stream().map(fault -> seconds(fault.catchUpMs())).collect(joining(" ", " (", ")"));
    long latencyMs = faults.stream().mapToLong(CatchUp::worstLatencyMs).max().orElse(0);
    line(
        "catch-up",
        kind
            + ": "
            + worst
            + (faults.size() > 1 ? each : "")
            + ", worst latency "
            + latencyMs
            + " ms");
  }

  private void usage(Usage usage) {
    if (!usage.roles().isEmpty()) {
      line(
          "cpu",
          usage.roles().stream()
              .map(role -> role.role() + number("s %.2f", role.cores()))
              .collect(joining(", ", "cores in use: ", "")));
      line(
          "memory",
          usage.roles().stream()
              .map(role -> role.role() + "s " + mebibytes(role.peakResidentBytes()))
              .collect(joining(", ", "peak resident: ", "")));
    }
    if (usage.stateBytes() + usage.storedBytes() > 0) {
      line(
          "data",
          "state " + mebibytes(usage.stateBytes()) + ", stored " + mebibytes(usage.storedBytes()));
    }
  }

  private void verdict(Report report) {
    if (!report.ok()) {
      report.problems().forEach(problem -> line("FAILED", problem));
    } else if (report.checkedRows() > 0) {
      line("check", number("passed: all %,d rows equal the plain loop's", report.checkedRows()));
    } else if (report.checkedBatches() > 0) {
      line(
          "check",
          number("passed: all %,d digests equal the plain loop's", report.checkedBatches()));
    } else {
      line("check", "the answers are not checked yet: run 'takt bench --check' on the recording");
    }
  }

  private void line(String label, String value) {
    text.append(label).append(" ".repeat(11 - label.length())).append(value).append('\n');
  }

  private static String seconds(@Nullable Long ms) {
    return ms == null ? "-" : number("%.2f", ms / 1000.0);
  }

  private static String mebibytes(long bytes) {
    return number("%,d MiB", bytes >> 20);
  }

  private static String number(String form, Number value) {
    return String.format(Locale.ROOT, form, value);
  }
}
