package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.InputLostException;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Post;
import takt.engine.commit.Puts;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Scope;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Hold;
import takt.engine.plan.Layout;
import takt.engine.plan.Preload;
import takt.engine.plan.Start;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecoveryTuning;
import takt.engine.policy.WarmUpTuning;
import takt.engine.shuffle.Frame;
import takt.engine.shuffle.Parcels;
import takt.runtime.JobFailedException;
import takt.runtime.UserIoException;

/**
 * A job on a worker, through all its attempts. It loads the code, keeps the highest fence that it
 * has seen, and refuses all that comes with another.
 */
final class JobHost {
  private static final Logger LOG = LoggerFactory.getLogger(JobHost.class);

  private final Node node;
  private final Control.Load load;
  private JobSpec spec;
  private final Scope scope;
  private final Revisions revisions;
  private final Puts puts;

  /** Frames of the coming attempt, from workers that got their start sooner. */
  private final List<Frame> early = new ArrayList<>();

  private @Nullable Holdings holdings;
  private @Nullable LaneWatch watch;
  private @Nullable WarmUp warmUp;
  private @Nullable NextCode next;
  private @Nullable Hold hold;
  private @Nullable SourceAccess access;
  private long session;
  private long closedAtMs = Long.MIN_VALUE;
  private Fence fence = Fence.NONE;
  private Control.@Nullable Stopped stopped;
  private @Nullable Attempt attempt;
  private Fence layoutOf = Fence.NONE;
  private @Nullable Layout layout;
  private Heartbeat.@Nullable Trouble trouble;

  /**
   * @param ready the job's code, if it was loaded ahead
   */
  JobHost(Node node, Control.Load load, NextCode.@Nullable Ready ready) {
    this.node = node;
    this.load = load;
    spec = load.spec();
    scope = new Scope(node.world());
    puts = new Puts(node.blocks());
    revisions = new Revisions(node, scope, spec, ready, this::loaded, this::notLoaded);
  }

  JobSpec spec() {
    return spec;
  }

  Heartbeat.Job state() {
    Attempt running = attempt;
    return new Heartbeat.Job(
        spec.id(),
        spec.code().revision(),
        spec.loginHash(),
        session,
        warmUp != null && warmUp.isNeeded(),
        next != null && next.isSettled() ? next.spec().code().revision() : 0,
        hold,
        running == null ? Fence.NONE : fence,
        running == null ? -1 : running.plannedThrough(),
        running == null ? null : running.commits(),
        trouble,
        holdings == null ? Heartbeat.Load.NONE : holdings.load());
  }

  void preload(Preload order) {
    boolean known = next != null && next.spec().equals(order.spec());
    if (scope.isOpen() && !known && order.spec().code().revision() > spec.code().revision()) {
      dropNext();
      NextCode made = new NextCode(node, order);
      next = made;
      scope.after(
          WarmUpTuning.PRELOAD_KEPT_MS,
          () -> {
            if (made.equals(next)) {
              dropNext();
            }
          });
    }
    node.coordinators().report();
  }

  void hold(Hold asked) {
    boolean isReady =
        next != null && next.isReady() && next.spec().code().revision() == asked.revision();
    if (isReady
        && hold == null
        && attempt != null
        && asked.fence().equals(fence)
        && attempt.holdAfter(asked.lastBatch())) {
      hold = asked;
    }
    node.coordinators().report();
  }

  /** Goes on to the code that was loaded ahead without a pause, and returns whether it could. */
  boolean switchTo(JobSpec upgraded) {
    List<JobSpec.Predecessor> before = upgraded.predecessors();
    Holdings held = holdings;
    if (held == null
        || before.isEmpty()
        || before.get(before.size() - 1).code().revision() != spec.code().revision()) {
      return false;
    }
    NextCode.Ready ready = takeNext(upgraded);
    if (ready == null) {
      return false;
    }
    if (attempt == null) {
      // A worker that takes no part hears of checkpoints only by what the record no longer lists.
      revisions.all().stream()
          .filter(one -> one.number() == before.get(0).code().revision())
          .forEach(oldest -> revisions.checkpointCounted(oldest.afterBatch(), held.lanes()));
    }
    spec = upgraded;
    long lastBatch = before.get(before.size() - 1).lastBatch();
    held.lanes().switchTo(revisions.add(spec.code().revision(), lastBatch, ready));
    hold = null;
    if (attempt != null) {
      attempt.liftHold();
    }
    return true;
  }

