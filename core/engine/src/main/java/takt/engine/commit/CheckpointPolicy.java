package takt.engine.commit;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.policy.ParameterTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.ClusterClock;
import takt.store.BlockRef;

/**
 * Decides when to take a checkpoint, and whether it can build on the last.
 *
 * <p>A checkpoint's <em>life</em> is the gap until the next is ordered, plus the time to write that
 * one. A loss at the very end of it replays all batches of that time. So for a paced job, life =
 * interval × (allowed work / work a batch), where work is the time of the busiest lanes.
 */
final class CheckpointPolicy {
  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private final int firstRevision;
  private final LayerPlanner planner;
  private final LineageMeter lineage;
  private final long longestGapMs;
  private final long workMicros;
  private final long lostBaseBatch;
  private final boolean hasMissedOne;

  /** By the loop, since the cluster's clock may be set back. */
  private long lastAtMs;

  private long wantedBatch = -1;
  private long batchMicros;
  private int measured;
  private long ranThrough;
  private long keptAfter = -1;
  private boolean keptHalfFull;
  private boolean lastIsDamaged;
  private boolean hasOrdered;

  /**
   * @param firstRevision the oldest code on whose checkpoints a delta may build
   * @param underWay an earlier attempt's order
   */
  CheckpointPolicy(
      Scope scope,
      ClusterClock clock,
      JobRecord job,
      int firstRevision,
      LayerPlanner planner,
      LineageMeter lineage,
      AttemptStart.Root root,
      @Nullable CheckpointOrder underWay) {
    this.scope = scope;
    this.clock = clock;
    this.job = job;
    this.firstRevision = firstRevision;
    this.planner = planner;
    this.lineage = lineage;
    Checkpoint last = root.head().checkpoint();
    lastIsDamaged = root.checkpointDamaged();
    lostBaseBatch = lastIsDamaged ? last.baseBatch() : Long.MIN_VALUE;
    longestGapMs = longestGapMs(job);
    workMicros =
        job.spec().settings().checkpointMs() == Settings.AUTOMATIC
            ? CheckpointTuning.WORK_MICROS
            : CheckpointTuning.MOST_WORK_MICROS;
    lastAtMs = scope.millis() - ageMs(underWay != null ? underWay.atMs() : orderedAtMs(last));
    hasMissedOne = ageMs(orderedAtMs(last)) > 2 * longestGapMs;
  }

  private static long longestGapMs(JobRecord job) {
    long fixedMs = job.spec().settings().checkpointMs();
    return fixedMs == Settings.AUTOMATIC ? ModeTuning.of(job.mode()).checkpointGapMs() : fixedMs;
  }

  /** How long an order may wait for its batch. The rest of the gap is for writing. */
  static long leadMs(JobRecord job) {
    return Math.min(longestGapMs(job), CheckpointTuning.LONGEST_PLANNED_MS)
        / CheckpointTuning.LEADS_A_GAP;
  }

  /** Says that a partner, which may be gone now, may have taken the last checkpoint. */
  void follow(Checkpoint last) {
    long nowMs = scope.millis();
    if (last.batch() >= 0) {
      lastAtMs = Math.max(lastAtMs, nowMs - ageMs(last.startedAtMs()));
    }
  }

  /** Says that somebody waits for a checkpoint that covers this batch. */
  void want(long batch) {
    wantedBatch = batch;
  }

  void ran(RangeReceipt batchRange, long itsKeptAfter) {
    keptAfter = itsKeptAfter == Long.MAX_VALUE ? -1 : itsKeptAfter;
    for (Receipt receipt : batchRange.batches()) {
      measured = Math.min(measured + 1, CheckpointTuning.SMOOTHED_BATCHES);
      batchMicros += (receipt.busyMicros() - batchMicros) / measured;
    }
    ranThrough = batchRange.progress().through();
    keptHalfFull = batchRange.progress().keptHalfFull();
  }

  /**
   * Whether a checkpoint cannot wait for the next commit, since the last would then be too old, or
   * the lineage too long.
   */
  boolean cannotWait(Head head) {
    long untilNextMs = untilNextCloseMs(head);
    // After a backlog a young checkpoint needs old input, which the source may be about to drop.
    long inputAgeMs =
        untilNextMs > 0 ? clock.millis() - job.closesAtMs(head.checkpoint().batch()) : 0;
    return Math.max(scope.millis() - lastAtMs, inputAgeMs) + untilNextMs > longestGapMs
        || lineage.needsCheckpoint();
  }

  /** Whether the checkpoint was twice as old as it should get when this attempt began. */
  boolean hasMissedOne() {
    return hasMissedOne;
  }

