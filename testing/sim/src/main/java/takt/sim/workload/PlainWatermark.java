package takt.sim.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.sim.workload.Workload.Left;

/** The watermark as the manual defines it, with no part of the runtime. Every batch is run. */
final class PlainWatermark {
  private static final long NONE = Long.MIN_VALUE;

  private static final class Leap {
    long startMs;
    long reachMs;
    long stepMs;
    long atMs;
    int votes = 1;
    int earlier;
    long backedMs;
    boolean isWayBack;
  }

  /** A first record after a silence, with the front before it and the time that it went on from. */
  private record Return(long atMs, long silentMs, long frontMs, long fromMs) {}

  private static final class Partition {
    final List<Return> returns = new ArrayList<>();
    final List<Long> times = new ArrayList<>();
    final List<Leap> leaps = new ArrayList<>();
    long frontMs = NONE;

    /** How far its latest record is in a leap that the watermark has reached. */
    long confirmedMs = NONE;

    long usualStepMs;
    long widestStepMs;
    long firstAtMs;
    long movedAtMs;
    long heardAtMs;
    int moves;

    boolean isProven() {
      return moves >= 10 && movedAtMs - firstAtMs >= 10_000;
    }
  }

  private final long lagMs;
  private final long idleMs;
  private final long intervalMs;
  private final Map<Integer, Partition> partitions = new TreeMap<>();
  Map<Integer, Left> left = Map.of();
  long originMs;

  /** What it must reach to begin, or {@link #NONE} in a job whose functions can read it. */
  long firstDueMs = NONE;

  /** The one that the batch before had. */
  long closedMs = NONE;

  long nowMs = NONE;

  PlainWatermark(long lagMs, long idleMs, long intervalMs) {
    this.lagMs = lagMs;
    this.idleMs = idleMs;
    this.intervalMs = intervalMs;
  }

  void endBatch(long clockMs, Map<Integer, List<Long>> timesByPartition) {
    partitions.values().forEach(partition -> followLeaps(partition, clockMs - intervalMs));
    timesByPartition.forEach(
        (number, times) ->
            hear(partitions.computeIfAbsent(number, n -> new Partition()), times, clockMs));
    partitions.values().forEach(partition -> followLeaps(partition, clockMs));
    partitions.forEach(
        (number, partition) ->
            partition.confirmedMs = holdsBack(number, clockMs) ? confirmedMs(partition) : NONE);
    long frontMs =
        left.keySet().stream()
            .filter(number -> holdsBack(number, clockMs))
            .mapToLong(
                number -> allowedMs(partitions.getOrDefault(number, new Partition()), clockMs))
            .min()
            .orElseGet(() -> greatestMs(clockMs));
    if (left.keySet().stream().anyMatch(number -> isSilent(number, clockMs))) {
      frontMs = Math.min(frontMs, greatestSettledMs(clockMs));
    }
    closedMs = nowMs;
    nowMs =
        frontMs == NONE || (waitsToBegin(frontMs) && frontMs - lagMs < firstDueMs)
            ? nowMs
            : Math.max(nowMs, frontMs - lagMs);
  }

  private long confirmedMs(Partition partition) {
    long lastMs = partition.times.get(partition.times.size() - 1);
    Leap own =
        partition.leaps.stream()
            .filter(leap -> leap.startMs <= lastMs + lagMs && leap.reachMs > partition.frontMs)
            .reduce(null, (lower, higher) -> higher);
    boolean counts =
        own != null
            && nowMs != NONE
            && own.startMs <= Math.max(nowMs + lagMs, partition.frontMs) + lagMs;
    return counts ? Math.min(lastMs, own.reachMs) : NONE;
  }

  private boolean isSilent(int number, long clockMs) {
    return left.get(number) == Left.WHATEVER_COMES
        && !(partitions.containsKey(number) && holdsBack(number, clockMs));
  }

  /** The greatest front, of those that were reached before returns within the idle time. */
  private long greatestSettledMs(long clockMs) {
    long greatestMs = NONE;
    for (Partition partition : partitions.values()) {
      long frontMs = allowedMs(partition, clockMs);
      for (Return each : partition.returns) {
        if (clockMs + intervalMs - each.atMs < idleMs) {
          frontMs = Math.min(frontMs, each.frontMs);
        }
      }
      greatestMs = Math.max(greatestMs, frontMs);
    }
    return greatestMs;
  }

  /** How long the records of the partition's last return were held back, if they were one burst. */
  private long roundMs(Partition partition) {
    Return last = partition.returns.get(partition.returns.size() - 1);
    long unixMs = originMs + last.atMs;
    if (2 * (partition.heardAtMs - last.atMs) >= idleMs
        || unixMs - last.fromMs >= 12 * idleMs
        || partition.frontMs < last.fromMs) {
      return 0;
    }
    long spanMs = Math.max(0, Math.min(unixMs, partition.frontMs) - last.fromMs);
    return Math.min(spanMs, Math.min(last.silentMs, last.atMs)) / intervalMs * intervalMs;
  }

