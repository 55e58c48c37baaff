package takt.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import takt.platform.Daemons;

/** Keeps several calls of a store under way, and gives their results in order. For one thread. */
final class StoreWindow<T> implements AutoCloseable {
  /** One connection to S3 carries 50 to 90 MB/s. */
  private static final int WIDTH = 8;

  /** Takes a call's result. */
  interface Taker<T> {
    void accept(T result) throws IOException;
  }

  private final Taker<T> taker;
  private final Deque<FutureTask<T>> open = new ArrayDeque<>();

  StoreWindow(Taker<T> taker) {
    this.taker = taker;
  }

  void add(Callable<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    Daemons.start("takt-export", task);
    open.add(task);
    takeAllBut(WIDTH - 1);
  }

  void finish() throws IOException {
    takeAllBut(0);
  }

  private void takeAllBut(int calls) throws IOException {
    while (open.size() > calls) {
      taker.accept(resultOf(open.remove()));
    }
  }

  private T resultOf(FutureTask<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  /** Waits for the calls that a failure has left, so that none lands after a clean-up. */
  @Override
  public void close() {
    for (FutureTask<T> task : open) {
      try {
        var unused = resultOf(task);
      } catch (IOException | RuntimeException e) {
        // The first failure is on its way to the caller.
      }
    }
  }
}