  /** Gives away the code that was loaded ahead, if it is this one. */
  NextCode.@Nullable Ready takeNext(JobSpec upgraded) {
    NextCode taken = next;
    next = null;
    return taken == null ? null : taken.takeFor(upgraded);
  }

  void stop(Control.Stop stop) {
    Holdings held = holdings;
    if (held == null || stop.fence().isBelow(fence)) {
      return;
    }
    if (stop.fence().equals(fence)) {
      answerStop();
      return;
    }
    fence = stop.fence();
    stopped = null;
    trouble = null;
    endAttempt();
    requireNonNull(watch).nextAttemptStops(stop.stopping());
    puts.cancelAfter(stop.committed());
    scope.after(
        RecoveryTuning.LEFT_OUT_MS,
        () -> {
          if (attempt == null && fence.equals(stop.fence())) {
            node.followers().unfollow(held.code(), () -> {});
          }
        });
    held.returnTo(
        stop,
        scope.guard(
            () -> {
              if (fence.equals(stop.fence())) {
                stopped =
                    held.describe(spec.id(), fence, node.coordinators().seat(), session, layoutOf);
                answerStop();
              }
            }));
  }

  void start(Start start) {
    boolean expected =
        start.fence().equals(fence)
            && start.session() == session
            && start.job().spec().code().revision() == spec.code().revision()
            && stopped != null
            && attempt == null;
    if (expected
        && holdings != null
        && node.coordinators().roster().version() >= start.rosterVersion()) {
      Layout sent = MessageCodec.unpack(Layout.class, start.layout());
      layout =
          start.relativeTo().equals(Fence.NONE)
              ? sent
              : sent.differenceFrom(requireNonNull(layout));
      layoutOf = fence;
      Attempt started = new Attempt(node, scope.child(), holdings, puts, start, layout, this::fail);
      attempt = started;
      early.forEach(started::receive);
      dropEarly();
    }
    node.coordinators().report();
  }

  void tellLayout() {
    if (layout != null) {
      node.coordinators()
          .tellLeader(new Control.LayoutIs(spec.id(), layoutOf, MessageCodec.pack(layout)));
    }
  }

  void plan(Control.Plan plan) {
    if (attempt != null && plan.fence().equals(fence)) {
      attempt.plan(plan);
    }
  }

  void receive(Frame frame) {
    if (holdings == null || !frame.fence().equals(fence)) {
      return;
    }
    if (attempt != null) {
      attempt.receive(frame);
    } else {
      Parcels.retain(frame.parcels());
      early.add(frame);
    }
  }

  void receive(Post.Route from, Frame.Ask ask) {
    if (!ask.fence().equals(fence)) {
      return;
    }
    if (attempt != null) {
      attempt.mail().receive(from, ask);
    }
    if (ask.needsAnswer()) {
      node.post().send(from, new Frame.NotYet(spec.id(), fence, node.coordinators().seat()));
    }
  }

  void receive(Frame.NotYet answer) {
    if (attempt != null && answer.fence().equals(fence)) {
      attempt.mail().receive(answer);
    }
  }

  void linkBroke(String address) {
    if (attempt != null) {
      attempt.linkBroke(address);
    }
  }

  /** The memory that the job's state took here a moment ago. */
  long stateBytes() {
    return holdings == null ? 0 : Arrays.stream(holdings.load().stateBytes()).sum();
  }

  /** The least long while the job is open. */
  long closedAtMs() {
    return closedAtMs;
  }

  boolean holdsMemory() {
    return holdings != null;
  }

  /** Gives the job up if one of its lanes has run out of memory, and returns whether one has. */
  boolean maybeGiveUp() {
    Throwable thrown = holdings == null ? null : holdings.lanes().outOfMemory();
    if (thrown != null) {
      giveUp(thrown instanceof JobFailedException ? thrown.getMessage() + "." : thrown + ".");
    }
    return thrown != null;
  }

