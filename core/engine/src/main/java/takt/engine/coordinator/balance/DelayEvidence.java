package takt.engine.coordinator.balance;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import takt.base.Fence;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.Control;

/** A job's recent reports of delays, and the workers that stand out in them. */
final class DelayEvidence {
  /**
   * A worker that has delayed batches far more than most of its attempt's have.
   *
   * @param seconds in how many of the last ten it did harm
   * @param pausedSeconds in how many of those it stood still, which no load explains
   */
  record Charge(int seat, int seconds, int pausedSeconds, long sumMs) {
    /**
     * Counts the harm once for each second that it lasted. A very slow worker reports seldom, since
     * each of its stages takes seconds.
     */
    private Charge lasting(long ms) {
      return new Charge(seat, seconds * (int) Math.max(1, ms / 1000), pausedSeconds, sumMs);
    }

    private Charge pausingFor(int moreSeconds) {
      int paused = pausedSeconds + moreSeconds;
      return new Charge(seat, Math.max(seconds, paused), paused, sumMs);
    }

    private Charge plus(Charge other) {
      return new Charge(
          seat, seconds + other.seconds, pausedSeconds + other.pausedSeconds, sumMs + other.sumMs);
    }
  }

  private static final Comparator<Charge> WORST_FIRST =
      Comparator.comparingLong(Charge::sumMs).reversed();

  private record Entry(long atMs, Control.HeldUp report) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  void add(Control.HeldUp report, long nowMs) {
    entries.add(new Entry(nowMs, report));
  }

  /** Drops what is old, or of attempts that have ended. */
  void keep(Predicate<Fence> runs, long nowMs) {
    entries.removeIf(
        entry ->
            nowMs - entry.atMs() > StragglerTuning.WINDOW_MS || !runs.test(entry.report().fence()));
  }

  /** The worst come first. */
  List<Charge> charges(long harmfulMs) {
    return entries.stream()
        .map(entry -> entry.report().fence())
        .distinct()
        .flatMap(attempt -> charges(attempt, harmfulMs).stream())
        .sorted(WORST_FIRST)
        .toList();
  }

  private List<Charge> charges(Fence attempt, long harmfulMs) {
    Map<Integer, Charge> bySeat = new TreeMap<>();
    Map<Integer, Map<Integer, Charge>> bySenderAndWitness = new TreeMap<>();
    Map<Integer, Long> reportedAtMs = new TreeMap<>();
    Map<Integer, Long> pausedAtMs = new TreeMap<>();
    Map<Integer, Long> longerMs = new TreeMap<>();
    int workers = 0;
    for (Entry entry : entries) {
      Control.HeldUp report = entry.report();
      if (report.fence().equals(attempt)) {
        workers = report.workers();
        Long lastMs = reportedAtMs.put(report.seat(), entry.atMs());
        long sinceLastMs = lastMs == null ? 0 : entry.atMs() - lastMs;
        bySeat.merge(
            report.seat(),
            charge(report.seat(), report.pausedMs(), report.slowMs(), harmfulMs)
                .lasting(Math.min(report.slowMs(), sinceLastMs)),
            Charge::plus);
        if (report.pausedMs() >= harmfulMs) {
          Long beforeMs = pausedAtMs.put(report.seat(), entry.atMs());
          long apartMs = beforeMs == null ? 0 : entry.atMs() - beforeMs;
          longerMs.merge(report.seat(), beyondASecondMs(report.pausedMs(), apartMs), Long::sum);
        }
        if (report.senderSeat() >= 0) {
          bySenderAndWitness
              .computeIfAbsent(report.senderSeat(), seat -> new TreeMap<>())
              .merge(
                  report.seat(),
                  charge(report.senderSeat(), 0, report.senderMs(), harmfulMs),
                  Charge::plus);
        }
      }
    }
    bySeat.replaceAll(
        (seat, charge) -> charge.pausingFor((int) (longerMs.getOrDefault(seat, 0L) / 1000)));
    // A sender is charged with what its second-worst receiver saw, since one receiver alone may
    // have a slow link.
    for (Map<Integer, Charge> byWitness : bySenderAndWitness.values()) {
      byWitness.values().stream()
          .sorted(WORST_FIRST)
          .skip(1)
          .findFirst()
          .ifPresent(second -> bySeat.merge(second.seat(), second, DelayEvidence::graver));
    }
    List<Charge> all = bySeat.values().stream().sorted(WORST_FIRST).toList();
    long medianMs = workers / 2 < all.size() ? all.get(workers / 2).sumMs() : 0;
    return all.stream()
        .filter(
            charge ->
                charge.seconds() > 0
                    && charge.sumMs() >= StragglerTuning.TIMES_THE_MEDIAN * medianMs)
        .toList();
  }

  /**
   * By how much a report of a pause stands for more than a second. A paused worker cannot report,
   * so the longer its pauses, the fewer its reports. A first pause counts once, however long.
   */
  private static long beyondASecondMs(long pausedMs, long sinceLastMs) {
    boolean heldUpTheReport = sinceLastMs <= StragglerTuning.GATHER_MS + pausedMs;
    return Math.max(0, (heldUpTheReport ? sinceLastMs : pausedMs) - 1000);
  }

  private static Charge charge(int seat, long pausedMs, long slowMs, long harmfulMs) {
    long ms = Math.max(pausedMs, slowMs);
    return new Charge(seat, ms >= harmfulMs ? 1 : 0, pausedMs >= harmfulMs ? 1 : 0, ms);
  }

  /**
   * The larger of each count. They are not added, since a worker and its peers may have seen the
   * same delays.
   */
  private static Charge graver(Charge one, Charge other) {
    return new Charge(
        one.seat(),
        Math.max(one.seconds(), other.seconds()),
        Math.max(one.pausedSeconds(), other.pausedSeconds()),
        Math.max(one.sumMs(), other.sumMs()));
  }
}
