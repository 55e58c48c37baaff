package takt.engine.meta;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.World;
import takt.runtime.JobFailedException;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * The lifetime of a piece of protocol state. Once it is closed, its timers and callbacks do
 * nothing. Used on the loop.
 */
public final class Scope {
  private static final long ABANDON_CHECK_MS = 500;

  private final World world;
  private final @Nullable Metastore metastore;
  private final @Nullable Scope parent;
  private final @Nullable Consumer<JobFailedException> onFailure;
  private final @Nullable Consumer<Throwable> onDefect;
  private volatile boolean closed;

  public Scope(World world) {
    this(world, null, null, null, null);
  }

  /** A scope whose work, and its children's, has another metastore than the world's. */
  public Scope(World world, Metastore metastore) {
    this(world, metastore, null, null, null);
  }

  private Scope(
      World world,
      @Nullable Metastore metastore,
      @Nullable Scope parent,
      @Nullable Consumer<JobFailedException> onFailure,
      @Nullable Consumer<Throwable> onDefect) {
    this.onDefect = onDefect;
    this.world = world;
    this.metastore = metastore;
    this.parent = parent;
    this.onFailure = onFailure;
  }

  /** A scope that also ends when this one does. */
  public Scope child() {
    return new Scope(world, metastore, this, onFailure, onDefect);
  }

  /** A child in whose callbacks a {@link JobFailedException} stops the job, not the node. */
  public Scope catching(Consumer<JobFailedException> handler) {
    return new Scope(world, metastore, this, handler, onDefect);
  }

  /**
   * A child for all that belongs to one job. Any other exception in its callbacks goes to the
   * handler, and does not stop the node. The handler must give up the state that the callback may
   * have left half changed.
   */
  public Scope containing(Consumer<Throwable> handler) {
    return new Scope(world, metastore, this, onFailure, handler);
  }

  /** Passes on an exception that work for this scope's job has met outside the scope. */
  public void met(Throwable defect) {
    Objects.requireNonNull(onDefect, "the scope contains nothing").accept(defect);
  }

  public World world() {
    return world;
  }

  public Metastore metastore() {
    return metastore == null ? world.metastore() : metastore;
  }

  /** May be asked on any thread. */
  public boolean isOpen() {
    return !closed && (parent == null || parent.isOpen());
  }

  public void close() {
    closed = true;
  }

  public long millis() {
    return world.loop().millis();
  }

  /** Runs a task now, unless the scope has ended. */
  public void run(Runnable task) {
    try {
      if (isOpen()) {
        task.run();
      }
    } catch (RuntimeException | LinkageError | StackOverflowError e) {
      if (onFailure != null && e instanceof JobFailedException failure) {
        onFailure.accept(failure);
      } else if (onDefect != null) {
        onDefect.accept(e);
      } else {
        throw e;
      }
    }
  }

  public Runnable guard(Runnable task) {
    return () -> run(task);
  }

  public <T> Consumer<T> guarded(Consumer<T> callback) {
    return value -> run(() -> callback.accept(value));
  }

  /** Runs a task on the loop. May be called on any thread. */
  public void execute(Runnable task) {
    world.loop().execute(guard(task));
  }

  public EventLoop.Timer after(long delayMs, Runnable task) {
    return world.loop().schedule(delayMs, guard(task));
  }

  /** Runs a task again and again, with a pause between runs. */
  public void every(long pauseMs, Runnable task) {
    after(
        pauseMs,
        () -> {
          task.run();
          every(pauseMs, task);
        });
  }

  /**
   * Fetches a block, and gives up soon after the scope ends. The bytes are only lent to the
   * callback.
   */
  public void fetch(Blocks blocks, BlockRef block, Consumer<ByteBuf> found) {
    Scope waiting = child();
    Blocks.Request request =
        blocks.get(
            block,
            bytes -> {
              waiting.close();
              run(() -> found.accept(bytes));
              bytes.release();
            });
    waiting.cancelWhenOver(request);
  }

  /** Like {@link #fetch}, for {@link Blocks#getParts}. */
  public void fetchParts(Blocks blocks, List<BlockPart> parts, Consumer<List<byte[]>> found) {
    Scope waiting = child();
    waiting.cancelWhenOver(
        blocks.getParts(
            parts,
            bytes -> {
              waiting.close();
              run(() -> found.accept(bytes));
            }));
  }

  private void cancelWhenOver(Blocks.Request request) {
    world
        .loop()
        .schedule(
            ABANDON_CHECK_MS,
            () -> {
              if (isOpen()) {
                cancelWhenOver(request);
              } else if (!closed) {
                request.cancel();
              }
            });
  }
}
