package takt.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few requests at a time do something costly. The others queue, for a while. A client that
 * has stopped reading keeps its turn only until another needs it.
 */
final class Turns {
  private static final long LOOK_MS = 100;
  private static final int SLICE_BYTES = 16 << 10;

  final class Turn implements AutoCloseable {
    private @Nullable Thread writer;
    private long writingSinceNanos;

    /** The stream to the client. Its connection is cut if the turn is taken away. */
    OutputStream watch(OutputStream out) {
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          watched(() -> out.write(value));
        }

        @Override
        public void write(byte[] bytes, int start, int count) throws IOException {
          for (int done = 0; done < count; done += SLICE_BYTES) {
            int from = done;
            watched(() -> out.write(bytes, start + from, Math.min(SLICE_BYTES, count - from)));
          }
        }

        @Override
        public void flush() throws IOException {
          watched(out::flush);
        }
      };
    }

    @Override
    public void close() {
      held.remove(this);
      free.release();
    }

    private void watched(IORunnable write) throws IOException {
      noteWriter(Thread.currentThread());
      try {
        write.run();
      } finally {
        noteWriter(null);
      }
    }

    private synchronized void noteWriter(@Nullable Thread thread) {
      writer = thread;
      writingSinceNanos = System.nanoTime();
    }

    /** An interrupt closes the socket on which a thread is blocked. */
    private synchronized boolean cutIfUnread() {
      if (writer == null || System.nanoTime() - writingSinceNanos < patience.toNanos() / 2) {
        return false;
      }
      writer.interrupt();
      writer = null;
      return true;
    }
  }

  private final Semaphore free;
  private final Set<Turn> held = ConcurrentHashMap.newKeySet();
  private final Duration patience;
  private final String refusal;

  Turns(int count, Duration patience, String refusal) {
    free = new Semaphore(count, true);
    this.patience = patience;
    this.refusal = refusal;
  }

  /** Waits for a turn, or throws {@link HttpError}. */
  Turn take() {
    try {
      for (long waitedMs = 0; waitedMs < patience.toMillis(); waitedMs += LOOK_MS) {
        if (free.tryAcquire(LOOK_MS, TimeUnit.MILLISECONDS)) {
          Turn turn = new Turn();
          held.add(turn);
          return turn;
        }
        boolean unused = held.stream().anyMatch(Turn::cutIfUnread);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new HttpError(503, refusal);
  }
}
