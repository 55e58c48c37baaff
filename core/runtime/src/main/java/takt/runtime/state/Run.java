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

    /** The tag of an entry that is due then, or -1 if that is not known or has been recalled. */
    int firstDueTag = -1;

    /**
     * How many bundles to recall ahead of their time. It grows, so that a run is read few times.
     */
    int dueAtOnce = 1;

    void noteDue(long timeMs, int tag) {
      if (!hasDue || timeMs < firstDueMs) {
        hasDue = true;
        firstDueMs = timeMs;
        firstDueTag = tag;
      }
    }

    boolean hasWrites(long since, long upTo) {
      return newestBatch > since && oldestBatch <= upTo;
    }

    boolean isEmpty() {
      return newestBatch < 0;
    }
  }

  final int group;

  /** Its name in the index. A later run may get it again. */
  final int number;

  /** Rises from run to run. */
  final long serial;

  /** Goes into its bundles' checksums, so that those of no other run pass for them. */
  final long salt;

  /** Whether it is of a checkpoint's layer, and so may replace entries of earlier runs. */
  final boolean isOfLayer;

  final LaneFiles<Run>.Extent extent;

  /** By the store's number. */
  private final Part[] parts;

  /** Once a checkpoint of this batch counts, half of its bytes are expired or cleared entries. */
  long staleBatch;

  /** How many of its bundles are in the index. */
  int bundles;

  Run(int group, int number, long serial, long salt, LaneFiles<Run>.Extent extent, Part[] parts) {
    this.salt = salt;
    isOfLayer = extent.isBorrowed();
    this.group = group;
    this.number = number;
    this.serial = serial;
    this.extent = extent;
    this.parts = parts;
  }

  int stores() {
    return parts.length;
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

  /** Whether it may have entries that were written after one batch, and up to another. */
  boolean hasWrites(long since, long upTo) {
    return Arrays.stream(parts).anyMatch(part -> part.hasWrites(since, upTo));
  }

  boolean isForgotten() {
    return Arrays.stream(parts).allMatch(Part::isEmpty);
  }
}
