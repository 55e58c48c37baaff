package takt.sim.scenario;

import java.util.BitSet;
import java.util.random.RandomGenerator;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Machine;
import takt.runtime.Splitting;

/**
 * A cluster's hardware and settings.
 *
 * @param lanes the most that a worker has; workers take turns to have 1 to this many
 * @param keptBytes the most that a worker keeps of a job's sent shuffle buffers
 * @param wholeFrameBytes a larger frame goes in pieces
 */
public record Shape(
    int workers,
    int workersPerHost,
    int lanes,
    int coordinators,
    int copies,
    long keptBytes,
    Machine machine,
    int hotRecordsPerMs,
    int wholeFrameBytes) {
  private static final long AMPLE_BYTES = 256 << 20;

  private static final Machine TWO_CORES = new Machine(BitSet.valueOf(new long[] {0b11}), 1L << 30);

  public Shape(
      int workers,
      int workersPerHost,
      int lanes,
      int coordinators,
      int copies,
      long keptBytes,
      Machine machine,
      int hotRecordsPerMs) {
    this(
        workers,
        workersPerHost,
        lanes,
        coordinators,
        copies,
        keptBytes,
        machine,
        hotRecordsPerMs,
        ShuffleTuning.WHOLE_FRAME_BYTES);
  }

  /** One-core machines with all defaults. */
  public static Shape of(int workers) {
    return new Shape(
        workers, 1, 1, 2, 3, AMPLE_BYTES, Machine.UNKNOWN, Splitting.USUAL_RECORDS_PER_MS);
  }

  public Shape onHostsOf(int perHost) {
    return new Shape(
        workers,
        perHost,
        lanes,
        coordinators,
        copies,
        keptBytes,
        machine,
        hotRecordsPerMs,
        wholeFrameBytes);
  }

  public Shape on(Machine each) {
    return new Shape(
        workers,
        workersPerHost,
        lanes,
        coordinators,
        copies,
        keptBytes,
        each,
        hotRecordsPerMs,
        wholeFrameBytes);
  }

  /** Simulated jobs have too few records for any key to be hot by the usual measure. */
  public Shape splittingEagerly() {
    return new Shape(
        workers,
        workersPerHost,
        lanes,
        coordinators,
        copies,
        keptBytes,
        machine,
        Splitting.EAGER,
        wholeFrameBytes);
  }

  public Shape cuttingFramesOver(int bytes) {
    return new Shape(
        workers,
        workersPerHost,
        lanes,
        coordinators,
        copies,
        keptBytes,
        machine,
        hotRecordsPerMs,
        bytes);
  }

  static Shape random(RandomGenerator random, int workers) {
    return new Shape(
        workers,
        Pick.of(random, 1, 1, 1, 2, 3, 8),
        Pick.of(random, 1, 1, 2, 3),
        Pick.of(random, 1, 2, 2, 2, 3),
        Pick.of(random, 1, 2, 3, 3, 3),
        Pick.of(random, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, 20_000L, 2_000L),
        Pick.of(random, Machine.UNKNOWN, Machine.UNKNOWN, TWO_CORES),
        Splitting.EAGER);
  }
}