  private long greatestMs(long clockMs) {
    long ofManyMs = greatestMs(10, clockMs);
    long ofAllMs = greatestMs(0, clockMs);
    return ofManyMs != NONE && ofAllMs > ofManyMs + 360_000 ? ofManyMs : ofAllMs;
  }

  private long greatestMs(int leastRecords, long clockMs) {
    return partitions.values().stream()
        .filter(partition -> partition.times.size() >= leastRecords)
        .mapToLong(partition -> allowedMs(partition, clockMs))
        .max()
        .orElse(NONE);
  }

  private long allowedMs(Partition partition, long clockMs) {
    long frontMs =
        Math.min(
            Math.max(partition.frontMs, partition.confirmedMs), originMs + clockMs + intervalMs);
    if (frontMs == NONE || !waitsToBegin(frontMs)) {
      return frontMs;
    }
    long lastMs = partition.times.get(partition.times.size() - 1);
    return !partition.isProven() && lastMs + lagMs < partition.frontMs
        ? Math.min(frontMs, lastMs)
        : frontMs;
  }

  private boolean waitsToBegin(long frontMs) {
    return nowMs == NONE && firstDueMs != NONE && frontMs - lagMs > 360_000;
  }

  private boolean beganInTheFuture(Partition partition) {
    Leap first =
        partition.frontMs == NONE && !partition.leaps.isEmpty() ? partition.leaps.get(0) : null;
    return first != null && first.startMs > originMs + first.atMs + intervalMs;
  }

  private boolean holdsBack(int number, long clockMs) {
    Partition partition = partitions.get(number);
    long silentMs = clockMs - (partition == null ? firstHeardAtMs() : silentSinceMs(partition));
    return left.get(number) == Left.BACKLOG
        || (left.get(number) == Left.WHATEVER_COMES && silentMs < idleMs);
  }

