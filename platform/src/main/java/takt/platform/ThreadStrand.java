package takt.platform;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import takt.base.Strand;

/** A strand on a thread of its own. While that thread spins, giving it a task is no system call. */
final class ThreadStrand implements Strand {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final NettyLoop loop;
  private final Consumer<Strand> onEnd;
  private final Thread thread;
  private volatile boolean sleeping;
  private volatile boolean closed;

  ThreadStrand(String name, NettyLoop loop, Consumer<Strand> onEnd) {
    this.loop = loop;
    this.onEnd = onEnd;
    thread = NettyLoop.threads(name).newThread(this::work);
  }

  void start() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
      if (sleeping) {
        LockSupport.unpark(thread);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void work() {
    Spinner spinner = new Spinner();
    while (!closed || !tasks.isEmpty()) {
      Runnable task = tasks.poll();
      if (task == null) {
        awaitTask(spinner);
      } else {
        loop.guarded(task);
        Thread.interrupted(); // What a job's code left set would break the next task's I/O.
      }
    }
    onEnd.accept(this);
  }

  private void awaitTask(Spinner spinner) {
    spinner.idle();
    while (tasks.isEmpty() && !closed) {
      if (!spinner.spin()) {
        sleep();
      }
    }
    spinner.woken();
  }

  private void sleep() {
    sleeping = true;
    if (tasks.isEmpty()) {
      LockSupport.park(this);
      Thread.interrupted();
    }
    sleeping = false;
  }
}
