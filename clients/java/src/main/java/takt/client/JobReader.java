package takt.client;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.World;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * A job's committed batches, each once and in order, with their rows. It needs no coordinator, and
 * waits out any failure. For one thread, which is not the loop; any thread may close it.
 *
 * <pre>{@code
 * try (JobReader reader = client.read("payments", Reading.from(0).following(true))) {
 *   RowReader row = new RowReader(reader.output("decisions"));
 *   while (reader.next() != null) {
 *     reader.forEachRow(row, r -> System.out.println(r.values()));
 *   }
 * }
 * }</pre>
 */
public final class JobReader implements AutoCloseable {
  /** The prefetcher hears of what is consumed in steps of this much, or once nothing is left. */
  private static final long TELL_BYTES = 4 << 20;

  /** Rows are held as they came, in a cursor's buffer, and as its texts. */
  private static final int COPIES_OF_ROWS = 3;

  private final World world;
  private final Room.Part roomOfRows;
  private final Blocks blocks;
  private final boolean follows;
  private final Scope scope;
  private final JobRecord job;

  /** Bounded by the prefetcher. */
  private final BlockingQueue<ReadItem> items = new LinkedBlockingQueue<>();

  private final List<BiConsumer<BlockRef, byte[]>> fetchListeners = new CopyOnWriteArrayList<>();

  /** Used on the loop. */
  private @Nullable BlockPrefetcher prefetcher;

  private ReadItem.@Nullable Start current;
  private @Nullable ReadItem peeked;
  private @Nullable LargeBlock large;
  private @Nullable String onlyOutput;
  private long taken;
  private int piecesLeft;
  private @Nullable BlockRef lastBlock;
  private long consumedBytes;
  private ReadItem.@Nullable End end;
  private long patienceNanos = Long.MAX_VALUE;

  /**
   * Starts to prefetch.
   *
   * @param blocks must be kept up to date with the roster
   */
  public JobReader(World world, Blocks blocks, JobRecord job, Reading reading) {
    this(world, blocks, job, reading, ReadBounds.ALONE);
  }

  JobReader(World world, Blocks blocks, JobRecord job, Reading reading, ReadBounds bounds) {
    roomOfRows = bounds.room().part();
    this.world = world;
    this.blocks = blocks;
    this.job = job;
    follows = reading.follow();
    // A worker reads so too, for a sink, and must outlive a log that cannot be read.
    scope = new Scope(world).containing(defect -> abort(Waits.failed(defect)));
    scope.execute(
        () ->
            prefetcher =
                new BlockPrefetcher(
                    scope, blocks, job, reading, bounds, this::fetched, items::add));
  }

  /** The job as it stood when the reader was opened. */
  public JobRecord job() {
    return job;
  }

