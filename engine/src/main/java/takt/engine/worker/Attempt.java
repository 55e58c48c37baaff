package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.ReaderContext;
import takt.engine.commit.Committer;
import takt.engine.commit.Progress;
import takt.engine.commit.Puts;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.plan.CheckpointOrder;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Layout;
import takt.engine.plan.Start;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.Intervals;
import takt.engine.shuffle.Frame;
import takt.engine.shuffle.Keys;
import takt.engine.shuffle.Mail;
import takt.engine.shuffle.Routes;
import takt.store.Floors;

/**
 * A job's run under one fence and one layout, on one worker. It wires the parts together and acts
 * on the committer's news.
 */
final class Attempt implements Committer.Host {
  private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

  private final Site site;
  private final Preparation preparation;
  private final @Nullable Committer committer;
  private final Schedule schedule;
  private final Map<String, Integer> seatOfPeer = new HashMap<>();
  private final Consumer<Exception> onFailure;
  private final long startedMs;
  private final ReadWatch reads;
  private long groupEnd;
  private long newsSequence;
  private long done;
  private long checkpointed = Long.MIN_VALUE;
  private @Nullable Floors floors;
  private @Nullable Replay replay;
  private @Nullable CheckpointTaker checkpoint;
  private @Nullable Progress newsBeforeReady;
  private boolean writesCheckpoint;
  private boolean followsAsFirst;
  private boolean ready;

  Attempt(
      Node node,
      Scope scope,
      Holdings holdings,
      Puts puts,
      Start start,
      Layout layout,
      Consumer<Exception> onFailure) {
    this.onFailure = onFailure;
    Scope failing = scope.catching(onFailure::accept);
    site = new Site(node, failing, holdings, puts, start, layout, this::suspect);
    Routes routes = site.mail.routes();
    preparation = new Preparation(site);
    committer =
        routes.isRoot()
            ? new Committer(failing, node.clock(), puts, start, layout, routes, site.program, this)
            : null;
    schedule = new Schedule(site, committer);
    groupEnd = start.plan().groupEnd();
    done = start.firstDone();
    startedMs = scope.millis();
    reads = new ReadWatch(site, schedule);
    for (int rank : routes.peers()) {
      seatOfPeer.put(
          node.coordinators().roster().member(routes.seat(rank)).address(), routes.seat(rank));
    }
    // A holder may have no part in the attempt, and so be missed by nobody else.
    failing.every(
        Intervals.HOLDERS_MS,
        () -> Arrays.stream(node.blocks().silentHolders()).forEach(seat -> suspect(seat, true)));
    site.tree.onNews(Progress.class, this::announce);
    follow(site.job.twin() == null);
    if (start.checkpoint() == null) {
      holdings.abandonCheckpoint();
    } else {
      checkpoint = holdings.checkpoint(start.checkpoint());
    }
    if (!start.ended()) {
      prepare();
    }
  }

  Mail mail() {
    return site.mail;
  }

  /** The last batch that is known to be committed. */
  long done() {
    return Math.max(done, site.start.committed().batch());
  }

  Heartbeat.@Nullable Commits commits() {
    return committer == null ? null : committer.state();
  }

  ReadWatch reads() {
    return reads;
  }

  void receive(Frame frame) {
    site.scope.run(() -> site.mail.receive(frame));
  }

  void plan(Control.Plan plan) {
    groupEnd = Math.max(groupEnd, plan.groupEnd());
    site.scope.run(() -> schedule.plan(plan.throughBatch()));
  }

  /**
   * Starts no batch after this one, unless it has already, and returns whether it keeps to that.
   */
  boolean holdAfter(long batch) {
    return schedule.holdAfter(batch);
  }

  void liftHold() {
    site.scope.run(schedule::liftHold);
  }

  void linkBroke(String address) {
    Integer seat = seatOfPeer.get(address);
    if (seat != null) {
      suspect(seat, false);
    }
  }

  /** Does no more work, but still answers its peers, so that they don't take it for dead. */
  void halt() {
    site.scope.close();
  }

  void close() {
    halt();
    if (committer != null) {
      committer.close();
    }
    schedule.close();
    if (replay != null) {
      replay.close();
    }
    site.mail.close();
    preparation.release();
    for (int index = 0; index < site.feeds.length; index++) {
      Feed feed = site.feeds[index];
      site.lanes.change(index, lane -> feed.close());
    }
  }

  @Override
  public long plannedThrough() {
    return schedule.plannedThrough();
  }

  @Override
  public int revisionAt(long batch) {
    return site.holdings.revisions().at(batch).number();
  }

  @Override
  public int firstRevision() {
    return site.holdings.revisions().firstNumber();
  }

  @Override
  public long copiesDoubtedBeforeMs() {
    return site.node.coordinators().copiesDoubtedBeforeMs();
  }

  @Override
  public long groupEnd() {
    return groupEnd;
  }

  @Override
  public void report() {
    site.node.coordinators().report();
  }

