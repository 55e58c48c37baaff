package takt.runtime.state;

import java.util.Arrays;
import takt.runtime.disk.LaneFiles;

/** Bundles of one key group that went to disk together. Their bytes never change. */
final class Run {
  /** Bounds on what one store has in a run. */
  static final class Part {
    long oldestBatch = Long.MAX_VALUE;
    long newestBatch = -1;
    boolean hasDue;
    long firstDueMs = Long.MAX_VALUE;

    /** How many bundles to recall when one is due. It grows, so that a run is read few times. */
    int dueAtOnce = 1;

    boolean isEmpty() {
      return newestBatch < 0;
    }
  }

  final int group;

  /** Its name in the index. A later run may get it again. */
  final int number;

  /** Rises from run to run. */
  final long serial;

  final LaneFiles<Run>.Extent extent;

  /** By the store's number. */
  private final Part[] parts;

  /** Once a checkpoint of this batch counts, half of its bytes are expired or cleared entries. */
  long staleBatch;

  Run(int group, int number, long serial, LaneFiles<Run>.Extent extent, Part[] parts) {
    this.group = group;
    this.number = number;
    this.serial = serial;
    this.extent = extent;
    this.parts = parts;
  }

  Part partOf(KeyedStore store) {
    return store.number < parts.length ? parts[store.number] : new Part();
  }

  /** Has a store's entries count as gone. */
  void forget(KeyedStore store) {
    if (store.number < parts.length) {
      parts[store.number] = new Part();
    }
  }

  boolean isForgotten() {
    return Arrays.stream(parts).allMatch(Part::isEmpty);
  }
}
