package takt.engine.publish;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import takt.base.Messenger.Route;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.AppendProgress.Mark;
import takt.engine.worker.host.LogFollowers.Host;

/**
 * Keeps a publisher's sound logs going while another takes no writes, in a sink that asks for no
 * order across its logs. The publisher holds each step until its batch is whole, and so runs out of
 * room. A bypass then passes over the later batches for the logs that are idle, until the publisher
 * has caught up. It lists and stores nothing. Used on the loop.
 */
final class Bypasses {
  private final class Bypass {
    final Scope scope = context.scope().child();
    final BitSet logs;
    final ReleasePoint point;
    final CommittedBatches batches;
    final PreparedAppends steps;

    /** The ends of its released steps, which {@link #steps} bounds. */
    final Deque<Map<Integer, Long>> released = new ArrayDeque<>();

    long movedAtMs = scope.millis();

    Bypass(BitSet logs, Mark from) {
      this.logs = logs;
      point = new ReleasePoint(appender, from);
      var own =
          new BatchPass.Context(scope, context.blocks(), context.openLogs(), context.failed());
      batches = new CommittedBatches(own, job, from.nextBatch());
      var gatherers =
          new Gatherers(scope, host.messenger(), stage, context.openLogs().mostSplitBytes());
      steps =
          new PreparedAppends(
              own,
              batches,
              gatherers,
              new SinkTimes(job, host),
              from.nextBatch(),
              stage.get().slot()::owns,
              this::advance);
    }

    void advance() {
      while (true) {
        PreparedAppend step = steps.get(released.size());
        if (step != null) {
          latestAttempt = Math.max(latestAttempt, batches.latestAttempt());
          released.add(point.release(step, logs::get));
          appender.open(released.getLast());
        } else if (!released.isEmpty() && appender.hasAll(released.getFirst())) {
          released.removeFirst();
          steps.removeFirst();
          movedAtMs = scope.millis();
        } else {
          return;
        }
      }
    }

    void close() {
      scope.close();
      batches.close();
      context.openLogs().pageFiles.deleteAbandoned();
    }
  }

  private final Host host;
  private final BatchPass.Context context;
  private final JobRecord job;
  private final Supplier<GatherPlan> stage;
  private final LogAppender appender;
  private final List<Bypass> all = new ArrayList<>();
  private long latestAttempt;

  Bypasses(
      Host host,
      BatchPass.Context context,
      JobRecord job,
      Supplier<GatherPlan> stage,
      LogAppender appender) {
    this.host = host;
    this.context = context;
    this.job = job;
    this.stage = stage;
    this.appender = appender;
  }

  /** See {@link CommittedBatches#latestAttempt}. */
  long latestAttempt() {
    return latestAttempt;
  }

  void heard(Route route, GatherPlan.Sections sections) {
    all.forEach(each -> each.steps.heard(route, sections));
  }

  void advance() {
    all.forEach(Bypass::advance);
  }

  /**
   * Ends those that the publisher has reached, and starts one for logs that wait for others.
   *
   * @param isHeldUp whether the publisher has no room, and has finished no step for a while
   */
  void review(ReleasePoint publisher, boolean isHeldUp) {
    PublisherSlot slot = stage.get().slot();
    BitSet unled = new BitSet();
    IntStream.range(0, slot.listLog()).filter(slot::owns).forEach(unled::set);
    for (Bypass each : List.copyOf(all)) {
      if (each.logs.isEmpty()
          || each.point.mark().nextBatch() < publisher.mark().nextBatch() + (isHeldUp ? 0 : 1)) {
        all.remove(each);
        each.close();
      } else if (each.steps.lacksRoomFor(each.released.size())
          && context.scope().millis() - each.movedAtMs >= PublishTuning.STALLED_MS) {
        lead(each.logs, each.point);
      }
    }
    all.forEach(each -> unled.andNot(each.logs));
    if (isHeldUp) {
      lead(unled, publisher);
    }
  }

  void close() {
    all.forEach(Bypass::close);
    all.clear();
  }

  /** Moves the idle ones among these logs to a new bypass. */
  private void lead(BitSet logs, ReleasePoint from) {
    BitSet idle = new BitSet();
    logs.stream().filter(from::isDurable).forEach(idle::set);
    if (!idle.isEmpty() && all.size() < PublishTuning.MOST_BYPASSES) {
      logs.andNot(idle);
      all.add(new Bypass(idle, from.mark()));
    }
  }
}
