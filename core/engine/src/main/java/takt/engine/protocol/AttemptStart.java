package takt.engine.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.base.PinnedAs;
import takt.engine.job.JobRecord;
import takt.engine.log.Digests;
import takt.engine.log.Head;
import takt.engine.policy.CommitTuning;
import takt.store.BlockRef;
import takt.store.TrimMarks;

/**
 * Tells one worker to start an attempt: the layout, the first plan, and how to get the state that
 * it lacks.
 *
 * @param session as the worker gave it in {@link Control.Stopped}
 * @param layout a packed {@link AttemptLayout}, as its difference from that of {@code relativeTo}
 *     unless that is none
 * @param committed where the attempt goes on from
 * @param inheritedThrough the last batch that was committed before this attempt, as users count
 *     them
 * @param ended whether there is nothing left to run, and only followers still work
 * @param moves those that this worker gives or takes
 * @param checkpoint one that an earlier attempt began, and this one finishes
 * @param suspects records on which workers have ended
 * @param root present for the committer
 * @param waitsForWindow whether all workers run no batch that the committer's news has not allowed.
 *     Only then can it hold them at a committed batch.
 * @param singlyBefore each batch before this one begins only once the last is committed, for lack
 *     of memory or after tries in vain
 * @param members present if the layout is paired
 * @param joins whether this worker lacks its place's state, and gets it from its partner
 * @param byMarks whether frames name ranges of batches. Workers of version 5 vote on each range
 *     instead.
 */
@Message(tag = 121)
public record AttemptStart(
    JobRecord job,
    long session,
    long rosterVersion,
    Fence relativeTo,
    byte[] layout,
    Point committed,
    long inheritedThrough,
    boolean ended,
    Control.Plan plan,
    List<Move> moves,
    @Nullable Rebuild rebuild,
    @Nullable CheckpointOrder checkpoint,
    List<TrimMarks.Spent> spent,
    List<Trail.Place> suspects,
    @Nullable Root root,
    @Added(5) boolean waitsForWindow,
    @Added(6) long singlyBefore,
    @Added(6) @Nullable Members members,
    @Added(6) boolean joins,
    @Added(6) boolean byMarks) {
  /**
   * The lineage after a batch, as far as this worker needs it.
   *
   * @param carry absent before batch 0, and where the worker has no use for it
   * @param cuts of its own partitions; one that is not listed stands at its start
   * @param summedKeys the batch's split keys, if it is {@linkplain takt.engine.log.SplitKeys
   *     replayed by sums}
   */
  public record Point(
      long batch, byte @Nullable [] carry, List<Position> cuts, @Added(6) long[] summedKeys) {
    public Point(long batch, byte @Nullable [] carry, List<Position> cuts) {
      this(batch, carry, cuts, new long[0]);
    }
  }

  /**
   * A key group whose live state goes to another lane.
   *
   * @param sinceBatch how far that lane's {@linkplain CopyAhead copy} has come, or -1 without one
   */
  public record Move(
      int group,
      @PinnedAs("fromSeat") int fromPlace,
      @PinnedAs("toSeat") int toPlace,
      long sinceBatch) {}

  /**
   * What a worker needs to bring the rebuilt key groups from the checkpoint to the committed batch.
   *
   * @param chunks of the groups that this worker rebuilds, oldest first
   * @param encodedBatchRanges its {@link BatchRanges}, which are encoded once for all who get the
   *     same
   * @param keptRuns the ids of the runs that it sends again; it drops its others
   */
  public record Rebuild(
      Point checkpoint, List<BlockRef> chunks, byte[] encodedBatchRanges, long[] keptRuns) {
    /** Decodes them anew. */
    public List<BatchRange> batchRanges() {
      return MessageCodec.decode(BatchRanges.class, encodedBatchRanges).all();
    }
  }

  /** A whole replay, in order. */
  @Message(tag = 128)
  public record BatchRanges(List<BatchRange> all) {}

  /**
   * Batches that are run again together, with one shuffle for each stage.
   *
   * @param batches the lineage after each that is not empty; none for a worker that neither
   *     rebuilds nor commits
   */
  public record BatchRange(long firstBatch, long lastBatch, int stages, List<Point> batches) {}

  /**
   * The state of the commit log, from which the committer goes on.
   *
   * @param recordVersion of the {@link JobRecord}, which each commit checks
   * @param expected the digests of the replayed batches, in their order
   * @param checkpointDamaged whether a part of the head's checkpoint is lost
   * @param savable the replayed batches after which a checkpoint may be taken on the way, rising
   */
  public record Root(
      Head head,
      int headVersion,
      int recordVersion,
      List<Digests> expected,
      boolean checkpointDamaged,
      @Added(6) long[] savable) {}

  /**
   * The start of a worker that joins a running attempt.
   *
   * @param afterBatch any batch that is committed
   */
  public static AttemptStart joining(
      JobRecord job,
      long session,
      long rosterVersion,
      byte[] layout,
      long afterBatch,
      Control.Plan plan,
      List<TrimMarks.Spent> spent,
      long singlyBefore,
      Members members) {
    return new AttemptStart(
        job,
        session,
        rosterVersion,
        Fence.NONE,
        layout,
        new Point(afterBatch, null, List.of()),
        afterBatch,
        false,
        plan,
        List.of(),
        null,
        null,
        spent,
        List.of(),
        null,
        true,
        singlyBefore,
        members,
        true,
        true);
  }

  /** This start for a worker that has joined at a point, and at the root has read the log. */
  public AttemptStart joinedAt(Point point, @Nullable Root log, Members latest) {
    return new AttemptStart(
        job,
        session,
        rosterVersion,
        relativeTo,
        layout,
        point,
        inheritedThrough,
        false,
        plan,
        List.of(),
        null,
        null,
        spent,
        List.of(),
        log,
        true,
        singlyBefore,
        latest,
        true,
        true);
  }

  /** This start under another record of its job. */
  AttemptStart of(JobRecord other) {
    return new AttemptStart(
        other,
        session,
        rosterVersion,
        relativeTo,
        layout,
        committed,
        inheritedThrough,
        ended,
        plan,
        moves,
        rebuild,
        checkpoint,
        spent,
        suspects,
        root,
        waitsForWindow,
        singlyBefore,
        members,
        joins,
        byMarks);
  }

  public Fence fence() {
    return job.fence();
  }

  /**
   * The batch after which this attempt begins to run: the checkpoint's if it replays, and otherwise
   * the committed one.
   */
  public long firstDone() {
    return rebuild == null ? committed.batch() : rebuild.checkpoint().batch();
  }

  /** The last batch that may be run before the committer's first news. */
  public long firstLimit() {
    return committed.batch() + (waitsForWindow ? 0 : CommitTuning.MIN_WINDOW);
  }

  /** Whether the attempt is only to take a checkpoint, because the job stops or pauses. */
  public boolean runsNoBatch() {
    // A shadow's plan can end before its group of batches, and goes on with the live job.
    return Math.max(plan.throughBatch(), plan.batchGroupEnd()) <= committed.batch();
  }
}
