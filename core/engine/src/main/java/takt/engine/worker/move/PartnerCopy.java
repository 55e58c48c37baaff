package takt.engine.worker.move;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.CopyAhead;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.Headroom;
import takt.engine.worker.batch.Rest;

/**
 * Copies a member's state to a partner that is {@link Joining}, while batches run. It goes in
 * rounds as for a move, at the pace of its {@link Headroom}. Once those are short, each lane copies
 * its last changes in one task between two batches, and that snapshot is sent when its batch is
 * verified.
 */
public final class PartnerCopy {
  /** A snapshot that its taker may still be loading. */
  private record Sent(long number, long batch) {}

  private final AttemptContext context;
  private final LongSupplier verified;
  private final Headroom headroom;
  private final Consumer<Consumer<Rest>> atRest;
  private final List<LaneCopier> copiers = new ArrayList<>();
  private final List<CopyAhead.Piece> lastPieces = new ArrayList<>();
  private Scope scope;
  private JoinMessages.@Nullable Ask asked;
  private JoinMessages.@Nullable Snapshot snapshot;
  private @Nullable Sent sent;
  private Messenger.@Nullable Route way;
  private long[] tables = {};
  private boolean awaitsRest;
  private long askedAtMs;
  private long sentAtMs;

  /**
   * @param atRest calls back at the next moment at which all lanes are between the same two batches
   */
  public PartnerCopy(
      AttemptContext context,
      LongSupplier verified,
      Consumer<Consumer<Rest>> atRest,
      Headroom headroom) {
    this.headroom = headroom;
    this.context = context;
    this.verified = verified;
    this.atRest = atRest;
    scope = context.scope.child();
  }

  public void asked(Messenger.Route from, JoinMessages.Ask ask) {
    askedAtMs = context.scope.millis();
    way = from;
    boolean isNeeded = !ask.equals(asked) || copiers.stream().anyMatch(LaneCopier::isStalled);
    if (isNeeded && !couldPassForTheSnapshot(ask)) {
      begin(ask);
    }
    proceed();
  }

  /**
   * A round's piece names the last verified batch, and may have later changes. The taker tells it
   * from a snapshot's by that batch alone.
   */
  private boolean couldPassForTheSnapshot(JoinMessages.Ask ask) {
    return sent != null && sent.number() == ask.number() && verified.getAsLong() <= sent.batch();
  }

  public void heard(CopyAhead.Loaded answer) {
    copiers.forEach(copier -> copier.loaded(answer.reached()));
  }

  /** Called when more batches are verified. */
  public void proceed() {
    copiers.forEach(LaneCopier::proceed);
    maybeEndRounds();
    JoinMessages.Snapshot whole = snapshot;
    if (whole != null
        && way != null
        && whole.rest().point().batch() <= verified.getAsLong()
        && sentAtMs <= scope.millis() - BalanceTuning.SNAPSHOT_REPEAT_MS) {
      sentAtMs = scope.millis();
      sent = new Sent(whole.number(), whole.rest().point().batch());
      context.node.messenger().send(way, whole);
    }
  }

  public void close() {
    scope.close();
    copiers.forEach(LaneCopier::release);
    copiers.clear();
    lastPieces.forEach(piece -> ShuffleBuffers.release(piece.chunks()));
    lastPieces.clear();
    tables = new long[0];
    asked = null;
    snapshot = null;
  }

  private void begin(JoinMessages.Ask ask) {
    close();
    scope = context.scope.child();
    asked = ask;
    awaitsRest = false;
    sentAtMs = Long.MIN_VALUE;
    for (int lane = 0; lane < context.groups.length; lane++) {
      int index = lane;
      List<CopyAhead.Target> targets =
          context.groups[lane].stream()
              .mapToObj(group -> new CopyAhead.Target(group, ask.seat(), index))
              .toList();
      if (!targets.isEmpty()) {
        copiers.add(
            new LaneCopier(
                context,
                scope,
                targets,
                verified,
                OpenCheckpoint.NONE,
                new LaneCopier.Pace(() -> headroom.share(false), true),
                this::maybeEndRounds));
      }
    }
    scope.every(
        Intervals.UPKEEP_MS,
        () -> {
          if (scope.millis() - askedAtMs > BalanceTuning.JOIN_SILENT_MS) {
            close();
          }
        });
  }

  private void maybeEndRounds() {
    if (asked == null || awaitsRest || !copiers.stream().allMatch(LaneCopier::isNearlyUpToDate)) {
      return;
    }
    copiers.forEach(LaneCopier::endWithThisRound);
    if (copiers.stream().allMatch(LaneCopier::isRoundOver)) {
      awaitsRest = true;
      long number = asked.number();
      atRest.accept(scope.guarded(rest -> copyLastChanges(number, rest)));
    }
  }

  private void copyLastChanges(long number, Rest rest) {
    Runnable one =
        Countdown.of(
            copiers.size() + 1,
            () -> {
              snapshot =
                  new JoinMessages.Snapshot(
                      context.job.id(),
                      context.job.fence(),
                      number,
                      rest,
                      tables,
                      List.copyOf(lastPieces));
              proceed();
            });
    for (LaneCopier copier : copiers) {
      copier.copyAllAt(
          rest.point().batch(),
          pieces -> {
            lastPieces.addAll(pieces);
            one.run();
          });
    }
    if (copiers.isEmpty()) {
      scope.execute(one);
    } else {
      context.lanes.run(
          copiers.get(0).lane(),
          scope,
          List.of(),
          lane -> lane.copyTables(rest.point().batch()),
          copied -> {
            tables = copied;
            one.run();
          },
          copied -> {});
    }
  }
}
