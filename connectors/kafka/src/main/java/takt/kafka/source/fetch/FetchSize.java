package takt.kafka.source.fetch;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * How much one fetch asks for of a partition. An answer that misses the request's timeout is lost
 * whole, so over a slow link or from a starved broker the parts must shrink. No I/O.
 */
public final class FetchSize {
  /** Holds two of the largest requests that brokers take by default. */
  private static final int MAX_BYTES = 256 << 20;

  private static final int MIN_BYTES = 4 << 10;

  /** A reader that waits this long for an answer says that it cannot reach its broker. */
  private static final long OVERDUE_MS = 1_000;

  /** Parts grow while they come this quickly, so that the next is not overdue. */
  private static final long QUICK_MS = 400;

  /** Large enough that few tries are lost before the worker would be left out of its job. */
  private static final int SHRINK = 8;

  final int usualBytes;

  /** What comes in time, if the batches are small. */
  private int partBytes;

  private int bytes;

  /** By what factor the parts last fell short of their usual size, for later cursors. */
  private AtomicInteger shrunk = new AtomicInteger(1);

  FetchSize(int usualBytes) {
    this.usualBytes = usualBytes;
    partBytes = usualBytes;
    bytes = usualBytes;
  }

  /** Begins where other cursors have got to, since each new attempt would lose its first tries. */
  public void learnWith(AtomicInteger others) {
    shrunk = others;
    resize(usualBytes / others.get());
    bytes = partBytes;
  }

  int bytes() {
    return bytes;
  }

  /** Makes room for a batch of this size and its neighbours. */
  void fit(long batchBytes) {
    bytes = (int) Math.min(MAX_BYTES, Math.max(partBytes, 3 * batchBytes));
  }

  /** After an answer that was too short to prove anything. False if it can grow no more. */
  boolean growBeyond(int answerBytes) {
    boolean grows = bytes < MAX_BYTES;
    bytes = (int) Math.min(MAX_BYTES, 2L * Math.max(bytes, answerBytes));
    return grows;
  }

  /** Hears how long an answer took. That counts from the next {@link #fit} on. */
  void answered(long tookMs) {
    if (tookMs < QUICK_MS) {
      resize(2 * partBytes);
    } else if (tookMs >= OVERDUE_MS) {
      resize(partBytes / 2);
    }
  }

  void timedOut() {
    resize(partBytes / SHRINK);
    bytes = partBytes;
  }

  private void resize(int wantedBytes) {
    partBytes = Math.min(usualBytes, Math.max(MIN_BYTES, wantedBytes));
    shrunk.set(usualBytes / partBytes);
  }
}
