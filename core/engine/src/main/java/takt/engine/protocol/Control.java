package takt.engine.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Parameter;
import takt.runtime.Skip;
import takt.store.TrimMarks;

/**
 * The messages between a coordinator and a worker, beside the {@link Heartbeat}. Any may be lost or
 * repeated. A worker ignores those of an epoch below the highest it has seen.
 */
public final class Control {
  private Control() {}

  /** A packed {@link Roster}, from the coordinator that leads this epoch. */
  @Message(tag = 100)
  public record RosterIs(long epoch, long version, byte[] roster) {}

  /**
   * Get ready to take part in a job.
   *
   * @param warmUp whether the job runs by the clock without this worker, and can wait until its
   *     code is compiled there
   */
  @Message(tag = 101)
  public record Load(long epoch, JobSpec spec, long originMs, boolean warmUp) {}

  /** Tells a spare to leave its machine's cores to the workers that compute a job. */
  @Message(tag = 102)
  public record StandBy(long epoch) {}

  /** Forget a job. */
  @Message(tag = 103)
  public record Unload(long epoch, long job) {}

  /** Trim the blocks of a job that does not run. */
  @Message(tag = 104)
  public record Trim(long epoch, TrimMarks trimMarks) {}

  /**
   * End your attempt, undo what is not committed, and say what you hold.
   *
   * @param committed the log's last batch
   * @param returnTo the batch that the state returns to. It is the same, except from a leader of
   *     0.5.0.
   * @param ranBy an attempt whose batches through that one are the committed ones
   * @param stopping whether the next attempt only takes a checkpoint
   * @param skipsHash see {@link #hashOf}; 0 if it is not known
   * @param basis the head's
   */
  @Message(tag = 105)
  public record Stop(
      long job,
      Fence fence,
      long committed,
      long returnTo,
      Fence ranBy,
      boolean stopping,
      @Added(5) int skipsHash,
      @Added(6) long basis) {
    /** Tells whether the next attempt has other skips than an earlier one. Never 0. */
    public static int hashOf(JobRecord job) {
      return Parameter.valuesAt(job.parameters(), Long.MAX_VALUE).keySet().stream()
                  .filter(Skip::isParameter)
                  .toList()
                  .hashCode()
              << 1
          | 1;
    }
  }

  /**
   * The answer to {@link Stop}.
   *
   * @param layoutOf the attempt whose layout the worker still has
   * @param groups the key groups whose state it holds at the batch that it returned to
   * @param lanes its lane for each of them
   * @param copies those that were copied ahead to it
   * @param hotRecordsPerMs its own, of which a {@link Pairing} takes the median for all
   */
  @Message(tag = 106)
  public record Stopped(
      long job,
      Fence fence,
      int seat,
      long session,
      Fence layoutOf,
      int[] groups,
      int[] lanes,
      List<KeptRun> kept,
      List<CopyAhead.Copy> copies,
      @Nullable Saving saving,
      @Added(6) int hotRecordsPerMs) {}

  /**
   * A worker's part in a checkpoint whose batch is committed.
   *
   * @param groups those whose chunks it has stored, or still can
   */
  public record Saving(CheckpointOrder order, int[] groups) {}

  /**
   * Describes a worker's kept shuffle buffers: all that some key groups shuffled in a range of
   * batches. They can be reused only together, and not for single key groups.
   *
   * @param id unique on its worker
   */
  public record KeptRun(long id, long firstBatch, long lastBatch, int[] groups) {}

  /**
   * The plan for a group of batches. Workers work out each batch's tasks from the attempt's layout
   * and the job's schedule.
   *
   * @param batchGroupEnd the batch after whose commit the coordinator wants to plan again
   * @param throughBatch the last batch that may run, which is usually some groups of batches beyond
   *     that
   * @param tailBytes the job's share of the metastore; commits wait once the log's tail is as large
   */
  @Message(tag = 107)
  public record Plan(
      long epoch, long job, Fence fence, long batchGroupEnd, long throughBatch, long tailBytes) {}

  /** Asks a committer for a checkpoint soon, if its last one is from before a live upgrade. */
  @Message(tag = 540)
  public record CheckpointWanted(long epoch, long job) {}

  /** A worker asks the leader to send {@link CheckpointWanted}. */
  @Message(tag = 541)
  public record CheckpointNeeded(long job) {}

  /**
   * A new leader asks a committer for the layout of its attempt, to lead that without stopping it.
   */
  @Message(tag = 108)
  public record LayoutAsked(long epoch, long job) {}

  /** A packed {@link AttemptLayout}, and if that is paired the members that the worker knows of. */
  @Message(tag = 109)
  public record LayoutIs(
      long job, Fence fence, byte[] layout, @Added(6) @Nullable Members members) {}

  /**
   * A paired attempt's members have changed. A worker that has lost its side leaves it.
   *
   * @param rosterVersion one that has all their addresses
   */
  @Message(tag = 630)
  public record MembersAre(long job, Fence fence, Members members, long rosterVersion) {}

  /** Send a heartbeat now, with this number in it. Numbers rise within an epoch. */
  @Message(tag = 112)
  public record Ping(long epoch, long number) {}

  /** A worker's loop is at work, and too busy to answer. See {@link takt.base.LoopWitness}. */
  @Message(tag = 115)
  public record Busy(String worker, long incarnation) {}

  /**
   * A worker reports a peer.
   *
   * @param silent whether it has not answered on any path; if not, a link to it broke, or its
   *     answer is overdue
   * @param quietMs see {@link takt.base.Messenger#quietMs}
   */
  @Message(tag = 113)
  public record Suspect(
      long job, Fence fence, int reporterSeat, int seat, boolean silent, long quietMs) {}

  /**
   * The longest delays that batches met at a worker within a second.
   *
   * @param workers how many the attempt has
   * @param pausedMs how long the worker stood still
   * @param slowMs how long it delayed a batch by computing, or the time of frames from several
   *     senders
   * @param senderSeat the one sender whose frames came late, or -1
   */
  @Message(tag = 114)
  public record HeldUp(
      long job,
      Fence fence,
      int workers,
      int seat,
      long pausedMs,
      long slowMs,
      int senderSeat,
      long senderMs) {
    /** The delay from which a batch is likely to be late: two intervals, and at least 200 ms. */
    public static long harmfulMs(JobRecord job) {
      return 2L * Math.max(100, job.spec().settings().intervalMs());
    }
  }
}
