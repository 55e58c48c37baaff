package takt.engine.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.base.Fence;
import takt.base.StoredFormat;
import takt.engine.job.JobMode;
import takt.store.TrimMarks;

/**
 * The root of a job's commit log. Writing it is the only thing that makes output visible or a
 * checkpoint count.
 *
 * @param committed the last committed batch, or -1
 * @param ended whether that is the job's last
 * @param firstIteration the batch that is an iterative job's iteration 0, or -1 while it loads
 * @param older an earlier checkpoint to fall back on; it and the lineage since are kept too
 * @param pages the sealed batches, oldest first
 * @param tail the first batch of each entry that is still in the metastore
 */
public record Head(
    Fence writtenBy,
    long committed,
    boolean ended,
    long firstIteration,
    Totals totals,
    Checkpoint checkpoint,
    Checkpoint older,
    List<SegmentRef> pages,
    long[] tail) {
  public static final StoredFormat<Head> FORMAT = new StoredFormat<>("log head", 2, Head.class);
  public static final Head EMPTY =
      new Head(
          Fence.NONE,
          -1,
          false,
          -1,
          Totals.ZERO,
          Checkpoint.NONE,
          Checkpoint.NONE,
          List.of(),
          new long[0]);

  /** The oldest batch that retention has left. */
  public long firstKept() {
    if (!pages.isEmpty()) {
      return pages.get(0).firstBatch();
    }
    return tail.length > 0 ? tail[0] : committed + 1;
  }

  /**
   * The log's number of the batch that users see as batch 0. For an iterative job that is its first
   * iteration, or {@link Long#MAX_VALUE} while it loads.
   */
  public long shownZero(JobMode mode) {
    return !mode.iterates() ? 0 : firstIteration < 0 ? Long.MAX_VALUE : firstIteration;
  }

  /** The last committed batch as users count them, or -1. */
  public long shownCommitted(JobMode mode) {
    long zero = shownZero(mode);
    return zero == Long.MAX_VALUE ? -1 : committed - zero;
  }

  /**
   * Whether both heads have the same checkpoints, pages and oldest batch, whatever they have
   * committed.
   */
  public boolean hasUpkeepOf(Head other) {
    return checkpoint.equals(other.checkpoint)
        && older.equals(other.older)
        && pages.equals(other.pages)
        && firstKept() == other.firstKept();
  }

  public TrimMarks trimMarks(long job, List<TrimMarks.Spent> spent) {
    return new TrimMarks(job, firstKept(), older.baseBatch(), firstKept(), spent, false);
  }

  /**
   * The states that a replay can start from, the newest first. A full layer with any number of its
   * deltas is one.
   *
   * @param beganEmpty whether the job had no state before its first batch
   */
  public List<Checkpoint> bases(boolean beganEmpty) {
    NavigableMap<Long, Checkpoint> all = new TreeMap<>();
    for (Checkpoint whole : List.of(older, checkpoint)) {
      for (int count = 1; count <= whole.layers().size(); count++) {
        Checkpoint part = whole.firstLayers(count);
        all.put(part.batch(), part);
      }
    }
    all.headMap(firstKept()).clear();
    if (beganEmpty && firstKept() == 0) {
      all.put(Checkpoint.NONE.batch(), Checkpoint.NONE);
    }
    return List.copyOf(all.descendingMap().values());
  }

  public Head withCheckpoints(Checkpoint next, Checkpoint nextOlder) {
    return new Head(
        writtenBy, committed, ended, firstIteration, totals, next, nextOlder, pages, tail);
  }

  public Head withLog(List<SegmentRef> nextPages, long[] nextTail) {
    return new Head(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        checkpoint,
        older,
        nextPages,
        nextTail);
  }
}
