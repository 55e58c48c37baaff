package takt.engine.worker.move;

import java.util.ArrayDeque;
import java.util.ArrayList;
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

  private final AttemptContext context;
  private final Scope scope;
  private final List<CopyAhead.Target> targets;
  private final LongSupplier committed;
  private final OpenCheckpoint checkpoint;
  private final DoubleSupplier share;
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

  /**
   * @param share the part of the full pace that it may have
   */
  LaneCopier(
      AttemptContext context,
      Scope scope,
      List<CopyAhead.Target> targets,
      LongSupplier committed,
      OpenCheckpoint checkpoint,
      DoubleSupplier share,
      Runnable roundEnded) {
    this.share = share;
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
      copy(targets.get(next));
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
    heldBack.forEach(made -> ShuffleBuffers.release(made.piece().chunks()));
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
        lane -> {
          List<CopyAhead.Piece> pieces = new ArrayList<>();
          try {
            for (CopyAhead.Target target : targets) {
              long sinceBatch = since.getOrDefault(target.group(), -1L);
              pieces.add(copy(lane, target, sinceBatch, batch).piece());
            }
          } catch (RuntimeException e) {
            release(pieces);
            throw e;
          }
          return pieces;
        },
        done,
        LaneCopier::release);
  }

  private static void release(List<CopyAhead.Piece> pieces) {
    pieces.forEach(piece -> ShuffleBuffers.release(piece.chunks()));
  }

  boolean isRoundOver() {
    return next == targets.size() && open.isEmpty();
  }

  private void copy(CopyAhead.Target target) {
    isCopying = true;
    int group = target.group();
    long sinceBatch = reachedByGroup.getOrDefault(group, -1L);
    long throughBatch = committed.getAsLong();
    checkpoint.finishCheckpointOf(group);
    context.lanes.run(
        context.laneOfGroup(group),
        scope,
        List.of(),
        lane -> copy(lane, target, sinceBatch, throughBatch),
        this::made,
        made -> ShuffleBuffers.release(made.piece().chunks()));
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

  private void made(Made made) {
    long sizeBytes = ShuffleBuffers.sizeBytes(made.piece().chunks());
    open.put(made.piece().reached(), sizeBytes);
    openBytes += sizeBytes;
    heldBack.add(made);
    next++;
    scope.after(
        restMs(made.tookNanos() / 1e6, sizeBytes * scope.world().recordScale()),
        () -> {
          isCopying = false;
          proceed();
        });
  }

  /**
   * At the full pace a copy takes half of a lane's time. At a lower one its bytes count too, since
   * sending them costs more than making them. Each round is quicker than the last, so that rounds
   * shrink however fast the state changes.
   */
  private long restMs(double tookMs, long sizeBytes) {
    double pace = share.getAsDouble() * StrictMath.pow(BalanceTuning.ROUND_QUICKENING, rounds);
    double fullMs = Math.max(2 * tookMs, (double) sizeBytes / BalanceTuning.COPY_BYTES_A_MS);
    double moreMs = fullMs * Math.max(0, 1 / pace - 1);
    return (long) (tookMs + Math.min(moreMs, BalanceTuning.LONGEST_COPY_REST_MS));
  }
}
