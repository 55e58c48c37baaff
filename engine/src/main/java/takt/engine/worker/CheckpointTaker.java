package takt.engine.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import takt.engine.commit.Progress;
import takt.engine.log.Checkpoint;
import takt.engine.shuffle.Keys;
import takt.engine.shuffle.Parcels;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * Takes this worker's part of one checkpoint beside the work: a slice on a lane at a time, paced so
 * that its writes leave the disks free for output.
 */
final class CheckpointTaker {
  /** Chunks that may be on their way to their holders before the next slice waits. */
  private static final long OPEN_BYTES = 2 << 20;

  private static final long MIN_BYTES_A_MS = 2000;
  private static final long LAG_MS_A_STEP = 500;
  private static final long MAX_STEPS = 3;

  /** Writing pauses while the job is behind its schedule, but not for ever. */
  private static final long GIVE_WAY_MS = 100;

  private static final long MAX_GIVE_WAY_MS = 10_000;
  private static final long OUTPUT_POLL_MS = 50;

  private record Slice(List<Parcel> chunks, boolean last) {}

  private final Site site;
  private final Progress.Order order;
  private final BooleanSupplier behind;
  private final Consumer<Checkpoint.Index> atRoot;
  private final Deque<Integer> idleLanes = new ArrayDeque<>();
  private final NavigableMap<Integer, BlockRef> stored = new TreeMap<>();
  private int lanesLeft;
  private int chunks;
  private long openBytes;
  private long writtenBytes;
  private long bytesAMs;
  private long startedMs;
  private long gaveWayMs;
  private boolean started;
  private boolean resting;

  CheckpointTaker(
      Site site, Progress.Order order, BooleanSupplier behind, Consumer<Checkpoint.Index> atRoot) {
    this.behind = behind;
    this.site = site;
    this.order = order;
    this.atRoot = atRoot;
    site.lanes.changeAll(lane -> lane.beginCheckpoint(order.batch(), order.sinceBatch()));
    site.holdings.kept().checkpointOrdered(order.batch());
  }

  long batch() {
    return order.batch();
  }

  /** Starts to write, now that the batch is committed. */
  void write() {
    if (started) {
      return;
    }
    started = true;
    startedMs = site.scope.millis();
    // Stored state takes about a third of the room of its tables.
    long expectedBytes = Arrays.stream(site.holdings.load().stateBytes()).sum() / 3;
    bytesAMs =
        order.spreadMs() == 0
            ? Long.MAX_VALUE
            : Math.max(MIN_BYTES_A_MS, expectedBytes / order.spreadMs());
    lanesLeft = site.lanes.count();
    IntStream.range(0, lanesLeft).forEach(idleLanes::add);
    proceed();
  }

  private void proceed() {
    if (resting || idleLanes.isEmpty() || openBytes >= OPEN_BYTES * site.lanes.count()) {
      return;
    }
    if (order.spreadMs() > 0 && gaveWayMs < MAX_GIVE_WAY_MS && behind.getAsBoolean()) {
      gaveWayMs += GIVE_WAY_MS;
      startedMs = Math.max(startedMs, site.scope.millis() - writtenBytes / bytesAMs) + GIVE_WAY_MS;
    }
    long aheadMs = startedMs + writtenBytes / bytesAMs - site.scope.millis();
    if (aheadMs > 0) {
      resting = true;
      site.scope.after(
          aheadMs,
          () -> {
            resting = false;
            proceed();
          });
      return;
    }
    // A slice queues behind a busy lane's batches, so a checkpoint that lags takes larger ones.
    long steps = Math.min(MAX_STEPS, 1 - aheadMs / LAG_MS_A_STEP);
    while (!idleLanes.isEmpty()) {
      int index = idleLanes.remove();
      site.lanes.run(
          index,
          site.scope,
          List.of(),
          lane -> slice(lane, steps),
          slice -> store(index, slice),
          slice -> Parcels.release(slice.chunks()));
    }
  }

  private static Slice slice(Lane lane, long steps) {
    List<Parcel> chunks = new ArrayList<>();
    boolean last = false;
    for (int step = 0; step < steps && !last; step++) {
      last = lane.continueCheckpoint((group, chunk) -> chunks.add(new Parcel(group, chunk)));
    }
    return new Slice(chunks, last);
  }

  private void store(int lane, Slice slice) {
    for (Parcel chunk : slice.chunks()) {
      int index = chunks++;
      int sizeBytes = chunk.bytes().readableBytes();
      openBytes += sizeBytes;
      writtenBytes += sizeBytes;
      BlockId id = site.blockId(BlockId.Kind.CHECKPOINT, order.batch(), chunk.lane(), index);
      site.puts.put(
          id,
          chunk.bytes(),
          block -> {},
          site.scope.guarded(
              block -> {
                stored.put(index, block);
                openBytes -= sizeBytes;
                proceedOrReport();
              }));
    }
    if (slice.last()) {
      lanesLeft--;
    } else {
      idleLanes.add(lane);
    }
    proceedOrReport();
  }

  private void proceedOrReport() {
    if (lanesLeft > 0 || stored.size() < chunks) {
      proceed();
    } else if (!site.puts.outputCopiedThrough(order.batch())) {
      site.scope.after(OUTPUT_POLL_MS, this::proceedOrReport);
    } else {
      site.tree.gather(
          Keys.checkpoint(order.batch()),
          Checkpoint.Index.class,
          new Checkpoint.Index(List.copyOf(stored.values())),
          (parts, link) ->
              new Checkpoint.Index(parts.stream().flatMap(part -> part.chunks().stream()).toList()),
          atRoot);
    }
  }
}
