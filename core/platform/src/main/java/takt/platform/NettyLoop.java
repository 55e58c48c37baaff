package takt.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Instant;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import takt.base.EventLoop;

/** The loop, which is also the Netty event loop that serves all of the node's sockets. */
final class NettyLoop implements EventLoop {
  /** How long tasks may keep the loop from its sockets and timers. Netty's default is a second. */
  private static final long TASK_QUANTUM_MS = 1;

  private final Spinner spinner = new Spinner();
  private final SingleThreadIoEventLoop events;
  private final Consumer<Throwable> onFailure;
  private volatile boolean stopped;
  private boolean slept;

  NettyLoop(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    events =
        new SingleThreadIoEventLoop(
            null,
            threads("loop"),
            Epoll.isAvailable()
                ? EpollIoHandler.newFactory(0, () -> this::select)
                : NioIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MS) {
          /** After an error outside a task, Netty would only log it and close every socket. */
          @Override
          protected void run() {
            try {
              super.run();
            } catch (Throwable e) {
              fail(e);
            }
          }
        };
  }

  /** Daemon threads that have a cache in Netty's buffer pool. */
  static ThreadFactory threads(String name) {
    return task -> {
      Thread thread = new FastThreadLocalThread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /**
   * Netty asks before each look at the sockets. The answer is how many are ready, or to sleep. A
   * timer may be late by one spin.
   */
  private int select(IntSupplier pollSockets, boolean hasTasks) throws Exception {
    if (slept) {
      slept = false;
      spinner.woken();
    }
    if (hasTasks) {
      return pollSockets.get();
    }
    spinner.idle();
    while (spinner.spin()) {
      int ready = pollSockets.get();
      if (ready > 0 || events.pendingTasks() > 0) {
        spinner.woken();
        return ready;
      }
    }
    slept = true;
    return SelectStrategy.SELECT;
  }

  IoEventLoop events() {
    return events;
  }

  /** Runs a task on the calling thread. After one has thrown, none runs again. */
  void guarded(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    }
  }

  void fail(Throwable cause) {
    synchronized (this) {
      if (stopped) {
        return;
      }
      stopped = true;
    }
    onFailure.accept(cause);
  }

  @Override
  public void execute(Runnable task) {
    try {
      events.execute(() -> guarded(task));
    } catch (RejectedExecutionException e) {
      fail(e); // Does nothing if the loop was closed.
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    if (stopped) {
      return Timer.NONE;
    }
    Future<?> timer = events.schedule(() -> guarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Runs a last task on the loop, closes its sockets and ends its thread. */
  void close(Runnable last) {
    stopped = true;
    if (events.isShuttingDown()) {
      return;
    }
    events.execute(last);
    Future<?> ended = events.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!events.inEventLoop()) {
      ended.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
