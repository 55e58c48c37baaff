package takt.tools.load;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.HdrHistogram.Histogram;
import takt.tools.bench.Report;
import takt.tools.load.LoadReport.Stall;

/** How long answers have taken. For one thread. */
final class Latencies {
  private static final long PROMISE_MS = 400;

  /** Slow answers this close together count as one stall. */
  private static final long STALL_GAP_MS = 1_000;

  /** The form in which latencies go to another process. */
  record Sent(byte[] histogram, List<Stall> stalls) {}

  private final Histogram micros = new Histogram(3);
  private final List<Stall> stalls = new ArrayList<>();

  void record(long latencyMicros) {
    micros.recordValue(Math.max(0, latencyMicros));
  }

  /** Notes the oldest of the answers that came together. */
  void came(long dueMs, long seenMs) {
    if (dueMs < seenMs - PROMISE_MS) {
      note(new Stall(dueMs, seenMs, seenMs - dueMs));
    }
  }

  Sent toSend() {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(bytes);
    return new Sent(Arrays.copyOf(bytes.array(), length), stalls());
  }

  void add(Sent other) {
    micros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(other.histogram()), 0));
    List<Stall> all = new ArrayList<>(stalls);
    all.addAll(other.stalls());
    all.sort(Comparator.comparingLong(Stall::fromMs));
    stalls.clear();
    all.forEach(this::note);
  }

  List<Stall> stalls() {
    return List.copyOf(stalls);
  }

  Report.Latency summary() {
    return new Report.Latency(
        percentileMs(50), percentileMs(99), percentileMs(99.9), percentileMs(100));
  }

  private void note(Stall stall) {
    Stall last = stalls.isEmpty() ? null : stalls.get(stalls.size() - 1);
    if (last != null && stall.fromMs() < last.untilMs() + STALL_GAP_MS) {
      stalls.set(
          stalls.size() - 1,
          new Stall(
              Math.min(last.fromMs(), stall.fromMs()),
              Math.max(last.untilMs(), stall.untilMs()),
              Math.max(last.worstMs(), stall.worstMs())));
    } else {
      stalls.add(stall);
    }
  }

  private double percentileMs(double percentile) {
    return Math.round(micros.getValueAtPercentile(percentile) / 100.0) / 10.0;
  }
}
