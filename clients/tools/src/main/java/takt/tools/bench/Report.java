package takt.tools.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import takt.tools.bench.Recording.Event;
import takt.tools.bench.Recording.Seen;

/**
 * The figures and the verdict of a run. Its JSON form is what {@code --json} prints. Figures cover
 * the batches after the warm-up.
 *
 * @param batches or iterations, of a refit
 * @param firstOutputMs from the submit to the first batch; for a refit, that is mostly the load
 * @param latency of all records; null unless the job is paced
 * @param steadyLatency without the records seen between a fault and its catch-up
 * @param lateBatches those in which a record took 400 ms or more
 * @param firstMinuteLatency of the records of the job's first minute, the warm-up's too
 * @param firstMinuteLateBatches the late batches among those
 * @param legs where a batch's time goes; null unless the job is paced
 * @param checkedBatches how many were compared with the plain loop, the warm-up's too
 * @param checkedRows how many rows were read again and found right
 * @param problems the first few
 */
public record Report(
    String job,
    String setup,
    double seconds,
    long batches,
    long records,
    double eventsPerSecond,
    double msPerBatch,
    long firstOutputMs,
    @Nullable Latency latency,
    @Nullable Latency steadyLatency,
    long lateBatches,
    @Nullable Latency firstMinuteLatency,
    long firstMinuteLateBatches,
    @Nullable Legs legs,
    List<CatchUp> faults,
    Usage usage,
    long checkedBatches,
    long checkedRows,
    boolean ok,
    List<String> problems)
    implements Verdict {
  private static final int PROBLEMS_SHOWN = 10;
  private static final long MINUTE_MS = 60_000;

  @Override
  public String text() {
    return ReportText.of(this);
  }

  /** Percentiles, to three digits. */
  public record Latency(double p50Ms, double p99Ms, double p999Ms, double worstMs) {
    static @Nullable Latency of(Histogram micros) {
      return micros.getTotalCount() == 0
          ? null
          : new Latency(
              micros.getValueAtPercentile(50) / 1000.0,
              micros.getValueAtPercentile(99) / 1000.0,
              micros.getValueAtPercentile(99.9) / 1000.0,
              micros.getMaxValue() / 1000.0);
    }
  }

  /**
   * The parts of a batch's way, as percentiles over the batches that have records.
   *
   * @param closeToCommit until its commit is sent
   * @param commitToSeen from then until the reader knows of the commit
   * @param seenToRows from then until the reader has the rows
   */
  public record Legs(Latency closeToCommit, Latency commitToSeen, Latency seenToRows) {
    static @Nullable Legs of(List<Seen> batches) {
      List<Seen> timed =
          batches.stream().filter(s -> s.records() > 0 && s.commitSeenAtMicros() != 0).toList();
      return timed.isEmpty()
          ? null
          : new Legs(
              leg(timed, s -> 1000 * (s.committedAtMs() - s.closedAtMs())),
              leg(timed, s -> s.commitSeenAtMicros() - 1000 * s.committedAtMs()),
              leg(timed, s -> s.seenAtMicros() - s.commitSeenAtMicros()));
    }

    private static Latency leg(List<Seen> batches, ToLongFunction<Seen> micros) {
      Histogram all = new Histogram(3);
      batches.forEach(seen -> all.recordValue(Math.max(0, micros.applyAsLong(seen))));
      return Objects.requireNonNull(Latency.of(all));
    }
  }

  /**
   * What one event cost.
   *
   * @param atSeconds since batch 0 opened
   * @param catchUpMs until latency was under 400 ms and stayed there for 10 s or until the next
   *     event; 0 if no batch was late, and null if the next event or the end came first
   * @param worstLatencyMs until the next event
   */
  public record CatchUp(
      String kind,
      String detail,
      double atSeconds,
      @Nullable Long catchUpMs,
      long worstLatencyMs) {}

  /**
   * Works out a recording.
   *
   * @param digests whether to run the plain loop, which takes time and memory
   */
  public static Report of(Recording recording, boolean digests, Reread.Result reread) {
    List<String> problems = new ArrayList<>(recording.problems());
    problems.addAll(BatchCheck.ofOrder(recording));
    problems.addAll(digests ? BatchCheck.ofDigests(recording) : List.of());
    problems.addAll(reread.problems());

    BenchWorkload workload = recording.workload();
    List<Seen> all = recording.batches();
    int warm = (int) Math.min(all.size(), workload.warmUpBatches());
    List<Seen> measured = all.subList(warm, all.size());
    long records = measured.stream().mapToLong(Seen::records).sum();
    double seconds = measured.isEmpty() ? 0 : elapsedMicros(recording, warm) / 1e6;
    List<CatchUp> faults = new ArrayList<>();
    Latency latency = null;
    Latency steadyLatency = null;
    long lateBatches = 0;
    Latency firstMinuteLatency = null;
    long firstMinuteLateBatches = 0;
    if (workload.paced()) {
      Timeline timeline = new Timeline(workload, recording.originMs());
      List<Seen> steady = new ArrayList<>(measured);
      faults = catchUps(recording, timeline, steady);
      latency = Latency.of(timeline.latencies(measured));
      steadyLatency = faults.isEmpty() ? latency : Latency.of(timeline.latencies(steady));
      lateBatches = measured.stream().filter(timeline::isLate).count();
      List<Seen> firstMinute =
          all.stream().filter(seen -> seen.batch() * workload.intervalMs() < MINUTE_MS).toList();
      firstMinuteLatency = Latency.of(timeline.latencies(firstMinute));
      firstMinuteLateBatches = firstMinute.stream().filter(timeline::isLate).count();
    }
    return new Report(
        workload.job(),
        recording.setup(),
        seconds,
        measured.size(),
        records,
        seconds == 0 ? 0 : records / seconds,
        seconds * 1000 / Math.max(1, measured.size()),
        all.isEmpty() ? 0 : (all.get(0).seenAtMicros() - recording.submittedAtMicros()) / 1000,
        latency,
        steadyLatency,
        lateBatches,
        firstMinuteLatency,
        firstMinuteLateBatches,
        workload.paced() ? Legs.of(measured) : null,
        faults,
        recording.usage(),
        digests ? all.size() : 0,
        reread.rows(),
        problems.isEmpty(),
        firstFew(problems));
  }

  /**
   * From the sight of the warm-up's last batch to that of the last one. A paced job's time is at
   * least that of its input, so that a backlog from the warm-up cannot raise the rate.
   */
  private static long elapsedMicros(Recording recording, int warm) {
    List<Seen> all = recording.batches();
    BenchWorkload workload = recording.workload();
    long opened = workload.paced() ? recording.originMs() * 1000 : recording.submittedAtMicros();
    long start = warm == 0 ? opened : all.get(warm - 1).seenAtMicros();
    long inputMicros = workload.paced() ? (all.size() - warm) * workload.intervalMs() * 1000 : 1;
    return Math.max(inputMicros, all.get(all.size() - 1).seenAtMicros() - start);
  }

  /** Also takes the batches that the faults touched out of {@code steady}. */
  private static List<CatchUp> catchUps(Recording recording, Timeline timeline, List<Seen> steady) {
    List<Event> events =
        recording.events().stream().sorted(Comparator.comparingLong(Event::atMicros)).toList();
    List<CatchUp> all = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      long start = event.atMicros();
      long end = i + 1 < events.size() ? events.get(i + 1).atMicros() : Long.MAX_VALUE;
      List<Seen> after = recording.batches().stream().filter(s -> s.isIn(start, end)).toList();
      OptionalLong caughtUp = timeline.caughtUpAt(after, start);
      steady.removeIf(seen -> seen.isIn(start, caughtUp.orElse(end)));
      all.add(
          new CatchUp(
              event.kind(),
              event.detail(),
              (start / 1000 - recording.originMs()) / 1000.0,
              caughtUp.isPresent() ? (caughtUp.getAsLong() - start) / 1000 : null,
              after.stream().mapToLong(timeline::worstMicros).max().orElse(0) / 1000));
    }
    return all;
  }

  private static List<String> firstFew(List<String> problems) {
    if (problems.size() <= PROBLEMS_SHOWN) {
      return problems;
    }
    List<String> shown = new ArrayList<>(problems.subList(0, PROBLEMS_SHOWN));
    shown.add("and " + (problems.size() - PROBLEMS_SHOWN) + " more");
    return shown;
  }
}
