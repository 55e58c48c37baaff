package takt.server.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** How one gateway has answered its calls, as Prometheus's metrics. Thread-safe. */
final class CallCounts {
  private static final long[] BUCKETS_MS = {25, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 10_000};

  private final Map<Integer, LongAdder> byStatus = new ConcurrentSkipListMap<>();

  /** The decisions that took longer than the bucket before. The last has no upper bound. */
  private final AtomicLongArray buckets = new AtomicLongArray(BUCKETS_MS.length + 1);

  private final LongAdder sumNanos = new LongAdder();

  void add(int status, long tookNanos) {
    byStatus.computeIfAbsent(status, first -> new LongAdder()).increment();
    if (status == 200) {
      int bucket = 0;
      while (bucket < BUCKETS_MS.length && tookNanos > BUCKETS_MS[bucket] * 1_000_000) {
        bucket++;
      }
      buckets.incrementAndGet(bucket);
      sumNanos.add(tookNanos);
    }
  }

  /** Empty before the first call. */
  String text() {
    if (byStatus.isEmpty()) {
      return "";
    }
    StringBuilder text = new StringBuilder();
    text.append("# HELP takt_gateway_calls_total Calls for decisions, by their answer.\n");
    text.append("# TYPE takt_gateway_calls_total counter\n");
    byStatus.forEach(
        (status, count) ->
            text.append("takt_gateway_calls_total{status=\"" + status + "\"} " + count + "\n"));
    String name = "takt_gateway_decision_seconds";
    text.append("# HELP " + name + " From a call's arrival to its decision.\n");
    text.append("# TYPE " + name + " histogram\n");
    long count = 0;
    for (int bucket = 0; bucket < buckets.length(); bucket++) {
      count += buckets.get(bucket);
      String bound = bucket < BUCKETS_MS.length ? String.valueOf(BUCKETS_MS[bucket] / 1e3) : "+Inf";
      text.append(name + "_bucket{le=\"" + bound + "\"} " + count + "\n");
    }
    text.append(name + "_sum " + sumNanos.sum() / 1e9 + "\n");
    return text.append(name + "_count " + count + "\n").toString();
  }
}
