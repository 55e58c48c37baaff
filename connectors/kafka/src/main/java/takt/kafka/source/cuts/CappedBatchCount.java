package takt.kafka.source.cuts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.ReaderPartitions;

/**
 * Looks at the {@link PartitionCount} once a batch that the cap ends is over. Such a batch needs no
 * later record and no partition's end, so nothing else would bring that look about. For one thread.
 */
public final class CappedBatchCount {
  private record Look(long coversMs, long sinceNanos) {}

  private final PartitionCount.Watch count;
  private final ReaderPartitions partitions;
  private final List<Cursor> cursors;
  private @Nullable Look look;

  public CappedBatchCount(
      PartitionCount.Watch count, ReaderPartitions partitions, List<Cursor> cursors) {
    this.count = count;
    this.partitions = partitions;
    this.cursors = cursors;
    partitions.countedUntil(Long.MIN_VALUE);
  }

  /** Returns whether the brokers are to be asked, also those of partitions that have no room. */
  public boolean isWanted(long nowMs) {
    // The grace covers a broker's clock, as it does in a quiet partition.
    long overMs = nowMs - partitions.graceMs();
    if (look == null && overMs >= partitions.uncountedCloseMs()) {
      look = new Look(overMs, System.nanoTime());
      cursors.forEach(cursor -> count.doubt(cursor.partition));
    }
    return look != null;
  }

  /** Call it after each poll. */
  public void handOn() {
    if (look != null && (!count.isNeeded() || count.isWhole(look.sinceNanos()))) {
      partitions.countedUntil(look.coversMs());
      look = null;
    }
  }
}
