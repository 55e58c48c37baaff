package takt.tools.bench;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import takt.connectors.synthetic.SyntheticLog;
import takt.tools.bench.Recording.Seen;

/** Latencies of a paced job: from each record's scheduled arrival until its batch was seen. */
final class Timeline {
  /** The promised latency. A batch is late if any of its records took this long. */
  static final long LATE_MICROS = 400_000;

  /** A job that has been on time for this long has caught up. A later stall is not the fault's. */
  private static final long SETTLED_MICROS = 10_000_000;

  private final SyntheticLog log;
  private final long intervalMs;
  private final long originMicros;

  Timeline(BenchWorkload workload, long originMs) {
    log = workload.log();
    intervalMs = workload.intervalMs();
    originMicros = originMs * 1000;
  }

  /** The latency of a batch's earliest record; 0 if it has none. */
  long worstMicros(Seen seen) {
    long worst = 0;
    for (int partition = 0; partition < log.partitions() && seen.records() > 0; partition++) {
      long first = log.firstOffsetAt(partition, seen.batch() * intervalMs);
      if (first < log.firstOffsetAt(partition, (seen.batch() + 1) * intervalMs)) {
        long arrivalMicros = originMicros + log.logTimeMicros(partition, first);
        worst = Math.max(worst, seen.seenAtMicros() - arrivalMicros);
      }
    }
    return worst;
  }

  boolean isLate(Seen seen) {
    return worstMicros(seen) >= LATE_MICROS;
  }

  /**
   * Counts every record of the batches, in microseconds. A partition's records of one millisecond
   * all count as having arrived with the first of them.
   */
  Histogram latencies(List<Seen> batches) {
    return IntStream.range(0, log.partitions())
        .parallel()
        .collect(
            () -> new Histogram(3),
            (into, partition) -> batches.forEach(seen -> count(seen, partition, into)),
            Histogram::add);
  }

  private void count(Seen seen, int partition, Histogram into) {
    long end = log.firstOffsetAt(partition, (seen.batch() + 1) * intervalMs);
    for (long offset = log.firstOffsetAt(partition, seen.batch() * intervalMs); offset < end; ) {
      long logTimeMicros = log.logTimeMicros(partition, offset);
      long next = log.firstOffsetAt(partition, logTimeMicros / 1000 + 1);
      long latencyMicros = seen.seenAtMicros() - originMicros - logTimeMicros;
      into.recordValueWithCount(Math.max(0, latencyMicros), next - offset);
      offset = next;
    }
  }

  /**
   * When the first batch was seen from which on none is late for 10 s, or up to the last; the start
   * if none was late before. Empty if there is no such batch.
   */
  OptionalLong caughtUpAt(List<Seen> batches, long startMicros) {
    OptionalLong at = OptionalLong.empty();
    boolean anyLate = false;
    long onTimeMicros = 0;
    for (Seen seen : batches) {
      if (seen.records() == 0) {
        continue;
      }
      if (isLate(seen)) {
        if (onTimeMicros >= SETTLED_MICROS) {
          return at;
        }
        onTimeMicros = 0;
        anyLate = true;
        at = OptionalLong.empty();
      } else {
        if (at.isEmpty()) {
          at = OptionalLong.of(anyLate ? seen.seenAtMicros() : startMicros);
        }
        onTimeMicros = seen.seenAtMicros() - at.getAsLong();
      }
    }
    return at;
  }
}
