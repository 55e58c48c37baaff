package takt.engine.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.engine.commit.IndexParts;
import takt.engine.meta.Scope;
import takt.engine.policy.CheckpointTuning;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;
import takt.engine.protocol.Members;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.host.Lanes;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;
import takt.runtime.state.Chunks;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.placement.Shelves;

/**
 * Writes this worker's part of one checkpoint while batches run. Each lane saves its state in short
 * slices, which are paced so that the disks stay free for output, and fall in the worker's {@link
 * takt.engine.worker.batch.Lull}s as far as it has any. A checkpoint can outlast an attempt: it
 * pauses between attempts, and goes on in the next.
 */
public final class CheckpointTaker {
  private record Slice(List<ShuffleBuffer> chunks, boolean last) {}

  private record Put(Blocks.Request request, int sizeBytes) {}

  /** The attempt in which it writes. */
  private record Turn(
      AttemptContext context, BooleanSupplier behind, Consumer<IndexParts> atRoot) {}

  private final Scope scope;
  private final Lanes lanes;
  private final CheckpointOrder order;
  private final long lastDeltaBytes;

  /** The key groups whose chunks this worker is to store. */
  private final BitSet groups = new BitSet();

  private final Deque<Integer> idleLanes = new ArrayDeque<>();
  private final Map<BlockId, Put> open = new LinkedHashMap<>();
  private final NavigableMap<Integer, BlockRef> stored = new TreeMap<>();
  private @Nullable Turn turn;
  private int lanesLeft;
  private int chunks;

  /** How often {@link #begin} has been called. Each recovery begins the rebuilt key groups anew. */
  private int beginnings;

  private long deltaBytes;
  private long wholeBytes;

  /** The key groups that have added to either. */
  private final BitSet begunGroups = new BitSet();

  /** When the pace allows the next slice. */
  private double dueMs;

  private final Slowdown slowdown;

  /** When the checkpoint becomes overdue, and how far away that was when this turn began. */
  private long overdueAtMs;

  private long slowestSpreadMs;
  private long nextSeekMs = Long.MIN_VALUE;

  private EventLoop.Timer rest = EventLoop.Timer.NONE;

  /**
   * @param before this worker's previous checkpoint, from which the size of a delta is estimated
   */
  public CheckpointTaker(
      Scope scope, Lanes lanes, CheckpointOrder order, @Nullable CheckpointTaker before) {
    lastDeltaBytes =
        before == null ? 0 : before.isDelta() ? before.deltaBytes : before.lastDeltaBytes;
    slowdown = before == null ? new Slowdown() : before.slowdown;
    this.scope = scope;
    this.lanes = lanes;
    this.order = order;
  }

  public CheckpointOrder order() {
    return order;
  }

  public Control.Saving describe() {
    return new Control.Saving(order, groups.stream().toArray());
  }

  /**
   * Begins the checkpoint of these key groups. Call it before they run a batch after the
   * checkpoint's.
   */
  public void begin(BitSet[] groupsByLane) {
    beginnings++;
    Arrays.stream(groupsByLane).forEach(groups::or);
    lanes.changeAll(lane -> lane.beginCheckpoint(order.batch(), order::sinceBatchOf));
  }

  /** Forgets the chunks of key groups that are dropped or rebuilt. */
  public void forget(BitSet some) {
    groups.andNot(some);
    stored.values().removeIf(block -> some.get(Shelves.groupOf(block.id().shelf())));
    for (BlockId id :
        open.keySet().stream().filter(id -> some.get(Shelves.groupOf(id.shelf()))).toList()) {
      requireNonNull(open.remove(id)).request().cancel();
    }
  }

  /** Stores the rest of a key group at once, since it is about to leave its lane. */
  public void finish(AttemptContext context, int index, int group) {
    lanes.run(
        index,
        scope,
        List.of(),
        lane -> ChunkLists.of(into -> lane.finishCheckpoint(group, into)),
        made -> made.forEach(chunk -> put(context, chunk)),
        ShuffleBuffers::release);
  }

  public void abandon() {
    scope.close();
    turn = null;
    open.values().forEach(put -> put.request().cancel());
    lanes.changeAll(Lane::abandonCheckpoint);
  }