  /**
   * Frees all that the job has here, and has it stopped whatever attempt it has come to: it would
   * only fill the next worker.
   */
  void giveUp(String why) {
    String message =
        "%s ran out of memory. %s Its state took %d MB there. Give the cluster more memory or have the job keep less, and resume it."
            .formatted(node.config().id(), why, stateBytes() >> 20);
    LOG.warn("Job {} cannot go on: {}", spec.name(), message);
    close();
    holdings = null;
    warmUp = null;
    session = 0;
    trouble = new Heartbeat.Trouble(Fence.NONE, message, true);
    node.coordinators().report();
  }

  void close() {
    if (!scope.isOpen()) {
      return;
    }
    closedAtMs = scope.millis();
    long committed = attempt != null ? attempt.done() : holdings != null ? holdings.batch() : -1;
    endAttempt();
    if (warmUp != null) {
      warmUp.close();
    }
    dropNext();
    if (access != null) {
      access.close();
    }
    scope.close();
    puts.cancelAfter(committed);
    if (holdings == null) {
      revisions.close();
    } else {
      LoadedJob loaded = holdings.code();
      holdings.close(() -> node.followers().unfollow(loaded, revisions::close));
    }
  }

  private void dropNext() {
    if (next != null) {
      next.close();
      next = null;
    }
  }

  private void loaded() {
    Holdings held = new Holdings(node, scope, spec, revisions, this::fail);
    holdings = held;
    watch = new LaneWatch(scope, node.reasons(), spec.id(), held.lanes(), this::fail);
    trouble = null;
    scope.every(
        Intervals.UPKEEP_MS,
        () -> {
          if (!maybeGiveUp()) {
            held.measure();
          }
        });
    SourceAccess its = new SourceAccess(node, scope, spec.id(), held.code().source());
    access = its;
    scope.every(Intervals.SLOW_LOOK_MS, () -> reviewReads(its));
    node.clock().whenSet(scope.guard(() -> getReady(held)));
  }

  private void reviewReads(SourceAccess its) {
    if (attempt != null && attempt.reads().isActive()) {
      attempt.reads().review(its);
    } else {
      its.isUnused();
    }
  }

  private void getReady(Holdings held) {
    LoadedJob latest = revisions.latest().job();
    if (WarmUp.suits(load, latest)) {
      warmUp =
          new WarmUp(
              node, scope.child(), load, Map.of(), latest, held.lanes(), this::offerToTakePart);
    } else {
      offerToTakePart();
    }
  }

  private void offerToTakePart() {
    session = node.world().random().nextLong() | 1;
    node.coordinators().report();
  }

  private void notLoaded(String why) {
    trouble = new Heartbeat.Trouble(Fence.NONE, why, false);
    node.coordinators().report();
  }

  /** Only an I/O failure may pass, since all else would happen again in the same way. */
  private void fail(Exception cause) {
    if (trouble != null) {
      return;
    }
    boolean fatal = !(cause instanceof IOException) || cause instanceof InputLostException;
    boolean foreseen = cause instanceof IOException || cause instanceof JobFailedException;
    String message = foreseen ? String.valueOf(cause.getMessage()) : cause.toString();
    LOG.warn("Job {} cannot go on: {}", spec.name(), message, foreseen ? cause.getCause() : cause);
    trouble = new Heartbeat.Trouble(fence, message, fatal, cause instanceof InputLostException);
    if (attempt != null) {
      if (cause instanceof UserIoException) {
        requireNonNull(watch).metOutage(message);
      } else if (!fatal) {
        attempt.reads().failed(requireNonNull(access), message);
      }
      attempt.halt();
    }
    node.coordinators().report();
  }

  private void answerStop() {
    if (stopped != null) {
      node.coordinators().tellLeader(stopped);
    }
  }

  private void endAttempt() {
    hold = null;
    if (attempt != null) {
      attempt.close();
      attempt = null;
    }
    dropEarly();
  }

  private void dropEarly() {
    early.forEach(frame -> Parcels.release(frame.parcels()));
    early.clear();
  }
}
