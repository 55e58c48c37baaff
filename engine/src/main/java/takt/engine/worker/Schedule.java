package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.commit.Committer;
import takt.engine.commit.Progress;
import takt.engine.commit.Receipt;
import takt.engine.job.Parameter;
import takt.engine.plan.Start;
import takt.runtime.Step;

/**
 * Expands group plans into batches, and starts each one when it may: first the replay, then live
 * batches as they close. This is all the scheduling that a batch gets.
 */
final class Schedule implements BatchRun.Listener {
  /**
   * Batches that the lanes may have begun and not finished. More would only push records out of the
   * cache.
   */
  private static final int LIVE_OVERLAP = 6;

  private static final int REPLAY_OVERLAP = 32;

  /** Past this much in batches that are not yet committed, the source is held back. */
  private static final long UNCOMMITTED_BYTES_A_LANE = 64 << 20;

  private final Site site;
  private final @Nullable Committer committer;
  private final Feedback feedback;
  private final NavigableMap<Long, BatchRun> uncommitted = new TreeMap<>();
  private final List<BatchRun> computing = new ArrayList<>();
  private final Deque<Start.Replay> replays = new ArrayDeque<>();
  private @Nullable Phase phase;
  private long next;
  private byte @Nullable [] carry;
  private long limit;
  private long plannedThrough;
  private boolean ended;
  private Map<String, String> parameters = Map.of();
  private long timerFor = -1;
  private boolean proceeding;
  private boolean again;

  Schedule(Site site, @Nullable Committer committer) {
    this.site = site;
    this.committer = committer;
    feedback = new Feedback(site, committer);
    next = site.start.committed().batch() + 1;
    limit = site.start.committed().batch() + Progress.MIN_WINDOW;
    plannedThrough = site.start.plan().throughBatch();
  }

  /** Starts the first batch, now that the lanes have their state. */
  void begin() {
    Start.Rebuild rebuild = site.start.rebuild();
    if (rebuild != null) {
      phase = Phase.replay(site, rebuild);
      replays.addAll(rebuild.batches());
      carry = site.carryAfter(rebuild.checkpoint());
    } else {
      goLive();
    }
    advanced();
  }

  long plannedThrough() {
    return plannedThrough;
  }

  void plan(long throughBatch) {
    plannedThrough = Math.max(plannedThrough, throughBatch);
    advanced();
  }

  void progress(Progress news) {
    limit = news.limit();
    ended |= news.ended();
    Map<Long, BatchRun> done = uncommitted.headMap(news.done(), true);
    computing.removeIf(batch -> batch.step().batch() <= news.done());
    done.values().forEach(BatchRun::release);
    done.clear();
    if (news.carry() != null && news.done() >= next) {
      next = news.done() + 1;
      carry = news.carry();
    }
    advanced();
  }

  /** Whether this worker has anything that waits on the committer. */
  boolean awaitsNews() {
    return !ended && (next > limit || uncommitted.size() > computing.size());
  }

  void close() {
    uncommitted.values().forEach(BatchRun::release);
    uncommitted.clear();
    computing.clear();
    releaseResent();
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
  }

  @Override
  public void computed(BatchRun batch, List<Feedback.Partial> partials) {
    if (site.program.feedsBack()) {
      feedback.exchange(
          batch.step(),
          partials,
          following -> {
            // News of a committed leap may have overtaken the carry.
            if (next == batch.step().batch() + 1) {
              next = following.batch();
              carry = following.last() ? null : following.value();
              advanced();
            }
          });
    }
  }

  @Override
  public void finished(BatchRun batch, Receipt receipt) {
    requireNonNull(committer).finished(batch.step().batch(), batch.step().carry(), receipt);
  }

  private void maybeStartBatch() {
    Phase now = phase;
    if (now == null || ended) {
      return;
    }
    if (now.replay() == null) {
      maybeStartLive(now);
    } else if (!replays.isEmpty() && computing.size() < REPLAY_OVERLAP && !isFull()) {
      Start.Replay replay = replays.remove();
      start(now, replay.after().batch(), replay.stages(), replay.after().cuts(), 0);
      carry = site.carryAfter(replay.after());
    } else if (replays.isEmpty() && computing.isEmpty()) {
      releaseResent();
      goLive();
      again = true;
    }
  }

  private void maybeStartLive(Phase live) {
    byte[] its = carry;
    boolean lastHasRead =
        computing.isEmpty() || computing.get(computing.size() - 1).hasReadSource();
    if (its == null
        || next > Math.min(limit, plannedThrough)
        || computing.size() >= LIVE_OVERLAP
        || !lastHasRead
        || isFull()) {
      return;
    }
    long lateMicros = 0;
    if (site.program.readsSource(its)) {
      lateMicros =
          site.job.traits().paced()
              ? site.node.clock().micros() - 1000 * site.job.closesAtMs(next)
              : 0;
      if (lateMicros < 0) {
        wakeIn(-lateMicros);
        return;
      }
      if (!Arrays.stream(site.feeds).allMatch(feed -> feed.ready(next))) {
        return;
      }
    }
    start(live, next++, site.program.stages(its).size(), List.of(), lateMicros / 1000);
    if (site.program.feedsBack()) {
      carry = null;
    }
  }

  private void start(Phase in, long number, int stages, List<Position> replayCuts, long lateMs) {
    if (!site.job.parameters().isEmpty()) {
      Map<String, String> values = Parameter.valuesAt(site.job.parameters(), number);
      parameters = values.equals(parameters) ? parameters : values;
    }
    Step step =
        new Step(
            number, site.job.spec().settings().intervalMs(), requireNonNull(carry), parameters);
    BatchRun batch = new BatchRun(site, in, step, stages, replayCuts, lateMs, this);
    uncommitted.put(number, batch);
    computing.add(batch);
    again = true;
  }

  /** The oldest batch may always run, or nothing would ever be committed. */
  private boolean isFull() {
    long sizeBytes = 0;
    for (BatchRun batch : uncommitted.values()) {
      sizeBytes += batch.sizeBytes();
    }
    return sizeBytes > UNCOMMITTED_BYTES_A_LANE * site.lanes.count();
  }

  private void goLive() {
    phase = Phase.live(site);
    carry = site.carryAfter(site.start.committed());
  }

  private void releaseResent() {
    if (phase != null && phase.replay() != null) {
      phase.replay().resend().releaseThrough(Long.MAX_VALUE);
    }
  }

  /** Looks again at least every second, since the cluster's clock may be corrected meanwhile. */
  private void wakeIn(long micros) {
    if (timerFor != next) {
      timerFor = next;
      site.scope
          .world()
          .loop()
          .scheduleNanos(
              1000 * Math.min(micros, 1_000_000),
              site.scope.guard(
                  () -> {
                    timerFor = -1;
                    advanced();
                  }));
    }
  }
}
