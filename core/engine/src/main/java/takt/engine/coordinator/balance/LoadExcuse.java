package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import takt.engine.coordinator.job.ReadyWorkers;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.StragglerTuning;

/** Tells whether a worker's load explains its delays, so that it is busy and not slow. */
final class LoadExcuse {
  private final ReadyWorkers readyWorkers;
  private final Map<Integer, Long> heldAtMs = new HashMap<>();
  private final Map<Integer, Long> askedAtMs = new HashMap<>();
  private final Map<Integer, Long> askedSinceMs = new HashMap<>();

  LoadExcuse(ReadyWorkers readyWorkers) {
    this.readyWorkers = readyWorkers;
  }

  /**
   * In a backlog it lasts as long as the evidence. Loads are noisy, and sooner or later one sample
   * would convict. For that reason too, it holds there for the first few samples of a charge.
   */
  boolean holds(int seat, boolean inBacklog, long nowMs) {
    Long lastMs = askedAtMs.put(seat, nowMs);
    if (lastMs == null || lastMs < nowMs - StragglerTuning.WINDOW_MS) {
      askedSinceMs.put(seat, nowMs);
    }
    if (holdsNow(seat, inBacklog)) {
      heldAtMs.put(seat, nowMs);
      return true;
    }
    return inBacklog
        && (heldAtMs.getOrDefault(seat, Long.MIN_VALUE) >= nowMs - StragglerTuning.WINDOW_MS
            || askedSinceMs.getOrDefault(seat, nowMs)
                > nowMs - 1000L * StragglerTuning.SLOW_SECONDS);
  }

  boolean holdsNow(int seat, boolean inBacklog) {
    long[] own = readyWorkers.loadOn(seat).microsPerSecond();
    List<long[]> others =
        readyWorkers.sessions().keySet().stream()
            .filter(other -> other != seat)
            .map(other -> readyWorkers.loadOn(other).microsPerSecond())
            .filter(groups -> groups.length > 0)
            .toList();
    long usualLoad = median(others.stream().mapToLong(groups -> Arrays.stream(groups).sum()));
    long usualGroup = median(others.stream().flatMapToLong(Arrays::stream));
    boolean busy =
        (inBacklog && usualLoad >= BalanceTuning.FELT_MICROS_A_SECOND)
            || Arrays.stream(own).sum()
                > Math.min(
                    BalanceTuning.BUSY_MICROS_A_SECOND,
                    StragglerTuning.TIMES_THE_USUAL_LOAD * usualLoad);
    // A slow machine is slow at all its key groups, while a hot key slows only one.
    boolean slowAtAll =
        own.length >= StragglerTuning.FEWEST_GROUPS_TO_TELL
            && median(Arrays.stream(own)) > StragglerTuning.TIMES_THE_MEDIAN * usualGroup;
    return busy && !slowAtAll;
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
