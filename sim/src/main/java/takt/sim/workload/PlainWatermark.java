package takt.sim.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The watermark as the manual defines it, with no part of the runtime. */
final class PlainWatermark {
  private static final long NONE = Long.MIN_VALUE;

  private static final class Partition {
    final List<Long> times = new ArrayList<>();
    long frontMs = NONE;
    long movedAtMs;
    long heardAtMs;

    List<Long> lastThree() {
      return times.subList(Math.max(0, times.size() - 3), times.size());
    }
  }

  private final long lagMs;
  private final long idleMs;
  private final Map<Integer, Partition> partitions = new TreeMap<>();

  /** The one that the batch before had. */
  long closedMs = NONE;

  long nowMs = NONE;

  PlainWatermark(long lagMs, long idleMs) {
    this.lagMs = lagMs;
    this.idleMs = idleMs;
  }

  void endBatch(long clockMs, Map<Integer, List<Long>> timesByPartition) {
    timesByPartition.forEach(
        (number, times) ->
            hear(partitions.computeIfAbsent(number, n -> new Partition()), times, clockMs));
    long frontMs =
        partitions.values().stream()
            .filter(partition -> clockMs - partition.heardAtMs < idleMs)
            .mapToLong(partition -> partition.frontMs)
            .min()
            .orElse(partitions.values().stream().mapToLong(p -> p.frontMs).max().orElse(NONE));
    closedMs = nowMs;
    nowMs = frontMs == NONE ? nowMs : Math.max(nowMs, frontMs - lagMs);
  }

  private void hear(Partition partition, List<Long> times, long clockMs) {
    long beforeMs = partition.frontMs;
    long expectedMs = Math.max(beforeMs + (clockMs - partition.movedAtMs), nowMs + lagMs);
    for (long timeMs : times) {
      partition.times.add(timeMs);
      if (timeMs <= Math.max(expectedMs, partition.frontMs) + lagMs) {
        partition.frontMs = Math.max(partition.frontMs, timeMs);
      } else if (partition.times.size() >= 3) {
        partition.frontMs = Math.max(partition.frontMs, Collections.min(partition.lastThree()));
      }
    }
    long newestMs = Collections.max(partition.lastThree());
    if (newestMs + lagMs < partition.frontMs) {
      partition.frontMs = newestMs;
    }
    partition.movedAtMs = partition.frontMs == beforeMs ? partition.movedAtMs : clockMs;
    partition.heardAtMs = clockMs;
  }
}
