package takt.engine.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.CpuUse;
import takt.base.Fence;
import takt.base.Message;
import takt.base.Roster;
import takt.engine.job.Excerpt;
import takt.engine.meta.LeaseRecord;
import takt.store.BlockId;

/**
 * All that a worker tells the coordinators unasked. It is sent on a timer, and at once after an
 * important change. Each has the worker's whole status, so a lost one costs only time.
 *
 * @param self the worker, as it would stand in the roster; leaving while its process is stopping
 * @param sequence rises within an incarnation
 * @param epoch the highest that the worker has seen
 * @param ping the highest number of that epoch's pings that it has got
 * @param lease how far it has seen the metastore come; see {@link takt.engine.identity.LeaseNote}
 * @param earlierBlocksPlaced whether all holders have confirmed the blocks that it had when it
 *     learned of that roster
 * @param storedJobs the jobs that it holds blocks of; listed only now and then
 * @param missingBlocks blocks that it waits for and no worker in reach has
 * @param reasons what its parts have long been waiting for
 * @param trails what the process before it has left
 * @param outlived the {@linkplain AttemptStart#suspects suspects} that this process has run and
 *     outlived, each with the last attempt in which it did
 * @param protocol its build's version of the protocol, or 0 before version 5
 */
@Message(tag = 120)
public record Heartbeat(
    Roster.Member self,
    Machine machine,
    long sequence,
    long epoch,
    long ping,
    long rosterVersion,
    LeaseRecord.@Nullable Mark lease,
    DiskState disk,
    boolean earlierBlocksPlaced,
    CpuUse cpu,
    List<Job> jobs,
    long[] storedJobs,
    List<BlockId> missingBlocks,
    List<WaitReason> reasons,
    List<Trail> trails,
    List<Trail> outlived,
    @Added(5) int protocol) {
  public Heartbeat {
    jobs = new JobsById(jobs);
  }

  /**
   * The time between a worker's heartbeats: 8 ms for each worker, and at least 500 ms. So a
   * coordinator gets at most 125 a second.
   */
  public static long intervalMs(int workers) {
    return Math.max(500, workers * 8L);
  }

  /**
   * A worker's share of the block store.
   *
   * @param stalledMs the age of its oldest write that is not synced, or of a lane's wait for state
   * @param blocksShort blocks that it has not seen on all their holders
   */
  public record DiskState(
      long storedBytes, long freeBytes, long totalBytes, long stalledMs, int blocksShort) {}

  /**
   * A job on a worker.
   *
   * @param loginHash see {@link takt.engine.job.JobSpec#loginHash}
   * @param session new each time the worker loads the job, and so forgets its state; 0 while it
   *     loads
   * @param warmsUp whether the job is too heavy for cold code, so that loading includes a warm-up
   * @param preloaded the number of a {@link Preload} that it is done with, or 0
   * @param hold one that it keeps
   * @param started the fence of the attempt that it runs
   * @param plannedThrough the last batch that it has a plan for
   * @param committer present on the attempt's committer
   * @param published the {@link SinkMilestone}s of this worker's slowest publisher
   * @param member present in a paired attempt
   * @param hotRecordsPerMs as in {@link Control.Stopped}
   */
  public record Job(
      long id,
      int revision,
      int loginHash,
      long session,
      boolean warmsUp,
      long preloaded,
      @Nullable Hold hold,
      Fence started,
      long plannedThrough,
      @Nullable Commits committer,
      @Nullable Trouble trouble,
      Load load,
      Milestones published,
      @Added(6) @Nullable Member member,
      @Added(6) int hotRecordsPerMs) {
    /** Whether the worker can take part in an attempt at once. */
    public boolean loaded() {
      return session != 0;
    }
  }

  /**
   * A worker's part in a paired attempt.
   *
   * @param epoch of the latest {@link Members} that it has heard of; likewise the version
   * @param slot its index in their seats
   * @param hasState false while it copies its partner's
   * @param inStep whether it could go on without its partner, with no batch late
   * @param latePercent how many of the recent batches it has finished late
   */
  public record Member(
      long epoch, long version, int slot, boolean hasState, boolean inStep, int latePercent) {
    public boolean knows(Members members) {
      return epoch == members.epoch() && version >= members.version();
    }
  }

  /**
   * The committer's view.
   *
   * @param rebuilding whether the attempt still replays
   * @param replayedPermille how much of that replay is done
   * @param checkpointed the batch of the checkpoint that counts
   * @param checkpointLost whether that is known to be damaged, so that only memory has the state
   * @param metastoreStalledMs how long its current write has gone unanswered
   */
  public record Commits(
      long committed,
      boolean rebuilding,
      int replayedPermille,
      boolean ended,
      long checkpointed,
      boolean checkpointLost,
      Timing timing,
      long metastoreStalledMs,
      Milestones milestones) {
    public Commits(
        long committed,
        boolean rebuilding,
        int replayedPermille,
        boolean ended,
        long checkpointed,
        boolean checkpointLost,
        Timing timing,
        long metastoreStalledMs) {
      this(
          committed,
          rebuilding,
          replayedPermille,
          ended,
          checkpointed,
          checkpointLost,
          timing,
          metastoreStalledMs,
          Milestones.NONE);
    }

    public Commits with(Milestones passed) {
      return new Commits(
          committed,
          rebuilding,
          replayedPermille,
          ended,
          checkpointed,
          checkpointLost,
          timing,
          metastoreStalledMs,
          passed);
    }
  }

  /**
   * When the latest batches passed each milestone. Empty for a job without a schedule.
   *
   * @param slowMs the 90th percentiles
   */
  public record Milestones(int[] medianMs, int[] slowMs) {
    public static final Milestones NONE = new Milestones(new int[0], new int[0]);
  }

  /**
   * How punctual an attempt is. A job that has no schedule is never late.
   *
   * @param resumedAtMs when it first committed, by the cluster's clock
   * @param slackMs how much longer its recent batches could have taken without being late
   * @param lagMs 0 if it is on time, and else the time since its oldest uncommitted batch closed,
   *     or that the last one took to its commit if that is more
   */
  public record Timing(long resumedAtMs, long slackMs, long lagMs) {
    public static final long NOT_YET = Long.MAX_VALUE;
  }

  /**
   * Why a job does not go on.
   *
   * @param fence the attempt that met it, or none if it holds for any: a failure to load, or a lack
   *     of memory
   * @param fatal whether the job must stop, rather than try again
   * @param inputLost whether that is only because input is no longer there
   * @param cutLost whether an attempt that has committed batches has lost an early cut, so that
   *     there is nothing to wait for
   * @param held present if the job's own code has thrown, for which no worker is to blame
   * @param lacksMemory whether the worker has given the job up since its heap was full
   */
  public record Trouble(
      Fence fence,
      String message,
      boolean fatal,
      boolean inputLost,
      boolean cutLost,
      @Nullable Held held,
      @Added(6) boolean lacksMemory) {
    public Trouble {
      message = Excerpt.of(message);
    }

    public Trouble(Fence fence, String message, boolean fatal) {
      this(fence, message, fatal, false, false, null, false);
    }
  }

  /** See {@link takt.runtime.BatchHeldException}. */
  public record Held(long batch, String skip) {}

  /**
   * The recent cost of a worker's key groups, in arrays of equal length.
   *
   * @param microsPerSecond a lane's time spent on each
   * @param keptBytes the shuffle buffers kept for a recovery
   * @param tableBytes the lanes' copies of broadcast tables
   */
  public record Load(
      int[] groups, long[] microsPerSecond, long[] stateBytes, long keptBytes, long tableBytes) {
    public static final Load NONE = new Load(new int[0], new long[0], new long[0], 0, 0);
  }

  public boolean isStopping() {
    return self.standing() == Roster.Standing.LEAVING;
  }

  public @Nullable Job job(long id) {
    return ((JobsById) jobs).withId(id);
  }

  /** Of all its jobs. */
  public double busyLanes() {
    return ((JobsById) jobs).microsPerSecond / 1e6;
  }

  public long stateBytes() {
    return ((JobsById) jobs).stateBytes;
  }
}
