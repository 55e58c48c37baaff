package takt.kafka.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds a wide gap, such as a lost segment leaves, long before a reading would. It samples ever
 * closer offsets. If one is missing, it finds where that hole begins, and reads across it. It may
 * miss any gap. For one thread.
 */
final class HoleSearch extends GapReading {
  private static final int SAMPLE_BITS = 10;

  /**
   * So many offsets are read on each side of a hole, in case the nearest are another producer's.
   */
  private static final long MARGIN = 100;

  private int samples;

  /** While a hole is looked into: it begins after the first, and at or before the second. */
  private long present;

  private long missing = -1;
  private long afterHole;
  private @Nullable GapReading across;

  /** Each hole is known by the offset after it. */
  private final List<Long> seen = new ArrayList<>();

  private @Nullable Gap found;

  HoleSearch(SinkPartition.Extent extent, List<Author> authors) {
    super(extent, authors, 0);
  }

  /** Whether it has met a hole, and does not know yet whether rows went with it. */
  boolean suspects() {
    return missing >= 0;
  }

  @Override
  boolean isOver() {
    return found != null || end <= extent.start() || (!suspects() && samples == 1 << SAMPLE_BITS);
  }

  @Override
  @Nullable Gap gap() {
    return found;
  }

  @Override
  void fetch(SinkPartition partition) throws InterruptedException, ExecutionException {
    if (!suspects()) {
      sample(partition);
    } else if (missing - present > 1) {
      long middle = present + (missing - present) / 2;
      RecordBatch batch = partition.firstFrom(extent, middle).get().orElse(null);
      if (batch == null || batch.baseOffset() >= missing) {
        missing = middle;
      } else {
        present = batch.lastOffset();
      }
    } else {
      readAcross(partition);
    }
  }

  private void sample(SinkPartition partition) throws InterruptedException, ExecutionException {
    // Reversed bits give the start, the half, the quarters, the eighths, and so on.
    int part = Integer.reverse(samples) >>> (Integer.SIZE - SAMPLE_BITS);
    long offset = extent.start() + (((end - extent.start()) * part) >> SAMPLE_BITS);
    RecordBatch batch = partition.firstFrom(extent, offset).get().orElse(null);
    samples++;
    if (batch != null
        && batch.baseOffset() > offset
        && batch.maxTimestamp() >= authors.get(0).gapsBeforeMs()
        && !seen.contains(batch.baseOffset())) {
      seen.add(batch.baseOffset());
      present = extent.start() - 1;
      missing = offset;
      afterHole = batch.baseOffset();
    }
  }

  private void readAcross(SinkPartition partition) throws InterruptedException, ExecutionException {
    GapReading reading =
        across != null ? across : new GapReading(extent, authors, present - MARGIN);
    across = reading;
    reading.fetch(partition);
    found = reading.gapSoFar();
    if (reading.isOver() || reading.next() > afterHole + MARGIN) {
      across = null;
      missing = -1;
    }
  }
}