  /** Replaced values leave the job's record only once a checkpoint has passed them. */
  boolean makesRoomForValues(Head head) {
    return EarlierValues.leavingChars(job, head.committed() - 1)
            - EarlierValues.leavingChars(job, head.checkpoint().batch() - 1)
        >= ParameterTuning.HASTENING_CHARS;
  }

  /** How long the log's next batch still waits for the clock. */
  long untilNextCloseMs(Head head) {
    return CommitWindow.waitsForClock(job, head)
        ? Math.max(0, job.closesAtMs(head.committed() + 1) - clock.millis())
        : 0;
  }

  /** Whether to order a checkpoint, now that this batch is committed. */
  boolean isDue(long committed, Head head, PossibleLoss doubt) {
    long nowMs = scope.millis();
    Checkpoint last = head.checkpoint();
    // During a backlog an early checkpoint is put off: catching up needs the cores, and makes
    // batches seem costlier than they are.
    boolean mayHurry =
        keptHalfFull || !job.isBehind(committed, clock.millis() - CheckpointTuning.BACKLOG_MS);
    long gapMs = nowMs - lastAtMs;
    boolean isOld =
        cannotWait(head)
            || gapMs - (mayHurry ? 0 : CheckpointTuning.POSTPONED_MS)
                >= lifeMs(last) - writingMs(last, plan(head, doubt));
    boolean replacesDoubted =
        (doubt.concerns(last) || lacksFallback(head, doubt))
            && (mayHurry || nowMs - doubt.atMs() >= CheckpointTuning.POSTPONED_MS);
    boolean isWanted = last.batch() < wantedBatch && committed >= wantedBatch;
    return lastIsDamaged || isWanted || replacesDoubted || isOld;
  }

  /** Whether a rebuild has found that one of a checkpoint's blocks has no copy. */
  boolean isLost(Checkpoint checkpoint) {
    return checkpoint.baseBatch() == lostBaseBatch;
  }

  /**
   * Orders a checkpoint after a batch. One that the job waits for, that replaces a lost one, or
   * that {@linkplain #isUrgent is urgent} is written flat out. So are those of iterations, which no
   * clock waits for, and whose every loss would abandon one that is under way.
   */
  CheckpointOrder order(
      long batch, Head head, PossibleLoss doubt, long rosterVersion, boolean awaited) {
    Checkpoint last = head.checkpoint();
    lastIsDamaged |= doubt.concerns(last);
    LayerPlanner.Plan plan = plan(head, doubt);
    long spreadMs =
        awaited
                || head.firstIteration() >= 0
                || isLost(last)
                || isUrgent(head)
                || makesRoomForValues(head)
            ? 0
            : Math.min(writingMs(last, plan), (CheckpointTuning.LEADS_A_GAP - 1) * leadMs(job));
    if (lineage.needsCheckpoint()) {
      // The other half of the room for lineage lasts as long as the first did.
      spreadMs = Math.min(spreadMs, (scope.millis() - lastAtMs) / 2);
    }
    lastAtMs = scope.millis();
    hasOrdered = true;
    // A new base goes to the other side than the checkpoint that will be its fallback, so
    // that one loss seldom takes both.
    // A state that the job was given is its fallback too, so then no side has a sound one.
    boolean hasFallback = head.older().side() != last.side();
    int side = lastIsDamaged && hasFallback ? last.side() : 1 - last.side();
    return new CheckpointOrder(
        batch, plan.sinceBatch(), plan.rewritten(), clock.millis(), rosterVersion, spreadMs, side);
  }

  /**
   * Whether lineage piles up faster than by the clock, or a whole checkpoint has been missed. An
   * attempt that ends can take its checkpoint with it, and might do so with each paced one. An
   * attempt that has ordered one and is still behind has only been slow.
   */
  private boolean isUrgent(Head head) {
    Checkpoint last = head.checkpoint();
    double missedMs = 2.0 * longestGapMs + CheckpointTuning.GRACE_MS;
    double unsavedMs =
        (double) (head.committed() - last.batch() - 1) * job.spec().settings().intervalMs();
    boolean isOnTime =
        job.mode().onSchedule()
            && !job.isBehind(head.committed(), clock.millis() - CheckpointTuning.BACKLOG_MS);
    boolean wasMissed = Math.min(unsavedMs, (double) ageMs(orderedAtMs(last))) > missedMs;
    return isOnTime ? wasMissed : lineage.needsCheckpoint() || (wasMissed && !hasOrdered);
  }

  /** The checkpoint that an order has made. */
  Checkpoint made(
      Head head, CheckpointOrder order, int revision, BlockRef index, IndexParts chunks) {
    LayerPlanner.Plan plan = new LayerPlanner.Plan(order.sinceBatch(), order.rewritten());
    List<Checkpoint.Layer> layers = planner.written(head.checkpoint(), plan, index, chunks);
    return new Checkpoint(order.batch(), revision, order.atMs(), layers, order.rosterVersion());
  }

