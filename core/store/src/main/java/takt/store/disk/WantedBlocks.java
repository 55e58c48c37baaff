package takt.store.disk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.TrimMarks;
import takt.store.TrimMarks.Spent;

/**
 * Which blocks are still needed, by all the {@link TrimMarks} heard so far. It is not stored: after
 * a restart everything is wanted until the coordinator or a peer tells the trim marks again.
 */
public final class WantedBlocks {
  /**
   * A job's oldest spent attempts are forgotten past this many. Their leftovers are gone by then,
   * and any that an old disk brings back stay until the trim marks pass them.
   */
  private static final int SPENT_KEPT = 64;

  private final Map<Long, Job> jobs = new HashMap<>();

  private static final class Job {
    final NavigableMap<Fence, Spent> spent = new TreeMap<>();
    final Floor checkpoint = new Floor();
    final Floor code = new Floor();
    long output = Long.MIN_VALUE;
    long lineage = Long.MIN_VALUE;
    boolean deleted;
  }

  /** A mark, and the batches that stay though they lie below it. */
  private static final class Floor {
    final NavigableSet<Long> anchors = new TreeSet<>();
    long mark = Long.MIN_VALUE;

    /** An anchor stays unless the old marks or the new ones let it go. */
    void merge(long newMark, List<TrimMarks.Layer> newAnchors) {
      List<Long> named = newAnchors.stream().map(TrimMarks.Layer::batch).toList();
      anchors.removeIf(batch -> batch < newMark && !named.contains(batch));
      named.stream().filter(batch -> batch >= mark).forEach(anchors::add);
      mark = Math.max(mark, newMark);
    }

    List<TrimMarks.Layer> layers() {
      return anchors.stream().map(TrimMarks.Layer::new).toList();
    }
  }

  /** Returns whether that changed anything. */
  boolean merge(TrimMarks trimMarks) {
    TrimMarks before = trimMarks(trimMarks.job());
    Job job = jobs.computeIfAbsent(trimMarks.job(), unused -> new Job());
    job.checkpoint.merge(trimMarks.checkpoint(), trimMarks.anchors());
    job.code.merge(trimMarks.code(), trimMarks.codeKept());
    job.output = Math.max(job.output, trimMarks.output());
    job.lineage = Math.max(job.lineage, trimMarks.lineage());
    job.deleted |= trimMarks.deleted();
    trimMarks
        .spent()
        .forEach(spent -> job.spent.merge(spent.fence(), spent, WantedBlocks::shorter));
    while (job.spent.size() > (job.deleted ? 0 : SPENT_KEPT)) {
      job.spent.pollFirstEntry();
    }
    return !trimMarks(trimMarks.job()).equals(before);
  }

  public TrimMarks trimMarks(long id) {
    Job job = jobs.getOrDefault(id, new Job());
    List<Spent> spent = List.copyOf(job.spent.values());
    return new TrimMarks(
        id,
        job.output,
        job.checkpoint.mark,
        job.lineage,
        spent,
        job.deleted,
        job.checkpoint.layers(),
        job.code.mark,
        job.code.layers());
  }

  public boolean wants(BlockId id) {
    Job job = jobs.get(id.job());
    return job == null
        || (!job.deleted
            && (id.batch() >= first(job, id.kind()) || anchors(job, id.kind()).contains(id.batch()))
            && id.batch() <= last(job, id.kind(), id.fence()));
  }

  /** False only if none of the run's blocks is wanted. */
  boolean wants(IndexRun run) {
    Job job = jobs.get(run.key.job());
    return isCurrent(run)
        || (job != null
            && !job.deleted
            && anchors(job, run.key.kind()).stream().anyMatch(batch -> run.overlaps(batch, batch)));
  }

  /** Whether the run may be wanted for more than an anchor. */
  boolean isCurrent(IndexRun run) {
    Job job = jobs.get(run.key.job());
    return job == null
        || (!job.deleted
            && run.overlaps(
                first(job, run.key.kind()), last(job, run.key.kind(), run.key.fence())));
  }

  private static Set<Long> anchors(Job job, BlockId.Kind kind) {
    return switch (kind) {
      case CHECKPOINT -> job.checkpoint.anchors;
      case CODE -> job.code.anchors;
      case OUTPUT, LINEAGE -> Set.of();
    };
  }

  private static long first(Job job, BlockId.Kind kind) {
    return switch (kind) {
      case OUTPUT -> job.output;
      case CHECKPOINT -> job.checkpoint.mark;
      case LINEAGE -> job.lineage;
      case CODE -> job.code.mark;
    };
  }

  private static long last(Job job, BlockId.Kind kind, Fence fence) {
    Spent spent = job.spent.get(fence);
    if (spent == null) {
      return Long.MAX_VALUE;
    }
    return switch (kind) {
      case OUTPUT -> spent.lastBatch();
      case CHECKPOINT -> spent.lastCheckpoint();
      case LINEAGE, CODE -> Long.MAX_VALUE;
    };
  }

  private static Spent shorter(Spent a, Spent b) {
    return new Spent(
        a.fence(),
        Math.min(a.lastBatch(), b.lastBatch()),
        Math.min(a.lastCheckpoint(), b.lastCheckpoint()));
  }
}