  /**
   * Writes until the checkpoint is done or the attempt ends. All its key groups must have run the
   * checkpoint's batch, and that must be committed.
   *
   * @param stepsIn whether this was its partner's work until now. It then gets the planned time and
   *     some grace however late it is, since each batch waits for it.
   */
  public void write(
      AttemptContext context,
      boolean stepsIn,
      BooleanSupplier behind,
      Consumer<IndexParts> atRoot) {
    turn = new Turn(context, behind, atRoot);
    slowdown.begin(context.localState.shuffleBackup().isHalfFull());
    context.lull.onBeginning(scope.guard(this::proceed));
    long beganAtMs = Math.max(order.atMs(), context.job.dueAtMs(order.batch()));
    // That lies ahead only if the cluster's time has been set back.
    long spentMs = Math.max(0, context.node.clock().millis() - beganAtMs);
    long leftMs = order.spreadMs() + CheckpointTuning.GRACE_MS - spentMs;
    paceFor(stepsIn ? Math.max(leftMs, order.spreadMs() + CheckpointTuning.LONE_GRACE_MS) : leftMs);
    lanesLeft = lanes.count();
    idleLanes.clear();
    IntStream.range(0, lanesLeft).forEach(idleLanes::add);
    proceed();
  }

  /** Makes up for no time that was lost so far. For a member that has just lost its partner. */
  void paceAnew() {
    dueMs = scope.millis();
    overdueAtMs = Math.max(overdueAtMs, scope.millis() + CheckpointTuning.LONE_GRACE_MS);
  }

  private void paceFor(long leftMs) {
    dueMs = scope.millis();
    slowestSpreadMs = Math.max(1, leftMs);
    overdueAtMs = scope.millis() + leftMs;
  }

  private boolean isDelta() {
    return order.sinceBatch() >= 0;
  }

  private void proceed() {
    Turn now = turn;
    if (now == null || !now.context().scope.isOpen()) {
      return;
    }
    if (lanesLeft == 0 && open.isEmpty()) {
      report(now);
    } else if (!idleLanes.isEmpty()
        && open.values().stream().mapToLong(Put::sizeBytes).sum()
            < CheckpointTuning.OPEN_BYTES_A_LANE * lanes.count() / scope.world().recordScale()) {
      sliceIfDue(now);
    }
  }

  private void sliceIfDue(Turn now) {
    // After two recoveries it is written flat out, or frequent losses could keep it from ever
    // finishing.
    if (order.spreadMs() == 0 || scope.millis() >= overdueAtMs || beginnings > 2) {
      sliceIdleLanes(now, CheckpointTuning.MAX_STEPS, true);
      return;
    }
    if (now.context().partner.copyComesFirst()) {
      dueMs = Math.max(dueMs, (double) scope.millis());
      restFor(CheckpointTuning.POLL_MS);
      return;
    }
    boolean isBehind = now.behind().getAsBoolean();
    // Partners hide what it costs. So it keeps to its plan, and only rests while the job is behind.
    double mostFactor =
        now.context().members.latest().areAllPaired()
            ? 1
            : (double) slowestSpreadMs / order.spreadMs();
    slowdown.look(scope.millis(), isBehind, mostFactor);
    dueMs = isBehind ? Math.max(dueMs, (double) scope.millis()) : dueMs;
    boolean awaitsLull =
        now.context().job.hasSchedule() && !isBehind && !now.context().lull.isNow();
    long aheadMs =
        (long) Math.ceil(dueMs - scope.millis())
            + (awaitsLull ? CheckpointTuning.LULL_PATIENCE_MS : 0);
    if (aheadMs > 0) {
      restFor(Math.min(aheadMs, CheckpointTuning.POLL_MS));
      return;
    }
    // A slice queues behind a busy lane's batches, so a checkpoint that lags takes larger ones.
    sliceIdleLanes(
        now,
        Math.min(CheckpointTuning.MAX_STEPS, 1 - aheadMs / CheckpointTuning.LAG_MS_A_STEP),
        false);
  }

  /**
   * @param flatOut whether a slice also takes as long as it has waited for its lane, so that the
   *     checkpoint gets half of an overloaded one
   */
  private void sliceIdleLanes(Turn now, long steps, boolean flatOut) {
    EventLoop loop = scope.world().loop();
    long askedNanos = loop.nanos();
    while (!idleLanes.isEmpty()) {
      int index = idleLanes.remove();
      lanes.run(
          index,
          scope,
          List.of(),
          lane -> slice(lane, steps + (flatOut ? (loop.nanos() - askedNanos) / 1_000_000 : 0)),
          slice -> store(now.context(), index, slice),
          slice -> ShuffleBuffers.release(slice.chunks()));
    }
  }

  private void restFor(long ms) {
    rest.cancel();
    rest = scope.after(ms, this::proceed);
  }

  private static Slice slice(Lane lane, long steps) {
    boolean[] last = {false};
    List<ShuffleBuffer> chunks =
        ChunkLists.of(
            into -> {
              for (int step = 0;
                  step < steps && !last[0] && into.sizeBytes() < CheckpointTuning.MAX_SLICE_BYTES;
                  step++) {
                last[0] = lane.continueCheckpoint(into);
              }
            });
    return new Slice(chunks, last[0]);
  }

