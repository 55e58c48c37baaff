package takt.server.publish;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.Daemons;

/**
 * A thread that does one piece of work again and again, whether it fails or not, until it is
 * stopped. The work calls a user's connector, so nothing that it throws may stop the worker.
 */
final class RepeatingTask {
  interface Work {
    void run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RepeatingTask.class);
  private static final long MAX_PAUSE_MS = 1_000;
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  private final String name;
  private final long pauseMs;
  private final Work work;
  private final Thread thread;
  private volatile boolean stopped;
  private long nextPauseMs;
  private long reportedNanos = System.nanoTime() - REPORT_EVERY.toNanos();

  private RepeatingTask(String name, long pauseMs, Work work) {
    this.name = name;
    this.pauseMs = pauseMs;
    this.work = work;
    nextPauseMs = pauseMs;
    thread = Daemons.unstarted(name, this::run);
  }

  /** The name also starts the log's message about a failure. */
  static RepeatingTask start(String name, long pauseMs, Work work) {
    RepeatingTask chore = new RepeatingTask(name, pauseMs, work);
    chore.thread.start();
    return chore;
  }

  /** Does not wait. */
  void stop() {
    stopped = true;
    thread.interrupt();
  }

  boolean hasEnded() {
    return !thread.isAlive();
  }

  /** Stops the thread, again if the work swallowed the interrupt, and waits for it. */
  void finish() throws InterruptedException {
    while (!hasEnded()) {
      stop();
      thread.join(MAX_PAUSE_MS);
    }
  }

  /** Like {@link #finish}, for a thread that is being stopped itself. */
  void finishDespiteInterrupts() {
    while (!hasEnded()) {
      try {
        finish();
      } catch (InterruptedException e) {
        // The caller's own end waits for this one.
      }
    }
  }

  private void run() {
    while (!stopped) {
      try {
        try {
          runOnce();
        } finally {
          Thread.sleep(nextPauseMs);
        }
      } catch (InterruptedException | OutOfMemoryError e) {
        // The loop's condition tells whether an interrupt was ours. A full heap has its own guard.
      }
    }
  }

  private void runOnce() {
    long startNanos = System.nanoTime();
    try {
      work.run();
      nextPauseMs = pauseMs;
    } catch (Throwable e) {
      boolean ranAWhile = System.nanoTime() - startNanos > MAX_PAUSE_MS * 1_000_000;
      nextPauseMs = Math.max(pauseMs, ranAWhile ? 0 : Math.min(2 * nextPauseMs, MAX_PAUSE_MS));
      if (!stopped && System.nanoTime() - reportedNanos >= REPORT_EVERY.toNanos()) {
        reportedNanos = System.nanoTime();
        LOG.warn("{} failed, and is tried again: {}", name, e.toString());
      }
    }
  }
}
