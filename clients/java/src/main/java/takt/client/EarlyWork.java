package takt.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.platform.Daemons;
import takt.store.BlockRef;

/**
 * Decodes or encodes a follower's rows on several threads: while their commit is still on its way,
 * or in a backlog as they are fetched. The work must have no other effect than its result, since it
 * also gets rows that are never committed. A result is given out only for the very bytes that a
 * committed batch names.
 *
 * <pre>{@code
 * for (byte[] rows = reader.nextRows(); rows != null; rows = reader.nextRows()) {
 *   Summary summary = early.take();
 *   show(summary != null ? summary : summarize(rows));
 * }
 * }</pre>
 *
 * @param <T> what is made of one block's rows
 */
public final class EarlyWork<T> implements AutoCloseable {
  /** No work is taken on or begun while the rows and results that wait weigh this much. */
  private static final long MAX_BYTES = 64 << 20;

  /** Pushes leave room for fetched blocks, which a follower that is behind needs sooner. */
  private static final long MAX_BYTES_FOR_PUSHES = MAX_BYTES / 2;

  private static final int MAX_THREADS = 8;

  /** Blocks that come together are handed over up to this size, since waking a thread is slow. */
  private static final int BUNDLE_BYTES = 32 << 10;

  private final JobReader reader;
  private final ThreadLocal<Function<byte[], T>> work;
  private final ToLongFunction<T> sizeBytes;
  private final ExecutorService threads;
  private final Runnable stopListening;

  // Guarded by this.
  private final NavigableMap<Long, Map<BlockRef, Task>> byBatch = new TreeMap<>();
  private long heldBytes;
  private long oldestBatch;
  private List<Task> bundle = new ArrayList<>();
  private long bundleBytes;

  /**
   * Starts to work ahead, if the reader follows its job.
   *
   * @param work makes a function for one thread, which must not change the bytes that it is given
   * @param sizeBytes about how much memory a result takes
   */
  public EarlyWork(
      JobReader reader, Supplier<Function<byte[], T>> work, ToLongFunction<T> sizeBytes) {
    this.reader = reader;
    this.work = ThreadLocal.withInitial(work);
    this.sizeBytes = sizeBytes;
    // One core is left to the loop, which receives the rows and the commit.
    int cores = Runtime.getRuntime().availableProcessors();
    threads =
        Executors.newFixedThreadPool(
            Math.max(1, Math.min(MAX_THREADS, cores - 1)), Daemons.named("early"));
    stopListening = reader.onBlocks(this::pushed, this::fetched);
  }

  /**
   * What was made of the rows that {@link JobReader#nextRows} gave last. For the reader's thread.
   *
   * @return null if the reader does not follow, there was no room, or the work threw
   */
  public @Nullable T take() {
    BlockRef block = reader.lastBlock();
    Task task = block == null ? null : remove(block);
    if (task == null) {
      return null;
    }
    task.run();
    return task.result.join();
  }

  @Override
  public synchronized void close() {
    stopListening.run();
    dropBefore(Long.MAX_VALUE);
    threads.shutdownNow();
  }

  private synchronized void pushed(BlockRef block, byte[] rows) {
    if (heldBytes < MAX_BYTES_FOR_PUSHES) {
      add(block, rows, rows.length);
    }
  }

  /** The reader holds these rows anyway, within its own bound. */
  private void fetched(BlockRef block, byte[] rows) {
    add(block, rows, 0);
  }

  private synchronized void add(BlockRef block, byte[] rows, long rowsWeightBytes) {
    long batch = block.id().batch();
    Task task = new Task(rows);
    if (batch >= oldestBatch
        && heldBytes < MAX_BYTES
        && byBatch.computeIfAbsent(batch, b -> new HashMap<>()).putIfAbsent(block, task) == null) {
      task.weigh(ReadItem.OVERHEAD_BYTES + rowsWeightBytes);
      bundle.add(task);
      bundleBytes += rows.length;
      if (bundleBytes >= BUNDLE_BYTES) {
        handOver();
      } else if (bundle.size() == 1) {
        reader.afterReceiving(this::handOver);
      }
    }
  }

  private synchronized void handOver() {
    List<Task> tasks = bundle;
    if (!tasks.isEmpty() && !threads.isShutdown()) {
      bundle = new ArrayList<>();
      bundleBytes = 0;
      threads.execute(() -> tasks.forEach(Task::runIfWanted));
    }
  }

  private synchronized @Nullable Task remove(BlockRef block) {
    dropBefore(block.id().batch());
    Map<BlockRef, Task> tasks = byBatch.get(block.id().batch());
    Task task = tasks == null ? null : tasks.remove(block);
    if (task != null) {
      task.leave();
    }
    return task;
  }

  private void dropBefore(long batch) {
    oldestBatch = Math.max(oldestBatch, batch);
    while (!byBatch.isEmpty() && byBatch.firstKey() < batch) {
      byBatch.pollFirstEntry().getValue().values().forEach(Task::leave);
    }
  }

  private final class Task {
    final CompletableFuture<@Nullable T> result = new CompletableFuture<>();
    private final AtomicBoolean begun = new AtomicBoolean();
    private final byte[] rows;
    private long weightBytes;
    private boolean hasLeft;

    Task(byte[] rows) {
      this.rows = rows;
    }

    void runIfWanted() {
      synchronized (EarlyWork.this) {
        if (hasLeft) {
          return;
        }
        if (heldBytes >= MAX_BYTES) {
          giveUp();
          return;
        }
      }
      run();
    }

    /** Does nothing if another thread has begun. */
    void run() {
      if (begun.getAndSet(true)) {
        return;
      }
      T made = null;
      try {
        made = work.get().apply(rows);
        weigh(sizeBytes.applyAsLong(made));
      } catch (RuntimeException e) {
        // If these rows are committed, the caller meets the failure in its own turn.
        work.remove();
      } finally {
        result.complete(made);
      }
    }

    private void giveUp() {
      if (!begun.getAndSet(true)) {
        result.complete(null);
      }
    }

    void weigh(long moreBytes) {
      synchronized (EarlyWork.this) {
        if (!hasLeft) {
          weightBytes += moreBytes;
          heldBytes += moreBytes;
        }
      }
    }

    /** Called with the lock. */
    void leave() {
      hasLeft = true;
      heldBytes -= weightBytes;
    }
  }
}
