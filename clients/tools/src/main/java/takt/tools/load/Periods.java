package takt.tools.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import takt.tools.load.LoadReport.Period;

/** The {@link Latencies} of each period of a load. For one thread. */
final class Periods {
  private final long[] startsMs;
  private final List<Latencies> latencies;

  Periods(Timing timing) {
    startsMs =
        LongStream.concat(
                LongStream.of(timing.warmUpMs()),
                timing.splitsMs().stream().mapToLong(Long::longValue))
            .toArray();
    latencies = Stream.generate(Latencies::new).limit(startsMs.length).toList();
  }

  /** Returns whether a record that was due then is timed. */
  boolean record(long dueMicros, long latencyMicros) {
    for (int period = startsMs.length - 1; period >= 0; period--) {
      if (dueMicros >= startsMs[period] * 1000) {
        latencies.get(period).record(latencyMicros);
        return true;
      }
    }
    return false;
  }

  /** Notes the oldest of the answers that came together. A stall may span periods. */
  void came(long dueMs, long seenMs) {
    latencies.get(0).came(dueMs, seenMs);
  }

  List<Latencies.Sent> toSend() {
    return latencies.stream().map(Latencies::toSend).toList();
  }

  void add(List<Latencies.Sent> other) {
    if (other.size() != latencies.size()) {
      throw new IllegalArgumentException("the parts differ in their --split-at");
    }
    for (int period = 0; period < other.size(); period++) {
      latencies.get(period).add(other.get(period));
    }
  }

  Latencies whole() {
    Latencies whole = new Latencies();
    toSend().forEach(whole::add);
    return whole;
  }

  /** Empty if the load is not split. */
  List<Period> summaries() {
    List<Period> periods = new ArrayList<>();
    Latencies soFar = new Latencies();
    for (int period = 0; startsMs.length > 1 && period < startsMs.length; period++) {
      soFar.add(latencies.get(period).toSend());
      periods.add(new Period(startsMs[period], latencies.get(period).summary(), soFar.summary()));
    }
    return periods;
  }
}
