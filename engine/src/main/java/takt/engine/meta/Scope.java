package takt.engine.meta;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Loop;
import takt.base.World;

/**
 * The lifetime of a piece of protocol state. Once it is closed, its timers and callbacks do
 * nothing. Used on the loop.
 */
public final class Scope {
  private final World world;
  private final @Nullable Scope parent;
  private volatile boolean closed;

  public Scope(World world) {
    this(world, null);
  }

  private Scope(World world, @Nullable Scope parent) {
    this.world = world;
    this.parent = parent;
  }

  /** A scope that also ends when this one does. */
  public Scope child() {
    return new Scope(world, this);
  }

  public World world() {
    return world;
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

  public Runnable guard(Runnable task) {
    return () -> {
      if (isOpen()) {
        task.run();
      }
    };
  }

  public <T> Consumer<T> guarded(Consumer<T> callback) {
    return value -> {
      if (isOpen()) {
        callback.accept(value);
      }
    };
  }

  /** Runs a task on the loop. May be called on any thread. */
  public void execute(Runnable task) {
    world.loop().execute(guard(task));
  }

  public Loop.Timer after(long delayMs, Runnable task) {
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
}