  private void store(AttemptContext context, int lane, Slice slice) {
    pace(context, ShuffleBuffers.sizeBytes(slice.chunks()));
    slice.chunks().forEach(chunk -> put(context, chunk));
    if (slice.last()) {
      lanesLeft--;
    } else {
      idleLanes.add(lane);
    }
    proceed();
  }

  private void pace(AttemptContext context, long sizeBytes) {
    if (order.spreadMs() > 0 && sizeBytes > 0) {
      double spreadMs = Math.min(slowdown.factor() * order.spreadMs(), (double) slowestSpreadMs);
      dueMs += sizeBytes / bytesAMs(expectedBytes(context), spreadMs);
    }
  }

  /**
   * The expected size of this worker's part. It is worked out again for each slice, since key
   * groups that were just rebuilt have not been measured yet.
   */
  private long expectedBytes(AttemptContext context) {
    // Stored state takes about a third of the room of its tables, and as much as it does on disk.
    double shrinking = (1 + 2 * context.node.stateRoom().shareOnDisk()) / 3;
    IntPredicate isWhole = order.rewritten()::has;
    long whole = (long) (shrinking * context.localState.sizeBytes(isWhole));
    long other = (long) (shrinking * context.localState.sizeBytes(group -> true)) - whole;
    long delta = lastDeltaBytes > 0 ? Math.min(other, 2 * lastDeltaBytes) : other;
    // A few large key groups that are only begun would make the whole ones seem too small.
    return Math.max(whole, corrected(whole, wholeBytes, isWhole))
        + corrected(delta, deltaBytes, isWhole.negate());
  }

  /** The key groups of a kind that are done soon show how far a guess at all of them is off. */
  private long corrected(long guessedBytes, long writtenBytes, IntPredicate kind) {
    double all = Math.max(1, groups.stream().filter(kind).count());
    long begun = begunGroups.stream().filter(kind).count();
    double weight = CheckpointTuning.GUESS_WEIGHT;
    return (long) ((writtenBytes + weight * guessedBytes) / (begun / all + weight));
  }

  private double bytesAMs(long expectedBytes, double spreadMs) {
    double least = (double) CheckpointTuning.MIN_BYTES_A_MS / scope.world().recordScale();
    return Math.max(least, expectedBytes / spreadMs);
  }

  private void put(AttemptContext context, ShuffleBuffer chunk) {
    int group = chunk.lane();
    if (!groups.get(group)) {
      chunk.bytes().release();
      return;
    }
    begunGroups.set(group);
    if (order.rewritten().has(group)) {
      wholeBytes += chunk.bytes().readableBytes();
    } else {
      deltaBytes += chunk.bytes().readableBytes();
    }
    // Partners may both save a key group, and cut it into other chunks.
    int number =
        context.layout.isPaired() ? Members.SIDES * chunks++ + context.members.side() : chunks++;
    BlockId id =
        context.blockId(
            BlockId.Kind.CHECKPOINT,
            order.batch(),
            Shelves.ofGroup(group, order.sideOf(group)),
            number | (Chunks.hasRuns(chunk.bytes()) ? BlockId.BORROWABLE : 0));
    // No earlier state leads to this one, so the other side has nothing to fall back on.
    if (context.job.acceptsReplay()) {
      put(context, id.mirror(), chunk.bytes().retainedDuplicate(), block -> {});
    }
    put(context, id, chunk.bytes(), block -> stored.put(number, block));
  }

  private void put(AttemptContext context, BlockId id, ByteBuf bytes, Consumer<BlockRef> durable) {
    int sizeBytes = bytes.readableBytes();
    Runnable copied =
        () -> {
          open.remove(id);
          proceed();
        };
    open.put(id, new Put(context.node.blocks().put(id, bytes, durable, copied), sizeBytes));
  }

  private void report(Turn now) {
    if (!now.context().puts.outputCopiedThrough(order.batch())
        || !now.context().partner.hasCopiesThrough(order.batch())) {
      if (scope.millis() >= Math.max(overdueAtMs, nextSeekMs)) {
        nextSeekMs = scope.millis() + CheckpointTuning.SEEK_OUTPUT_MS;
        now.context().puts.seekOutputThrough(order.batch());
      }
      restFor(CheckpointTuning.POLL_MS);
      return;
    }
    turn = null;
    passUp(now.context(), order, IndexParts.of(List.copyOf(stored.values()), order), now.atRoot());
  }

  /** Merges a place's list of chunks with those of its children, and passes that on. */
  static void passUp(
      AttemptContext context, CheckpointOrder order, IndexParts own, Consumer<IndexParts> atRoot) {
    context.tree.gather(
        FrameKeys.checkpoint(order.batch()),
        IndexParts.class,
        own,
        (parts, link) -> IndexParts.merge(parts),
        atRoot);
  }
}