  @Override
  public void announce(Progress news) {
    if (news.sequence() > newsSequence) {
      newsSequence = news.sequence();
      site.tree.spreadNews(news);
      if (ready) {
        // In a turn of its own, since at the root it comes from inside the batch that it ends.
        site.scope.execute(() -> actOn(news));
      } else {
        newsBeforeReady = news;
      }
    }
  }

  private void follow(boolean first) {
    followsAsFirst = first;
    Routes routes = site.mail.routes();
    List<String> workers =
        IntStream.range(0, routes.size())
            .mapToObj(rank -> site.node.coordinators().roster().member(routes.seat(rank)).address())
            .toList();
    site.node
        .followers()
        .follow(
            site.job,
            site.holdings.code(),
            new Followers.Place(
                routes.self(),
                workers,
                first,
                onFailure,
                rank -> suspect(routes.seat(rank), true)));
  }

  private void prepare() {
    ReaderContext context =
        new ReaderContext(
            site.job.originMs(),
            site.node.clock()::millis,
            () -> site.scope.execute(schedule::advanced));
    Runnable one =
        Countdown.of(
            site.feeds.length + 1,
            () -> {
              ready = true;
              begin();
              if (newsBeforeReady != null) {
                actOn(newsBeforeReady);
              } else {
                site.tree.expectNews();
              }
            });
    preparation.run(checkpoint, one);
    for (int index = 0; index < site.feeds.length; index++) {
      Feed feed = site.feeds[index];
      site.lanes.run(
          index,
          site.scope,
          List.of(),
          lane -> feed.open(context),
          opened -> one.run(),
          opened -> {});
    }
  }

  private void begin() {
    Start.Rebuild rebuild = site.start.rebuild();
    if (rebuild == null) {
      if (!site.start.moves().isEmpty()) {
        LOG.info(
            "Job {} moved key groups in {} ms",
            site.job.spec().name(),
            site.scope.millis() - startedMs);
      }
      schedule.begin();
    } else {
      long loadedMs = site.scope.millis();
      replay =
          new Replay(
              site,
              rebuild,
              whole -> requireNonNull(committer).replayed(whole),
              () -> {
                LOG.info(
                    "Job {} loaded its checkpoint in {} ms, and replayed in {} ms",
                    site.job.spec().name(),
                    loadedMs - startedMs,
                    site.scope.millis() - loadedMs);
                schedule.begin();
              });
      if (checkpoint != null) {
        checkpoint.begin(replay.groups);
      }
      replay.proceed();
    }
  }

  private void actOn(Progress news) {
    long base = site.start.committed().batch();
    site.gate.heard(news.twin());
    news.twin().winners().forEach(winners -> site.node.store().heard(site.job.id(), winners));
    if (news.twin().isFirst() && !followsAsFirst) {
      follow(true);
    }
    if (news.done() > done) {
      done = news.done();
      site.mail.forgetThrough(Keys.receipt(done));
      if (replay != null) {
        replay.confirmed(done);
      }
      if (done > base) {
        preparation.release();
        long committed = done;
        site.lanes.changeAll(lane -> lane.committed(committed));
      }
    }
    checkpointCounted(news.checkpointed());
    if (done >= base) {
      site.holdings.confirm();
    }
    // Before the schedule hears the new limit, so that no lane runs past the checkpoint unawares.
    // A replay writes one as soon as it has passed its batch, or repeated losses would starve it.
    maybeTakeCheckpoint(news);
    schedule.progress(news);
    if (isBehind(CommitTuning.REPAIR_BEHIND_MS)) {
      site.node.store().giveWay();
    }
    if (!news.floors().equals(floors)) {
      floors = news.floors();
      site.node.store().trim(news.floors());
    }
    if (schedule.awaitsNews()
        || (replay != null && replay.awaitsNews())
        || site.start.runsNoBatch()) {
      site.tree.expectNews();
    }
  }

  private void checkpointCounted(long counted) {
    if (counted > checkpointed) {
      checkpointed = counted;
      site.holdings.kept().checkpointCounted(counted);
      if (counted >= 0) {
        site.holdings.revisions().checkpointCounted(counted, site.lanes);
        site.mail.forgetThrough(Keys.checkpoint(counted));
      }
    }
  }

  private void maybeTakeCheckpoint(Progress news) {
    CheckpointOrder order = news.order();
    if (order == null) {
      return;
    }
    if (checkpoint == null || !checkpoint.order().equals(order)) {
      checkpoint = site.holdings.checkpoint(order);
      checkpoint.begin(site.groups);
      writesCheckpoint = false;
    }
    if (done >= order.batch() && !writesCheckpoint) {
      writesCheckpoint = true;
      checkpoint.write(
          site,
          () -> isBehind(CheckpointTuning.GIVE_WAY_BEHIND_MS),
          index -> requireNonNull(committer).checkpointStored(index));
    }
  }

  private boolean isBehind(long byMs) {
    return site.job.isBehind(done, site.node.clock().millis() - byMs);
  }

  private void suspect(int seat, boolean silent) {
    site.node
        .coordinators()
        .tellLeader(new Control.Suspect(site.job.id(), site.job.fence(), site.seat, seat, silent));
  }
}