  /** Has a call throw {@link UnavailableException} once it has waited this long for more. */
  public void giveUpAfter(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /** The columns of an output whose rows are kept. */
  public OutputSchema output(String name) {

    if (job.spec().sink().equals(Endpoint.DISCARD)) {
      throw new NotFoundException(
          "job '"
              + job.spec().name()
              + "' keeps no rows, as its sink is 'discard'; only its batches can be read");
    }
    return outputOf(job, name);
  }

  /** Like {@link #output}, and from now on the rows of other outputs may be left out. */
  public OutputSchema narrowTo(String output) {
    OutputSchema schema = output(output);
    onlyOutput = output;
    return schema;
  }

  /** The columns of one of a job's outputs, or a {@link NotFoundException} that lists them. */
  public static OutputSchema outputOf(JobRecord job, String name) {
    List<OutputSchema> outputs = job.traits().outputs();
    String jobName = job.spec().name();
    return outputs.stream()
        .filter(output -> output.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new NotFoundException(
                    "job '%s' has no output '%s'; its outputs are %s"
                        .formatted(
                            jobName, name, outputs.stream().map(OutputSchema::name).toList())));
  }

  /**
   * Waits for the next batch, and passes over any rows left of the one before.
   *
   * @return null after the last
   * @throws NotFoundException if retention overtakes the reader, or the job is deleted
   * @throws JobFailure after the last batch of a followed job that has failed
   */
  public @Nullable Batch next() {
    while (piecesLeft > 0 || large != null) {
      nextRows();
    }
    if (current == null || taken == current.count()) {
      if (!(take() instanceof ReadItem.Start start)) {
        return null;
      }
      current = start;
      taken = 0;
      piecesLeft = start.pieces();
    }
    return current.batch(taken++);
  }

  /**
   * Waits for more rows of the current batch. They are of any outputs, and for {@link
   * RowReader#open}.
   *
   * @return null after the batch's last
   */
  public byte @Nullable [] nextRows() {
    if (large != null) {
      return nextOf(large);
    } else if (piecesLeft == 0) {
      return null;
    }
    ReadItem piece = take();
    piecesLeft--; // Only now, since an interrupted wait takes nothing.
    if (piece instanceof ReadItem.Rows rows) {
      reserveRows(rows.bytes().length);
      lastBlock = rows.block();
      return rows.bytes();
    }
    BlockRef block = ((ReadItem.Large) piece).block();
    lastBlock = null;
    LargeBlock opened =
        new LargeBlock(world.loop(), blocks, block, Duration.ofNanos(patienceNanos));
    if (onlyOutput != null) {
      opened.keepOnly(onlyOutput);
    }
    return nextOf(opened);
  }

  private byte[] nextOf(LargeBlock block) {
    byte[] rows = block.next(this::reserveRows);
    large = block.hasMore() ? block : null;
    return rows;
  }

  private void reserveRows(long sizeBytes) {
    roomOfRows.growTo(COPIES_OF_ROWS * sizeBytes);
  }

  static UnavailableException outOfReach(String what, Duration patience) {
    return new UnavailableException(
        "%s has been out of reach for %d s; check with 'takt status' that the workers and the metastore run"
            .formatted(what, patience.toSeconds()));
  }

  /** Runs a task on the loop, once that has read what its sockets hold. */
  void afterReceiving(Runnable task) {
    scope.execute(task);
  }

  /** The block whose rows {@link #nextRows} gave last, if they were a block's. */
  @Nullable BlockRef lastBlock() {
    return lastBlock;
  }

  /**
   * Has listeners hear, on the loop, of a follower's blocks before their turn: those that are
   * pushed ahead of their commit, and those that it fetches.
   *
   * @return what ends that, on any thread
   */
  Runnable onBlocks(BiConsumer<BlockRef, byte[]> pushed, BiConsumer<BlockRef, byte[]> fetched) {
    if (!follows) {
      return () -> {};
    }
    fetchListeners.add(fetched);
    CompletableFuture<Blocks.Request> listening =
        CompletableFuture.supplyAsync(() -> blocks.onPush(job.id(), pushed), world.loop());
    return () -> {
      fetchListeners.remove(fetched);
      world.loop().execute(() -> listening.join().cancel());
    };
  }

  private void fetched(BlockRef block, byte[] rows) {
    fetchListeners.forEach(listener -> listener.accept(block, rows));
  }

  /** Moves a cursor over those rows of the current batch that belong to its output. */
  public void forEachRow(RowReader row, Consumer<RowReader> action) {
    for (byte[] bytes = nextRows(); bytes != null; bytes = nextRows()) {
      row.open(bytes);
      while (row.next()) {
        action.accept(row);
      }
    }
  }

  /** How long ago this reader learned that the current batch is committed. */
  public Duration sinceCommitSeen() {
    ReadItem.Start batch = Objects.requireNonNull(current, "no batch has been read");
    return Duration.ofNanos(world.loop().nanos() - batch.seenAtNanos());
  }

  /** Whether {@link #next} would have to wait, once the current batch's rows are read. */
  public boolean isCaughtUp() {
    return (current == null || taken == current.count()) && peeked == null && items.isEmpty();
  }

  /**
   * Waits until {@link #next} need not, for this long at most, and says whether that is so. Call it
   * once the current batch's rows are read.
   */
  public boolean awaitNext(Duration limit) {
    if (isCaughtUp()) {
      try {
        peeked = items.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        throw Waits.interrupted(e);
      }
    }
    return !isCaughtUp();
  }

  /** Whether the next batch has been fetched with all its rows, once the current one's are read. */
  public boolean hasWholeBatch() {
    peeked = peeked != null ? peeked : items.poll();
    return peeked instanceof ReadItem.Start start && items.size() >= start.pieces();
  }

  /** Passes over the rest of a run of empty batches, and gives the number of the last. */
  public long skipRun() {
    ReadItem.Start run = Objects.requireNonNull(current, "no batch has been read");
    taken = run.count();
    return run.batch(taken - 1).number();
  }

  @Override
  public void close() {
    abort(new TaktException("the reader of job '" + job.spec().name() + "' is closed"));
  }

  boolean isOpen() {
    return scope.isOpen();
  }

  /** Has the reading thread fail once it has taken what is prefetched. */
  void abort(TaktException cause) {
    if (!scope.isOpen()) {
      return;
    }
    scope.close();
    items.add(new ReadItem.End(cause));
    world
        .loop()
        .execute(
            () -> {
              if (prefetcher != null) {
                prefetcher.close();
              }
            });
  }

  private ReadItem take() {
    ReadItem item = end != null ? end : dequeue();
    if (item instanceof ReadItem.End last) {
      end = last;
      if (last.failure() != null) {
        throw last.failure();
      }
    }
    return item;
  }

  private ReadItem dequeue() {
    ReadItem item;
    try {
      item = peeked != null ? peeked : items.poll(patienceNanos, TimeUnit.NANOSECONDS);
      peeked = null;
    } catch (InterruptedException e) {
      throw Waits.interrupted(e);
    }
    if (item == null) {
      return new ReadItem.End(
          outOfReach(
              "the next output of job '" + job.spec().name() + "'",
              Duration.ofNanos(patienceNanos)));
    }
    consumedBytes += item.weightBytes();
    if (scope.isOpen() && (consumedBytes >= TELL_BYTES || items.isEmpty())) {
      long weightBytes = consumedBytes;
      consumedBytes = 0;
      scope.execute(
          () -> {
            if (prefetcher != null) {
              prefetcher.consumed(weightBytes);
            }
          });
    }
    return item;
  }
}
