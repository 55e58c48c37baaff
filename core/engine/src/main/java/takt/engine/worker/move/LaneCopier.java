package takt.engine.worker.move;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import takt.base.Roster;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.CopyAhead.Copy;
import takt.engine.protocol.Members;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.checkpoint.ChunkLists;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;

/**
 * Copies one lane's key groups in rounds: first all their state, and then what has changed since
 * the round before. A lane runs ahead of the commits, so each piece is held back until all batches
 * that have touched it are committed.
 */
final class LaneCopier {
  private record Made(int seat, CopyAhead.Piece piece, long newestBatch, long tookNanos) {}

  /**
   * @param share the part of the full pace that it may have
   * @param bundles whether a lane's task goes on to further key groups while it is short. On a full
   *     core each task waits far longer than one key group takes.
   */
  record Pace(DoubleSupplier share, boolean bundles) {}

  private final AttemptContext context;
  private final Scope scope;
  private final List<CopyAhead.Target> targets;
  private final LongSupplier committed;
  private final OpenCheckpoint checkpoint;
  private final Pace pace;
  private final Runnable roundEnded;
  private final Map<Integer, Long> reachedByGroup = new HashMap<>();
  private final Deque<Made> heldBack = new ArrayDeque<>();

  /** The sizes of the pieces that have been made, and not loaded. */
  private final Map<Copy, Long> open = new HashMap<>();

  private long openBytes;
  private int next;
  private int rounds;
  private boolean isCopying;
  private boolean isNearlyUpToDate;
  private boolean isLastRound;
  private long roundOfBatch = -1;
  private long roundSinceMs;

  /** The checkpoint as the round began. */
  private long savedFor;

  /**
   * Whether a newer checkpoint came during the last round, so that the pause would have to save for
   * it. That never holds twice in a row, or frequent checkpoints would put the move off.
   */
  private boolean owesARound;

  private long lastRoundMs = Long.MAX_VALUE;
  private long movedAtMs;

  LaneCopier(
      AttemptContext context,
      Scope scope,
      List<CopyAhead.Target> targets,
      LongSupplier committed,
      OpenCheckpoint checkpoint,
      Pace pace,
      Runnable roundEnded) {
    this.pace = pace;
    this.context = context;
    this.scope = scope;
    this.targets = targets;
    this.committed = committed;
    this.checkpoint = checkpoint;
    this.roundEnded = roundEnded;
  }

  boolean isNearlyUpToDate() {
    return isNearlyUpToDate && !owesARound;
  }

  /** Whether a piece or its answer seems to be lost. */
  boolean isStalled() {
    return open.size() > heldBack.size()
        && scope.millis() - movedAtMs > BalanceTuning.COPY_STALL_MS;
  }

  void loaded(Copy copy) {
    Long sizeBytes = open.remove(copy);
    if (sizeBytes == null) {
      return;
    }
    openBytes -= sizeBytes;
    movedAtMs = scope.millis();
    reachedByGroup.put(copy.group(), copy.throughBatch());
    if (isRoundOver()) {
      long roundMs = scope.millis() - roundSinceMs;
      isNearlyUpToDate |=
          roundMs <= BalanceTuning.SHORT_ROUND_MS
              || roundMs >= BalanceTuning.STEADY_ROUND * lastRoundMs;
      lastRoundMs = roundMs;
      rounds++;
      owesARound = !owesARound && savedFor < checkpoint.checkpointBatch();
      roundEnded.run();
    }
    proceed();
  }

  void proceed() {
    while (!heldBack.isEmpty() && heldBack.element().newestBatch() <= committed.getAsLong()) {
      Made made = heldBack.remove();
      Roster roster = context.node.coordinators().roster();
      takersFor(made.seat())
          .forEach(
              seat -> context.node.messenger().send(roster.member(seat).address(), made.piece()));
      ShuffleBuffers.release(made.piece().chunks());
      movedAtMs = scope.millis();
    }
    if (isRoundOver() && !isLastRound && committed.getAsLong() > roundOfBatch) {
      next = 0;
    }
    if (!isCopying
        && next < targets.size()
        && openBytes <= BalanceTuning.OPEN_COPY_BYTES / scope.world().recordScale()) {
      if (next == 0) {
        roundOfBatch = committed.getAsLong();
        roundSinceMs = scope.millis();
        savedFor = checkpoint.checkpointBatch();
      }
      copyNext();
    }
  }

  /** A taker's partner gets the pieces too, so that it can stay that. Either's answer counts. */
  private IntStream takersFor(int seat) {
    Members members = context.members.latest();
    int partner = context.members.rankOf(seat) < 0 ? Members.NONE : members.partnerOf(seat);
    return members.isLive(partner) && partner != context.seat
        ? IntStream.of(seat, partner)
        : IntStream.of(seat);
  }

  /** For when its scope has ended. */
  void release() {
    release(heldBack);
  }