  /**
   * Gives the change of the head that makes a checkpoint count. An older checkpoint that it
   * replaces is {@linkplain Head#held held}, with the input since, in two cases:
   *
   * <ul>
   *   <li>A sink lacks batches from before the new older one, for up to {@link
   *       CheckpointTuning#OLDER_KEPT_MS}.
   *   <li>The later ones, and the output since, may be on one host alone. That lasts until both
   *       sides have been written again, {@link CheckpointTuning#REGAINED_HOST_MS} have passed, and
   *       the output has {@linkplain OutageCopies all its copies}.
   * </ul>
   *
   * @param onOneHost whether only one host has workers up, or output of such a time may lack copies
   */
  UnaryOperator<Head> count(
      Checkpoint next, long published, boolean onOneHost, PossibleLoss doubt) {
    lastIsDamaged &= next.layers().size() > 1;
    long nowMs = clock.millis();
    long doubtedForMs = scope.millis() - doubt.atMs();
    return head -> {
      Checkpoint released = head.released();
      Checkpoint older = head.counting(next, null, false).older();
      boolean forSink =
          published < older.batch()
              && nowMs - released.startedAtMs() < CheckpointTuning.OLDER_KEPT_MS;
      boolean mayLackCopies =
          doubt.concerns(older) || doubtedForMs < CheckpointTuning.REGAINED_HOST_MS;
      boolean forHost = onOneHost || (head.held() != null && mayLackCopies);
      Head counted =
          head.counting(
              next,
              released.batch() < older.batch() && (forSink || forHost) ? released : null,
              onOneHost);
      return followsAcceptedReplay(head, next) ? counted.anchored() : counted;
    };
  }

  /**
   * No earlier state leads to the batches after a replay that was not checked. So the checkpoint
   * that ends it is kept, and so is the new revision's first, which lies on the other side.
   */
  private boolean followsAcceptedReplay(Head head, Checkpoint next) {
    Checkpoint last = head.checkpoint();
    return job.acceptsReplay()
        ? next.batch() == head.committed()
        : head.anchors().contains(last) && last.revision() < next.revision();
  }

  private long lifeMs(Checkpoint last) {
    if (!job.mode().paced()) {
      return Long.MAX_VALUE;
    }
    long intervalMs = job.spec().settings().intervalMs();
    long byWorkMs =
        Math.max(CheckpointTuning.MIN_LIFE_MS, workMicros / Math.max(1, batchMicros) * intervalMs);
    // The other half of the room for shuffle buffers lasts as long as the first did. Once it is
    // full, any loss rebuilds all state, and only the batches that it holds tell how long it lasts.
    long byRoomMs =
        Math.max(
            CheckpointTuning.MIN_LIFE_WITHOUT_ROOM_MS,
            (ranThrough - Math.max(last.batch(), keptAfter)) * intervalMs);
    return keptHalfFull ? Math.min(byWorkMs, byRoomMs) : byWorkMs;
  }

  /**
   * The time to spend writing the next checkpoint: 3/7 of the life for a delta or a job's first,
   * and 5/7 for a later one that rewrites, which is larger.
   */
  private long writingMs(Checkpoint last, LayerPlanner.Plan plan) {
    return lifeMs(last) / 7 * (last.layers().isEmpty() || plan.rewritten().isEmpty() ? 3 : 5);
  }

  /**
   * The first gap counts from the job's start and not the attempt's, or many short attempts would
   * put the first checkpoint off.
   */
  private long orderedAtMs(Checkpoint last) {
    return last.batch() >= 0
        ? last.startedAtMs()
        : Math.min(clock.millis(), Math.max(job.traits().submittedAtMs(), job.originMs()));
  }

  /**
   * A stamp that lies ahead has no known age. It counts as old, unless it is so near that the
   * workers' clocks may just differ.
   */
  private long ageMs(long stampMs) {
    return Math.abs(clock.millis() - stampMs);
  }

  /**
   * Whether the other side may have no whole checkpoint. A job from an export or of an earlier
   * release may have both on one side.
   */
  private static boolean lacksFallback(Head head, PossibleLoss doubt) {
    Checkpoint older = head.older();
    return doubt.concerns(older)
        || (older.batch() >= 0 && older.side() == head.checkpoint().side());
  }

  /** One that will be an anchor is full. Only a new base can replace the older checkpoint. */
  private LayerPlanner.Plan plan(Head head, PossibleLoss doubt) {
    Checkpoint last = head.checkpoint();
    boolean canBuildOn =
        !lastIsDamaged && !last.layers().isEmpty() && last.revision() >= firstRevision;
    return canBuildOn && !job.acceptsReplay()
        ? planner.next(last, ageMs(head.older().startedAtMs()), lacksFallback(head, doubt))
        : LayerPlanner.Plan.FULL;
  }
}
