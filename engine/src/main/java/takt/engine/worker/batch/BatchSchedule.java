package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.CommitNews;
import takt.engine.commit.Committer;
import takt.engine.commit.Receipt;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.Intervals;

/**
 * Starts each planned batch on this worker once it has closed and there is room, and passes the
 * stages of the batches under way to the lanes in order. Batches get no other scheduling.
 */
final class BatchSchedule implements BatchRun.Listener {
  private final AttemptContext context;
  private final @Nullable Committer committer;
  private final CarryExchange carryExchange;
  private final NavigableMap<Long, BatchRun> uncommitted = new TreeMap<>();
  private final List<BatchRun> computing = new ArrayList<>();
  private @Nullable LiveBatches liveBatches;
  private long next;
  private byte @Nullable [] carry;
  private long limit;
  private long window;
  private long plannedThrough;
  private long heldAfter = Long.MAX_VALUE;
  private boolean ended;
  private long timerFor = -1;

  /** The input of a lane that did not have the next batch ready when that was last due to start. */
  private @Nullable LaneInput unready;

  /**
   * The size of the parcels and rows of the last batch that the lanes finished, or -1 before the
   * first.
   */
  private long lastSizeBytes = -1;

  private boolean proceeding;
  private boolean again;

  BatchSchedule(AttemptContext context, @Nullable Committer committer) {
    this.context = context;
    this.committer = committer;
    carryExchange = new CarryExchange(context, committer);
    if (context.start.rebuild() != null && context.start.committed().batch() >= 0) {
      context.delays.rebuildBegins();
    }
    next = context.start.committed().batch() + 1;
    limit = context.start.committed().batch() + CommitTuning.MIN_WINDOW;
    plannedThrough = context.start.plan().throughBatch();
  }

  /** Starts the first batch, now that the lanes have their state. */
  void begin() {
    context.delays.rebuildEnds();
    liveBatches = LiveBatches.live(context);
    carry = context.carryAfter(context.start.committed());
    advanced();
  }

  long plannedThrough() {
    return plannedThrough;
  }

  long nextBatch() {
    return next;
  }

  @Nullable LaneInput unreadyInput() {
    return unready;
  }

  void plan(long throughBatch) {
    plannedThrough = Math.max(plannedThrough, throughBatch);
    advanced();
  }

  boolean holdAfter(long batch) {
    if (next - 1 <= batch && (committer == null || !committer.maySkipBeyond(batch))) {
      heldAfter = batch;
    }
    return heldAfter == batch;
  }

  long heldAfter() {
    return heldAfter;
  }

  void liftHold() {
    heldAfter = Long.MAX_VALUE;
    advanced();
  }

  void progress(CommitNews news) {
    limit = news.limit();
    window = limit - news.done();
    ended |= news.ended();
    drop(uncommitted.headMap(news.done(), true));
    for (CommitNews.Leap leap : news.leaps()) {
      drop(uncommitted.subMap(leap.after(), false, leap.through(), true));
      next = Math.max(next, leap.through() + 1);
    }
    if (news.carry() != null && news.done() >= next) {
      next = news.done() + 1;
      carry = news.carry();
    }
    advanced();
  }

  private void drop(Map<Long, BatchRun> batches) {
    computing.removeIf(batch -> batches.containsKey(batch.step().batch()));
    batches.values().forEach(BatchRun::release);
    batches.clear();
  }

  /** Whether this worker has anything that waits on the committer. */
  boolean awaitsNews() {
    return !ended && (next > limit || uncommitted.size() > computing.size());
  }

  void close() {
    uncommitted.values().forEach(BatchRun::release);
    uncommitted.clear();
    computing.clear();
  }

  @Override
  public void advanced() {
    again = true;
    if (proceeding) {
      return;
    }
    proceeding = true;
    while (again && context.scope.isOpen()) {
      again = false;
      computing.removeIf(BatchRun::isComputed);
      maybeStartBatch();
      BatchRun before = null;
      for (BatchRun batch : computing) {
        batch.maybeStartStage(before);
        before = batch;
      }
    }
    proceeding = false;
    context.transport.hold(travelsInConvoy() && computing.stream().anyMatch(BatchRun::isOnLanes));
  }

  /**
   * Whether frames should wait for those of the next batches, so that they share packets. That pays
   * off when a grid has a backlog, since the cost of messages then limits how fast it catches up.
   */
  private boolean travelsInConvoy() {
    return context.transport.routes().isRouted()
        && context.job.mode().paced()
        && !context.program.feedsBack()
        && !computing.isEmpty()
        && context.job.closesAtMs(computing.get(0).step().batch() + 2)
            <= context.node.clock().millis();
  }

