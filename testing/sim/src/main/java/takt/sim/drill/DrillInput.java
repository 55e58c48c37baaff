package takt.sim.drill;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import takt.sim.input.Traffic;
import takt.sim.workload.SkewedFraud;

/** A drill's input, whose rate and hot merchant may change as it runs. */
final class DrillInput {
  /** Every partition has the same records in it, but starts at another point between two. */
  private record Phase(
      long firstBatch, double firstOffset, double recordsABatch, double hotShare) {}

  private final int partitions;
  private final double recordsABatchPerRate;
  private final long seed;
  private final List<Phase> phases = new ArrayList<>();

  DrillInput(int partitions, int scale, long intervalMs, long seed) {
    this.partitions = partitions;
    this.seed = seed;
    recordsABatchPerRate = intervalMs / 1000.0 / partitions / scale;
  }

  /**
   * Sets the real records a second from a batch on. Readers have promised the batch after their
   * last, so it must lie beyond that.
   */
  void setFrom(long batch, long rate, double hotShare) {
    double recordsABatch = rate * recordsABatchPerRate;
    if (recordsABatch < 1) {
      throw new IllegalArgumentException(
          "at " + rate + " a second some batches of a partition are empty; give a smaller --scale");
    }
    double offset = 0;
    if (!phases.isEmpty()) {
      Phase last = phases.get(phases.size() - 1);
      offset = last.firstOffset() + (batch - last.firstBatch()) * last.recordsABatch();
    }
    phases.add(new Phase(batch, offset, recordsABatch, hotShare));
  }

  Traffic traffic() {
    return Traffic.endless(partitions, this::batchOf);
  }

  long record(int partition, long offset) {
    long plain = SkewedFraud.record(partition, offset + (seed & 0xFFFF), false);
    double hotShare = phaseAt(point(partition, offset)).hotShare();
    boolean hot = hotShare > 0 && new SplittableRandom(~plain).nextDouble() < hotShare;
    return SkewedFraud.record(partition, offset + (seed & 0xFFFF), hot);
  }

  private long batchOf(int partition, long offset) {
    double point = point(partition, offset);
    Phase phase = phaseAt(point);
    return phase.firstBatch() + (long) ((point - phase.firstOffset()) / phase.recordsABatch());
  }

  private double point(int partition, long offset) {
    return offset + (partition + 0.5) / partitions;
  }

  private Phase phaseAt(double point) {
    int index = phases.size() - 1;
    while (phases.get(index).firstOffset() > point) {
      index--;
    }
    return phases.get(index);
  }
}
