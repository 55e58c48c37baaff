package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.Committer;
import takt.engine.commit.Progress;
import takt.engine.commit.Receipt;
import takt.engine.policy.CommitTuning;

/**
 * Expands group plans into batches, and starts each one when it may, as it closes. This is all the
 * scheduling that a batch gets.
 */
final class Schedule implements BatchRun.Listener {
  private final Site site;
  private final @Nullable Committer committer;
  private final Feedback feedback;
  private final NavigableMap<Long, BatchRun> uncommitted = new TreeMap<>();
  private final List<BatchRun> computing = new ArrayList<>();
  private @Nullable Phase phase;
  private long next;
  private byte @Nullable [] carry;
  private long limit;
  private long window;
  private long plannedThrough;
  private long heldAfter = Long.MAX_VALUE;
  private boolean ended;
  private long timerFor = -1;

  /** A lane's partitions that were not ready for the next batch when it was last due to start. */
  private @Nullable Feed unready;

  /** What the lanes made of the last batch that they finished, or -1 before the first. */
  private long lastSizeBytes = -1;

  private boolean proceeding;
  private boolean again;

  Schedule(Site site, @Nullable Committer committer) {
    this.site = site;
    this.committer = committer;
    feedback = new Feedback(site, committer);
    if (site.start.rebuild() != null && site.start.committed().batch() >= 0) {
      site.delays.rebuildBegins();
    }
    next = site.start.committed().batch() + 1;
    limit = site.start.committed().batch() + CommitTuning.MIN_WINDOW;
    plannedThrough = site.start.plan().throughBatch();
  }

  /** Starts the first batch, now that the lanes have their state. */
  void begin() {
    site.delays.rebuildEnds();
    phase = Phase.live(site);
    carry = site.carryAfter(site.start.committed());
    advanced();
  }

  long plannedThrough() {
    return plannedThrough;
  }

  long nextBatch() {
    return next;
  }

  @Nullable Feed unreadyFeed() {
    return unready;
  }

  void plan(long throughBatch) {
    plannedThrough = Math.max(plannedThrough, throughBatch);
    advanced();
  }

  boolean holdAfter(long batch) {
    if (next - 1 <= batch) {
      heldAfter = batch;
    }
    return heldAfter == batch;
  }

  void liftHold() {
    heldAfter = Long.MAX_VALUE;
    advanced();
  }

  void progress(Progress news) {
    limit = news.limit();
    window = limit - news.done();
    ended |= news.ended();
    drop(uncommitted.headMap(news.done(), true));
    for (Progress.Leap leap : news.leaps()) {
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
    while (again && site.scope.isOpen()) {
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
    site.mail.hold(travelsInConvoy() && computing.stream().anyMatch(BatchRun::isOnLanes));
  }

  /**
   * Whether frames should wait for those of the next batches, so that they share packets. That pays
   * in a grid with a backlog, where the cost of messages decides how soon it is gone.
   */
  private boolean travelsInConvoy() {
    return site.mail.routes().isRouted()
        && site.job.mode().paced()
        && !site.program.feedsBack()
        && !computing.isEmpty()
        && site.job.closesAtMs(computing.get(0).step().batch() + 2) <= site.node.clock().millis();
  }

  @Override
  public void read(BatchRun batch, long nextInput) {
    feedback.read(batch.step(), nextInput);
  }

  @Override
  public void pausesAfter(BatchRun batch, long nextInput) {
    if (committer != null) {
      committer.pausesAfter(batch.step().batch(), nextInput);
    }
  }

  @Override
  public void computed(BatchRun batch, List<Feedback.Partial> partials) {
    lastSizeBytes = batch.sizeBytes();
    if (site.program.feedsBack()) {
      feedback.exchange(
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
    Phase live = phase;
    byte[] its = carry != null ? carry : feedback.foreseenCarry(next);
    boolean lastHasRead =
        computing.isEmpty() || computing.get(computing.size() - 1).hasReadSource();
    if (live == null
        || ended
        || its == null
        || next > Math.min(limit, plannedThrough)
        || next > heldAfter
        || computing.size() >= overlap()
        || !(lastHasRead || mayReadAhead())
        || isFull()) {
      return;
    }
    long lateMicros = 0;
    if (site.program.readsSource(its)) {
      lateMicros =
          site.job.mode().paced()
              ? site.node.clock().micros() - 1000 * site.job.closesAtMs(next)
              : 0;
      if (lateMicros < 0) {
        wakeIn(-lateMicros);
        return;
      }
      unready =
          lastHasRead
              ? Arrays.stream(site.feeds).filter(feed -> !feed.ready(next)).findFirst().orElse(null)
              : null;
      if (unready != null) {
        return;
      }
    }
    BatchRun batch =
        new BatchRun(
            site,
            live,
            site.step(next, its),
            site.program.stages(its).size(),
            lateMicros / 1000,
            this);
    uncommitted.put(next++, batch);
    computing.add(batch);
    again = true;
    if (site.program.feedsBack()) {
      carry = null;
    }
  }

  /** In a deep backlog, the committer widens the window as far as batches are light. */
  private long overlap() {
    int usual = travelsInConvoy() ? CommitTuning.CONVOY_OVERLAP : CommitTuning.LIVE_OVERLAP;
    return site.job.isBehind(
            limit - window + 3 * CommitTuning.MIN_WINDOW, site.node.clock().millis())
        ? Math.max(usual, window - CommitTuning.MIN_WINDOW)
        : usual;
  }

  /**
   * With later batches queued, a lane has work while it waits for a slower one. A paced job would
   * rather finish its oldest batch first.
   */
  private boolean mayReadAhead() {
    return !site.job.mode().paced()
        && lastSizeBytes >= 0
        && Arrays.stream(site.feeds).allMatch(Feed::isAlwaysReady);
  }

  /**
   * The oldest batch may always run, or nothing would ever be committed. One that is not read yet
   * counts like the last.
   */
  private boolean isFull() {
    long sizeBytes = 0;
    for (BatchRun batch : uncommitted.values()) {
      sizeBytes += batch.hasReadSource() ? batch.sizeBytes() : lastSizeBytes;
    }
    return site.isTooMuch(sizeBytes);
  }

  /** Looks again at least every second, since the cluster's clock may be corrected meanwhile. */
  private void wakeIn(long micros) {
    if (timerFor != next) {
      timerFor = next;
      long waitMicros = Math.min(micros, 1_000_000);
      long dueMs = site.scope.millis() + waitMicros / 1000;
      site.scope
          .world()
          .loop()
          .scheduleNanos(
              1000 * waitMicros,
              site.scope.guard(
                  () -> {
                    timerFor = -1;
                    site.delays.paused(site.scope.millis() - dueMs);
                    advanced();
                  }));
    }
  }
}
