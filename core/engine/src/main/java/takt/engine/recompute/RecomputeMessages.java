package takt.engine.recompute;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.engine.commit.IndexParts;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.engine.protocol.AttemptStart;
import takt.store.BlockRef;

/**
 * What the leader of a recomputation and its workers say to each other. Any may be lost or
 * repeated.
 */
public final class RecomputeMessages {
  private RecomputeMessages() {}

  /**
   * Has a worker take part. Loading its state is round 0.
   *
   * @param job with the recomputation's own fence, which no attempt has
   * @param layout a packed {@link takt.engine.protocol.AttemptLayout} in which each key group has
   *     its own lane
   * @param revision of the code that runs first
   * @param base the batch that the state follows
   * @param chunks of this worker's key groups, oldest first
   * @param owners packed {@link takt.engine.log.Owners} of a batch soon after the base, or empty
   * @param invitee its seat plus one, or 0 before version 5
   */
  @Message(tag = 50)
  public record Invite(
      JobRecord job,
      long rosterVersion,
      byte[] layout,
      int revision,
      AttemptStart.Point base,
      List<BlockRef> chunks,
      byte[] owners,
      @Added(5) int invitee) {}

  /**
   * A worker takes part, or has had to give up.
   *
   * @param roomBytes what its live jobs leave for the state of recomputations
   */
  @Message(tag = 51)
  public record Answer(Fence fence, int seat, long roomBytes, @Nullable Trouble trouble) {}

  /** The recomputation is over. */
  @Message(tag = 52)
  public record Dismiss(Fence fence) {}

  /**
   * Why a recomputation cannot go on as it is.
   *
   * @param why a clause for users
   * @param subject the batch of a lost checkpoint layer, or the seat of the worker to do without
   * @param isOfVariant whether the code or the values of a trial are to blame
   */
  public record Trouble(Kind kind, String why, long subject, @Added(6) boolean isOfVariant) {
    public Trouble(Kind kind, String why, long subject) {
      this(kind, why, subject, false);
    }

    /** What would help. */
    public enum Kind {
      EARLIER_STATE,
      OTHER_WORKERS,
      INPUT,
      MEMORY,
      DISKS
    }
  }

  /**
   * The next piece of work, which goes down the tree.
   *
   * @param confirmedThrough the last round's rows up to this batch are right, and are to be stored
   * @param batches of one revision, and none of them a run of empty ones
   * @param saveAfter the batch that the state stands at, if it is to be stored as a checkpoint
   */
  @Message(tag = 53)
  public record Round(
      long confirmedThrough,
      List<Manifest> batches,
      boolean keepsRows,
      @Nullable Save saveAfter,
      @Added(6) TrialMessages.@Nullable Pass pass) {}

  /** A full checkpoint to be taken. */
  public record Save(long batch, int side) {}

  /** What some workers made of a round. The rows of the round before are then stored. */
  @Message(tag = 54)
  public record Outcome(
      List<Sum> batches, IndexParts chunks, @Added(6) TrialMessages.@Nullable Counts counts) {
    static final IndexParts NO_CHUNKS = IndexParts.NONE;

    static Outcome merge(List<Outcome> all) {
      return new Outcome(
          IntStream.range(0, all.get(0).batches.size())
              .mapToObj(i -> all.stream().map(o -> o.batches.get(i)).reduce(Sum.ZERO, Sum::plus))
              .toList(),
          IndexParts.merge(all.stream().map(Outcome::chunks).toList()),
          all.stream()
              .flatMap(one -> Stream.ofNullable(one.counts))
              .reduce(TrialMessages.Counts::plus)
              .orElse(null));
    }
  }

  /**
   * A share of one batch's digests.
   *
   * @param fitsBlocks whether rows came for just those workers that had a block; without owners,
   *     whether the {@linkplain takt.engine.migrations.LoneLosses lost ones could be told}
   */
  public record Sum(Digests replay, long output, boolean fitsBlocks) {
    static final Sum ZERO = new Sum(Digests.NONE, 0, true);

    public Sum plus(Sum other) {
      return new Sum(
          replay.plus(other.replay), output + other.output, fitsBlocks && other.fitsBlocks);
    }
  }

  /** The coordinator cannot rebuild a job's checkpoint, and asks for it until it has it. */
  @Message(tag = 55)
  public record StateAsked(long job, long batch) {}

  /**
   * Answers a {@link StateAsked}.
   *
   * @param made a checkpoint after the same batch, once it has all its copies
   * @param refusal why there will be none, as a clause; or empty
   */
  @Message(tag = 56)
  public record StateIs(long job, long batch, @Nullable Checkpoint made, String refusal) {}
}