  @Override
  public void read(BatchRun batch, long nextInput) {
    carryExchange.read(batch.step(), nextInput);
  }

  @Override
  public void pausesAfter(BatchRun batch, long nextInput) {
    if (committer != null) {
      committer.pausesAfter(batch.step().batch(), nextInput);
    }
  }

  @Override
  public void computed(BatchRun batch, List<CarryExchange.Partial> partials) {
    lastSizeBytes = batch.sizeBytes();
    if (context.program.feedsBack()) {
      carryExchange.exchange(
          batch.step(),
          partials,
          following -> {
            // News of a committed leap may have overtaken the carry.
            if (next == batch.step().batch() + 1) {
              next = following.batch();
              carry = following.last() ? null : following.value();
            }
            advanced();
          });
    }
  }

  @Override
  public void finished(BatchRun batch, Receipt receipt) {
    requireNonNull(committer).finished(batch.step().batch(), batch.step().carry(), receipt);
  }

  private void maybeStartBatch() {
    unready = null;
    LiveBatches live = liveBatches;
    byte[] its = carry != null ? carry : carryExchange.foreseenCarry(next);
    boolean lastHasRead =
        computing.isEmpty() || computing.get(computing.size() - 1).hasReadSource();
    if (live == null
        || ended
        || its == null
        || next > Math.min(limit, plannedThrough)
        || next > heldAfter
        || computing.size() >= overlap()
        || (!computing.isEmpty() && !context.mayOverlap(computing.get(0).step().batch(), next))
        || !(lastHasRead || mayReadAhead())
        || isFull()) {
      return;
    }
    long lateMicros = 0;
    if (context.program.readsSource(its)) {
      lateMicros =
          context.job.mode().paced()
              ? context.node.clock().micros() - 1000 * context.job.closesAtMs(next)
              : 0;
      if (lateMicros < 0) {
        // Looks again meanwhile, since a new leader may put a wrong time right.
        wakeIn(Math.min(-lateMicros, 1000 * Intervals.UPKEEP_MS));
        return;
      }
      unready =
          lastHasRead
              ? Arrays.stream(context.laneInputs)
                  .filter(laneInput -> !laneInput.ready(next))
                  .findFirst()
                  .orElse(null)
              : null;
      if (unready != null) {
        return;
      }
    }
    BatchRun batch =
        new BatchRun(
            context,
            live,
            context.step(next, its),
            context.program.stages(its).size(),
            lateMicros / 1000,
            this);
    uncommitted.put(next++, batch);
    computing.add(batch);
    again = true;
    if (context.program.feedsBack()) {
      carry = null;
    }
  }

  /**
   * How many batches may be computed at once. In a deep backlog that grows with the window, which
   * the committer widens if batches are light.
   */
  private long overlap() {
    int usual = travelsInConvoy() ? CommitTuning.CONVOY_OVERLAP : CommitTuning.LIVE_OVERLAP;
    return context.job.isBehind(
            limit - window + 3 * CommitTuning.MIN_WINDOW, context.node.clock().millis())
        ? Math.max(usual, window - CommitTuning.MIN_WINDOW)
        : usual;
  }

  /**
   * Whether a batch may be queued on the lanes before they have all read the one before it, which
   * gives a fast lane work while it waits for a slow one. A paced job does not, so that its oldest
   * batch finishes first.
   */
  private boolean mayReadAhead() {
    return !context.job.mode().paced()
        && lastSizeBytes >= 0
        && Arrays.stream(context.laneInputs).allMatch(LaneInput::isAlwaysReady);
  }

  /**
   * Whether the uncommitted batches take too much memory to start another. One that has not been
   * read yet is assumed to be as large as the last.
   */
  private boolean isFull() {
    long sizeBytes = 0;
    for (BatchRun batch : uncommitted.values()) {
      sizeBytes += batch.hasReadSource() ? batch.sizeBytes() : lastSizeBytes;
    }
    return context.isTooMuch(sizeBytes);
  }

  /**
   * Sets a timer for the next batch's close. It fires after a second at most, since the cluster's
   * clock may be corrected meanwhile.
   */
  private void wakeIn(long micros) {
    if (timerFor != next) {
      timerFor = next;
      long waitMicros = Math.min(micros, 1_000_000);
      long dueMs = context.scope.millis() + waitMicros / 1000;
      context
          .scope
          .world()
          .loop()
          .scheduleNanos(
              1000 * waitMicros,
              context.scope.guard(
                  () -> {
                    timerFor = -1;
                    context.delays.paused(context.scope.millis() - dueMs);
                    advanced();
                  }));
    }
  }
}
