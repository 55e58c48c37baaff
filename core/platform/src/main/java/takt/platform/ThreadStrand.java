package takt.platform;

import java.util.Arrays;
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
  private long begun;
  private volatile long running;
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

  @Override
  public long task() {
    return running;
  }

  @Override
  public String placeInJob() {
    return placeInJob(thread.getStackTrace());
  }

  static String placeInJob(StackTraceElement[] calls) {
    return Arrays.stream(calls)
        .filter(call -> JOB_LOADER.equals(call.getClassLoaderName()))
        .findFirst()
        .map(
            call ->
                "%s.%s(%s:%d)"
                    .formatted(
                        call.getClassName(),
                        call.getMethodName(),
                        call.getFileName(),
                        call.getLineNumber()))
        .orElse("");
  }

  @Override
  public void onEndByJob(Consumer<String> handler) {
    JobEnds.divert(thread, handler);
  }

  @Override
  public synchronized void interrupt(long task) {
    if (running == task) {
      thread.interrupt();
    }
  }

  @Override
  public void endByRestart(String why) {
    Restart.now(why);
  }

  private synchronized void endTask() {
    running = 0;
    Thread.interrupted(); // An interrupt that is left set would break the next task's I/O.
  }

  private void work() {
    Spinner spinner = new Spinner();
    while (!closed || !tasks.isEmpty()) {
      Runnable task = tasks.poll();
      if (task == null) {
        awaitTask(spinner);
      } else {
        running = ++begun;
        loop.guarded(task);
        endTask();
      }
    }
    JobEnds.forget(thread);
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