  int lane() {
    return context.laneOfGroup(targets.get(0).group());
  }

  void endWithThisRound() {
    isLastRound = true;
  }

  /**
   * Copies what has changed since the last round in one task, which must come after all stages of a
   * batch and before any of the next. The callback owns the pieces.
   */
  void copyAllAt(long batch, Consumer<List<CopyAhead.Piece>> done) {
    Map<Integer, Long> since = Map.copyOf(reachedByGroup);
    context.lanes.run(
        lane(),
        scope,
        List.of(),
        lane -> copy(lane, targets, since, batch, Double.POSITIVE_INFINITY),
        made -> done.accept(made.stream().map(Made::piece).toList()),
        LaneCopier::release);
  }

  private static void release(Collection<Made> made) {
    made.forEach(each -> ShuffleBuffers.release(each.piece().chunks()));
  }

  boolean isRoundOver() {
    return next == targets.size() && open.isEmpty();
  }

  private void copyNext() {
    isCopying = true;
    List<CopyAhead.Target> some = targets.subList(next, pace.bundles() ? targets.size() : next + 1);
    Map<Integer, Long> since = new HashMap<>();
    for (CopyAhead.Target target : some) {
      since.put(target.group(), reachedByGroup.getOrDefault(target.group(), -1L));
      checkpoint.finishCheckpointOf(target.group());
    }
    long throughBatch = committed.getAsLong();
    long askedAtMs = scope.millis();
    context.lanes.run(
        lane(),
        scope,
        List.of(),
        lane -> copy(lane, some, since, throughBatch, BalanceTuning.COPY_TASK_MS),
        made -> made(made, askedAtMs),
        LaneCopier::release);
  }

  /** Copies key groups until they have cost so much, on the lane's thread. */
  private List<Made> copy(
      Lane lane,
      List<CopyAhead.Target> some,
      Map<Integer, Long> since,
      long throughBatch,
      double mostMs) {
    List<Made> made = new ArrayList<>();
    double costMs = 0;
    try {
      for (int i = 0; i < some.size() && costMs < mostMs; i++) {
        CopyAhead.Target target = some.get(i);
        made.add(copy(lane, target, since.getOrDefault(target.group(), -1L), throughBatch));
        costMs += fullMs(made.get(i));
      }
    } catch (RuntimeException e) {
      release(made);
      throw e;
    }
    return made;
  }

  /** Runs on the lane's thread. */
  private Made copy(Lane lane, CopyAhead.Target target, long sinceBatch, long throughBatch) {
    long sinceNanos = scope.world().loop().nanos();
    Lane.Copied[] result = new Lane.Copied[1];
    List<ShuffleBuffer> chunks =
        ChunkLists.of(into -> result[0] = lane.copy(target.group(), sinceBatch, into));
    Lane.Copied copied = result[0];
    Copy reached = new Copy(target.group(), target.lane(), throughBatch);
    var piece =
        new CopyAhead.Piece(
            context.job.id(), context.job.fence(), copied.sinceBatch(), reached, chunks);
    return new Made(
        target.seat(), piece, copied.newestBatch(), scope.world().loop().nanos() - sinceNanos);
  }

  private void made(List<Made> some, long askedAtMs) {
    for (Made made : some) {
      long sizeBytes = ShuffleBuffers.sizeBytes(made.piece().chunks());
      open.put(made.piece().reached(), sizeBytes);
      openBytes += sizeBytes;
    }
    heldBack.addAll(some);
    next += some.size();
    scope.after(
        restMs(some, askedAtMs),
        () -> {
          isCopying = false;
          proceed();
        });
  }

  /**
   * At the full pace a copy takes half of a lane's time. At a lower one its bytes count too, since
   * sending them costs more than making them. Each round is quicker than the last, so that rounds
   * shrink however fast the state changes. A task's wait for its lane counts as a rest.
   */
  private long restMs(List<Made> some, long askedAtMs) {
    double share =
        pace.share().getAsDouble() * StrictMath.pow(BalanceTuning.ROUND_QUICKENING, rounds);
    double tookMs = some.stream().mapToLong(Made::tookNanos).sum() / 1e6;
    double waitedMs = Math.max(0, scope.millis() - askedAtMs - tookMs);
    double fullMs = some.stream().mapToDouble(this::fullMs).sum();
    double moreMs = Math.max(0, fullMs * (1 / share - 1) - waitedMs);
    return (long) (tookMs + Math.min(moreMs, BalanceTuning.LONGEST_COPY_REST_MS));
  }

  /** What a piece takes at the full pace, with its rest. */
  private double fullMs(Made made) {
    long sizeBytes = ShuffleBuffers.sizeBytes(made.piece().chunks()) * scope.world().recordScale();
    return Math.max(2 * made.tookNanos() / 1e6, (double) sizeBytes / BalanceTuning.COPY_BYTES_A_MS);
  }
}
