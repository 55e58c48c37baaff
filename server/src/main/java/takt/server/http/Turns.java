package takt.server.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Lets a few requests at a time do something costly. The others queue, for a while. */
final class Turns {
  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore free;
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
      if (free.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS)) {
        return free::release;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new HttpError(503, refusal);
  }
}
