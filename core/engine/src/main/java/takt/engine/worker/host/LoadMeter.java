package takt.engine.worker.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Heartbeat;
import takt.runtime.Lane;

/**
 * Measures the lane time that each key group costs, for the coordinator's balancing. At each
 * measurement, rate = (previous rate + new rate) / 2.
 */
final class LoadMeter {
  private final Scope scope;
  private final Lanes lanes;

  /** By lane, and used on that lane's thread alone. */
  private final long[][] nanosByGroup;

  private final Heartbeat.Load[] latest;
  private final double[] scannedPerMs;
  private final long[] measuredAtMs;
  private final boolean[] measuring;
  private long knownSinceMs = Long.MAX_VALUE;

  LoadMeter(Scope scope, Lanes lanes, int keyGroups) {
    this.scope = scope;
    this.lanes = lanes;
    nanosByGroup = new long[lanes.count()][keyGroups];
    latest = new Heartbeat.Load[lanes.count()];
    scannedPerMs = new double[lanes.count()];
    measuredAtMs = new long[lanes.count()];
    measuring = new boolean[lanes.count()];
    Arrays.fill(latest, Heartbeat.Load.NONE);
    Arrays.fill(measuredAtMs, scope.millis());
  }

  void measure(BitSet[] groupsByLane) {
    for (int i = 0; i < latest.length; i++) {
      int index = i;
      if (!measuring[index]) {
        measuring[index] = true;
        int[] groups = groupsByLane[index].stream().toArray();
        lanes.run(
            index,
            scope,
            List.of(),
            lane -> take(lane, nanosByGroup[index], groups),
            taken -> smooth(index, taken),
            taken -> {});
      }
    }
  }

  Heartbeat.Load load(long keptBytes) {
    return new Heartbeat.Load(
        Arrays.stream(latest).flatMapToInt(load -> Arrays.stream(load.groups())).toArray(),
        Arrays.stream(latest)
            .flatMapToLong(load -> Arrays.stream(load.microsPerSecond()))
            .toArray(),
        Arrays.stream(latest).flatMapToLong(load -> Arrays.stream(load.stateBytes())).toArray(),
        keptBytes,
        Arrays.stream(latest).mapToLong(Heartbeat.Load::tableBytes).sum());
  }

  /** See {@link Lane#scannedPerMs}. It is the quickest lane's, or infinite until one knows. */
  double scannedPerMs() {
    double quickest = Arrays.stream(scannedPerMs).max().orElse(0);
    return quickest > 0 ? quickest : Double.POSITIVE_INFINITY;
  }

  /** Whether that has been known for so long that it will do for a whole attempt. */
  boolean isWarm() {
    return knownSinceMs <= scope.millis() - ShuffleTuning.WARM_PACE_MS;
  }

  private record Taken(
      int[] groups, long[] nanos, long[] stateBytes, long tableBytes, double scannedPerMs) {}

  private static Taken take(Lane lane, long[] nanosByGroup, int[] groups) {
    lane.takeLoad(nanosByGroup);
    long[] nanos = Arrays.stream(groups).mapToLong(group -> nanosByGroup[group]).toArray();
    Arrays.fill(nanosByGroup, 0);
    return new Taken(
        groups,
        nanos,
        Arrays.stream(groups).mapToLong(lane::stateBytes).toArray(),
        lane.tableBytes(),
        lane.scannedPerMs());
  }

  private void smooth(int index, Taken taken) {
    long elapsedMs = Math.max(1, scope.millis() - measuredAtMs[index]);
    Heartbeat.Load before = latest[index];
    long[] rates = new long[taken.groups().length];
    for (int i = 0; i < rates.length; i++) {
      long rate = taken.nanos()[i] / elapsedMs;
      int old = Arrays.binarySearch(before.groups(), taken.groups()[i]);
      rates[i] = old < 0 ? rate : (rate + before.microsPerSecond()[old]) / 2;
    }
    latest[index] =
        new Heartbeat.Load(taken.groups(), rates, taken.stateBytes(), 0, taken.tableBytes());
    scannedPerMs[index] = taken.scannedPerMs();
    knownSinceMs = taken.scannedPerMs() > 0 ? Math.min(knownSinceMs, scope.millis()) : knownSinceMs;
    measuredAtMs[index] = scope.millis();
    measuring[index] = false;
  }
}
