package takt.engine.log;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Since;
import takt.base.StoredFormat;
import takt.engine.job.JobMode;
import takt.runtime.Counts;
import takt.store.TrimMarks;

/**
 * The root of a job's commit log. Writing it is the only thing that makes output visible or a
 * checkpoint count.
 *
 * @param committed the last committed batch, or -1
 * @param ended whether that is the job's last
 * @param firstIteration the batch that is an iterative job's iteration 0, or -1 while it loads
 * @param older the last checkpoint on the other side, to fall back on
 * @param pages the sealed batches, oldest first
 * @param tail the first batch of each entry that is still in the metastore
 * @param tailBytes at least the size of the entries that this version has added to the tail
 * @param firstOutput the output of earlier batches is removed, though their lineage may be kept
 * @param anchors earlier bases, from which the output that is kept can be {@linkplain Anchors made
 *     again}; oldest first
 * @param held a former older checkpoint, which stays with the input since, because later output or
 *     state may have to be made again from it
 * @param budgets after the last committed batch; null if an earlier release committed that
 * @param heldForHost whether output since the {@linkplain #released released} checkpoint may be on
 *     one host alone
 * @param counts the job's own counters after the last committed batch
 * @param basis sums up what a paired attempt has made its batches from, through the last committed
 *     one; 0 after a commit without pairs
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
    long[] tail,
    @Since(3) long tailBytes,
    @Since(3) long firstOutput,
    @Since(3) List<Checkpoint> anchors,
    @Since(3) @Nullable Checkpoint held,
    @Since(3) @Nullable Budgets budgets,
    @Since(3) boolean heldForHost,
    @Since(4) Counts counts,
    @Since(5) @Added(6) long basis) {
  public static final StoredFormat<Head> FORMAT = new StoredFormat<>("log head", 4, 5, Head.class);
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

  /** A head that keeps nothing from before its older checkpoint and its output. */
  public Head(
      Fence writtenBy,
      long committed,
      boolean ended,
      long firstIteration,
      Totals totals,
      Checkpoint checkpoint,
      Checkpoint older,
      List<SegmentRef> pages,
      long[] tail) {
    this(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        checkpoint,
        older,
        pages,
        tail,
        0,
        0,
        List.of(),
        null,
        null,
        false,
        Counts.NONE,
        0);
  }

  /** The oldest batch whose output retention has left. */
  public long firstKept() {
    return Math.max(firstOutput, firstLineage());
  }

  /** The oldest batch whose manifest is kept. A replay may need its code and its parameters. */
  public long firstLineage() {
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

  /** Whether the job iterates, and has not committed the iteration that ends its batch 0. */
  public boolean isLoading(JobMode mode) {
    return shownZero(mode) == Long.MAX_VALUE;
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
        && anchors.equals(other.anchors)
        && pages.equals(other.pages)
        && firstKept() == other.firstKept()
        && firstLineage() == other.firstLineage();
  }

  /** Whether this is that head, but for batches that were committed since. */
  public boolean continues(Head earlier) {
    int entries = earlier.tail.length;
    return hasUpkeepOf(earlier)
        && released().equals(earlier.released())
        && tail.length >= entries
        && Arrays.equals(tail, 0, entries, earlier.tail, 0, entries);
  }

  /** The checkpoint up to which the source may delete its input. */
  public Checkpoint released() {
    return held != null ? held : older;
  }

  /**
   * Before the last checkpoint's base, only layers that this head names stay. The older checkpoint
   * is no floor, since any number can take each other's place on the other side while it stays.
   */
  public TrimMarks trimMarks(long job, List<TrimMarks.Spent> spent) {
    return new TrimMarks(
        job,
        firstKept(),
        checkpoint.baseBatch(),
        firstLineage(),
        spent,
        false,
        earlierLayers().mapToObj(TrimMarks.Layer::new).toList());
  }

  /** Whether the blocks of the checkpoint layer after this batch are kept. */
  public boolean keepsLayer(long batch) {
    return batch >= checkpoint.baseBatch() || earlierLayers().anyMatch(kept -> kept == batch);
  }

  private LongStream earlierLayers() {
    return Stream.concat(anchors.stream(), Stream.of(released(), older))
        .flatMap(kept -> kept.layers().stream())
        .mapToLong(Checkpoint.Layer::batch)
        .distinct();
  }

  /**
   * The states that a replay can start from, the newest first. A checkpoint's base with any number
   * of its later layers is one.
   *
   * @param beganEmpty whether the job had no state before its first batch
   */
  public List<Checkpoint> bases(boolean beganEmpty) {
    NavigableMap<Long, Checkpoint> all = new TreeMap<>();
    anchors.forEach(anchor -> all.put(anchor.batch(), anchor));
    for (Checkpoint whole : List.of(released(), older, checkpoint)) {
      for (int count = Math.max(1, whole.baseLayers()); count <= whole.layers().size(); count++) {
        Checkpoint part = whole.firstLayers(count);
        all.put(part.batch(), part);
      }
    }
    all.headMap(firstLineage()).clear();
    if (beganEmpty && firstLineage() == 0) {
      all.put(Checkpoint.NONE.batch(), Checkpoint.NONE);
    }
    return List.copyOf(all.descendingMap().values());
  }

  /** Whether all states that a replay can start from lie on one side. */
  public boolean isOnOneSide() {
    boolean isImported = checkpoint.revision() == Checkpoint.IMPORTED;
    return (firstLineage() > 0 || isImported)
        && bases(false).stream().map(Checkpoint::side).distinct().count() == 1;
  }

  /**
   * The head in which a new checkpoint counts. That takes the place of the last one on its own side
   * and of no other, so each side always has one.
   *
   * @param nextHeld see {@link #held}
   * @param forHost see {@link #heldForHost}
   */
  public Head counting(Checkpoint next, @Nullable Checkpoint nextHeld, boolean forHost) {
    boolean changesSide = next.side() != checkpoint.side();
    Checkpoint nextOlder = changesSide ? checkpoint.onOwnSide() : older;
    Checkpoint replaced = changesSide ? older : checkpoint;
    boolean goesOn =
        replaced.layers().isEmpty()
            || replaced.baseBatch() == next.baseBatch()
            || replaced.baseBatch() == nextOlder.baseBatch();
    List<Checkpoint> nextAnchors = goesOn ? anchors : Anchors.offered(this, replaced.base());
    return new Head(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        next,
        nextOlder,
        pages,
        tail,
        tailBytes,
        firstOutput,
        nextAnchors,
        nextHeld,
        budgets,
        forHost,
        counts,
        basis);
  }

  /** The head in which the last checkpoint stays as an anchor, whatever anchors it has. */
  public Head anchored() {
    return withPast(firstOutput, Stream.concat(anchors.stream(), Stream.of(checkpoint)).toList());
  }

  /**
   * The head in which the state after the last batch is a shadow's. No earlier state leads to that,
   * so it is an anchor. The job's own checkpoints stay as anchors too, for the output before it.
   */
  public Head promoting(Checkpoint shadows) {
    List<Checkpoint> nextAnchors =
        Stream.of(
                anchors.stream(),
                Stream.of(older, checkpoint)
                    .filter(own -> !own.layers().isEmpty())
                    .map(Checkpoint::base))
            .flatMap(some -> some)
            .filter(own -> own.batch() < committed)
            .distinct()
            .sorted(Comparator.comparingLong(Checkpoint::batch))
            .toList();
    return new Head(
            writtenBy,
            committed,
            ended,
            firstIteration,
            totals,
            shadows,
            shadows,
            pages,
            tail,
            tailBytes,
            firstOutput,
            nextAnchors,
            released().batch() < committed ? released() : null,
            budgets,
            heldForHost,
            counts,
            basis)
        .anchored();
  }

  public Head withLog(List<SegmentRef> nextPages, long[] nextTail, long nextTailBytes) {
    return new Head(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        checkpoint,
        older,
        nextPages,
        nextTail,
        nextTailBytes,
        firstOutput,
        anchors,
        held,
        budgets,
        heldForHost,
        counts,
        basis);
  }

  public Head withCounts(Counts next) {
    return new Head(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        checkpoint,
        older,
        pages,
        tail,
        tailBytes,
        firstOutput,
        anchors,
        held,
        budgets,
        heldForHost,
        next,
        basis);
  }

  Head withPast(long nextFirstOutput, List<Checkpoint> nextAnchors) {
    return new Head(
        writtenBy,
        committed,
        ended,
        firstIteration,
        totals,
        checkpoint,
        older,
        pages,
        tail,
        tailBytes,
        nextFirstOutput,
        nextAnchors,
        held,
        budgets,
        heldForHost,
        counts,
        basis);
  }
}
