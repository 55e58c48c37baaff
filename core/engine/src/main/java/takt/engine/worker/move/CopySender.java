package takt.engine.worker.move;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.Headroom;

/** Carries out a worker's latest {@link CopyAhead.Order}, on each lane that gives key groups. */
public final class CopySender {
  private final AttemptContext context;
  private final LongSupplier committed;
  private final OpenCheckpoint checkpoint;
  private final Headroom headroom;
  private final List<LaneCopier> copiers = new ArrayList<>();
  private Scope scope;
  private long number;
  private long orderedAtMs;

  /**
   * @param committed gives the last batch that is known to be committed
   */
  public CopySender(
      AttemptContext context,
      LongSupplier committed,
      OpenCheckpoint checkpoint,
      Headroom headroom) {
    this.headroom = headroom;
    this.context = context;
    this.committed = committed;
    scope = context.scope.child();
    this.checkpoint = checkpoint;
  }

  public void follow(CopyAhead.Order order) {
    orderedAtMs = context.scope.millis();
    if (!copiers.isEmpty()
        && order.number() == number
        && copiers.stream().noneMatch(LaneCopier::isStalled)) {
      return;
    }
    close();
    number = order.number();
    scope = context.scope.child();
    BitSet tooLarge = tooLarge();
    order.targets().stream()
        .filter(target -> !tooLarge.get(target.group()))
        .collect(
            Collectors.groupingBy(
                target -> context.laneOfGroup(target.group()), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            targets ->
                copiers.add(
                    new LaneCopier(
                        context,
                        scope,
                        targets,
                        committed,
                        checkpoint,
                        new LaneCopier.Pace(this::share, false),
                        this::maybeReportReady)));
    proceed();
    maybeReportReady();
    scope.every(
        Intervals.UPKEEP_MS,
        () -> {
          if (scope.millis() - orderedAtMs > BalanceTuning.COPY_STALL_MS) {
            close();
          }
        });
  }

  public void heard(CopyAhead.Loaded answer) {
    copiers.forEach(copier -> copier.loaded(answer.reached()));
  }

  /** Called when more batches are committed. */
  public void proceed() {
    copiers.forEach(LaneCopier::proceed);
  }

  public void close() {
    scope.close();
    copiers.forEach(LaneCopier::release);
    copiers.clear();
  }

  private double share() {
    return Math.max(BalanceTuning.LEAST_MOVE_SHARE, headroom.share(false));
  }

  /** A key group is copied in one piece, which would hold its lane up too long for these. */
  private BitSet tooLarge() {
    Heartbeat.Load load = context.localState.load();
    BitSet groups = new BitSet();
    for (int i = 0; i < load.groups().length; i++) {
      groups.set(load.groups()[i], load.stateBytes()[i] > BalanceTuning.MOVED_BYTES_AT_NEED);
    }
    return groups;
  }

  private void maybeReportReady() {
    if (copiers.stream().allMatch(LaneCopier::isNearlyUpToDate)) {
      context
          .node
          .coordinators()
          .tellLeader(
              new CopyAhead.Ready(context.job.id(), context.job.fence(), number, context.seat));
    }
  }
}