  private long firstHeardAtMs() {
    return partitions.values().stream()
        .mapToLong(each -> each.firstAtMs + (each.returns.size() == 1 ? roundMs(each) : 0))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long silentSinceMs(Partition partition) {
    long returnedAtMs = partition.returns.get(partition.returns.size() - 1).atMs;
    return beganInTheFuture(partition)
        ? partition.firstAtMs
        : Math.max(partition.heardAtMs, returnedAtMs + roundMs(partition));
  }

  private void hear(Partition partition, List<Long> times, long clockMs) {
    long silentMs =
        partition.times.isEmpty() ? Long.MAX_VALUE / 2 : clockMs - intervalMs - partition.heardAtMs;
    if (2 * silentMs >= idleMs) {
      long fromMs = Math.max(partition.frontMs, times.get(0));
      partition.returns.add(new Return(clockMs, silentMs, partition.frontMs, fromMs));
    }
    long beforeMs = partition.frontMs;
    long movedBeforeMs = partition.movedAtMs;
    long expectedMs = beforeMs + (clockMs - partition.movedAtMs);
    long latestMs =
        partition.times.isEmpty() ? NONE : partition.times.get(partition.times.size() - 1);
    partition.firstAtMs = partition.times.isEmpty() ? clockMs : partition.firstAtMs;
    for (long timeMs : times) {
      partition.times.add(timeMs);
      partition.widestStepMs -= partition.widestStepMs / 128;
      if (timeMs <= partition.frontMs) {
        continue;
      }
      for (Leap leap : partition.leaps) {
        leap.votes = Math.min(100, leap.votes + (timeMs + lagMs >= leap.startMs ? 1 : -10));
      }
      if (partition.leaps.removeIf(leap -> leap.votes <= 0)) {
        partition.usualStepMs = 0;
      }
      long nearMs = Math.max(expectedMs, partition.frontMs);
      if (timeMs <= nearMs + lagMs) {
        partition.frontMs = timeMs;
        partition.usualStepMs = 0;
      } else {
        addLeap(partition, timeMs, nearMs, latestMs, clockMs);
      }
    }
    int count = partition.times.size();
    long newestMs = Collections.max(partition.times.subList(Math.max(0, count - 3), count));
    if (partition.frontMs > beforeMs) {
      partition.moves++;
      partition.movedAtMs = clockMs;
    }
    boolean comesBack = newestMs + lagMs < partition.frontMs;
    if (comesBack) {
      if (partition.isProven()) {
        Leap back = new Leap();
        back.startMs = partition.frontMs;
        back.reachMs = partition.frontMs;
        back.stepMs = -1;
        back.isWayBack = true;
        back.atMs = partition.firstAtMs;
        back.votes = 100;
        partition.leaps.clear();
        partition.leaps.add(back);
      }
      partition.frontMs = newestMs;
    }
    partition.leaps.removeIf(leap -> leap.reachMs <= partition.frontMs);
    if (!comesBack) {
      partition.leaps.removeIf(leap -> leap.isWayBack && newestMs + lagMs < leap.startMs);
    }
    for (Leap leap : partition.leaps) {
      leap.backedMs += times.get(times.size() - 1) + lagMs >= leap.startMs ? intervalMs : 0;
    }
    List<Long> steps = partition.leaps.stream().map(leap -> leap.stepMs).sorted().toList();
    partition.usualStepMs = steps.size() >= 5 ? steps.get(steps.size() / 2) : partition.usualStepMs;
    partition.movedAtMs = partition.frontMs == beforeMs ? movedBeforeMs : clockMs;
    partition.heardAtMs = clockMs;
  }

  private void addLeap(Partition partition, long timeMs, long nearMs, long latestMs, long clockMs) {
    List<Leap> leaps = partition.leaps;
    Leap top = leaps.isEmpty() ? null : leaps.get(leaps.size() - 1);
    if (top != null && timeMs <= byClockMs(top, latestMs, partition.heardAtMs, clockMs) + lagMs) {
      top.reachMs = Math.max(top.reachMs, timeMs);
      return;
    }
    Leap leap = new Leap();
    leap.startMs = timeMs;
    leap.reachMs = timeMs;
    leap.atMs = clockMs;
    leap.earlier = partition.times.size() - 1;
    leap.stepMs = top != null ? timeMs - top.reachMs : nearMs < NONE / 2 ? 0 : timeMs - nearMs;
    if (leaps.size() == 16) {
      Comparator<Leap> bySize = Comparator.comparingLong(each -> each.stepMs);
      int at =
          leaps.indexOf(
              Collections.min(
                  leaps.subList(1, 16), bySize.thenComparingLong(each -> -each.startMs)));
      leaps.get(at - 1).reachMs = leaps.remove(at).reachMs;
    }
    leaps.add(leap);
  }

  private static long byClockMs(Leap leap, long latestMs, long heardAtMs, long clockMs) {
    if (leap.isWayBack || leap.atMs == clockMs) {
      return leap.reachMs;
    }
    long leadMs = Math.max(leap.startMs - leap.atMs, Math.min(leap.reachMs, latestMs) - heardAtMs);
    return Math.max(leap.reachMs, clockMs + leadMs);
  }

  private void followLeaps(Partition partition, long clockMs) {
    long lastMs = partition.times.get(partition.times.size() - 1);
    while (!partition.leaps.isEmpty()) {
      Leap leap = partition.leaps.get(0);
      boolean contradicted =
          lastMs + lagMs < leap.startMs && (leap.isWayBack || lastMs + lagMs >= partition.frontMs);
      long stoodMs = clockMs == leap.atMs ? 0 : clockMs + intervalMs - leap.atMs;
      if (contradicted || stoodMs < waitMs(partition, leap)) {
        return;
      }
      partition.frontMs = Math.max(partition.frontMs, partition.leaps.remove(0).reachMs);
      partition.movedAtMs = partition.heardAtMs;
      partition.moves++;
      if (leap.votes < 100) {
        partition.widestStepMs = Math.max(partition.widestStepMs, leap.stepMs);
      }
    }
  }

  private long waitMs(Partition partition, Leap leap) {
    long unixMs = originMs + leap.atMs;
    if (leap.stepMs == 0) {
      return leap.votes < 2 ? Long.MAX_VALUE : Math.max(1_000, leap.startMs - unixMs);
    }
    int earlier = Math.min(200, partition.times.size()) - leap.votes;
    boolean strange =
        earlier >= 10 && earlier > leap.votes && leap.stepMs / 4 > partition.widestStepMs;
    long waitMs = leap.stepMs / 2 <= partition.usualStepMs ? 0 : leap.stepMs / (strange ? 1 : 360);
    waitMs = Math.max(1_000, leap.votes == 100 ? Math.min(waitMs, 10_000) : waitMs);
    boolean outnumbered =
        leap.earlier > partition.times.size() - leap.earlier
            && (leap.earlier >= 10 || leap.stepMs > 360_000)
            && (leap.earlier >= 100 || leap.stepMs / 2 > partition.usualStepMs)
            && leap.stepMs / 4 > partition.widestStepMs
            && leap.backedMs < 10_000;
    return Math.max(
        waitMs, outnumbered ? leap.stepMs : Math.min(leap.stepMs, leap.startMs - unixMs));
  }
}
