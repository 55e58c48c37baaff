package takt.server.http;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import takt.platform.Daemons;

/**
 * An HTTP server's threads, with a deadline and a bound for the requests that have not shown the
 * secret. At the bound the oldest such request is cut, so they never keep a new one out.
 * Thread-safe.
 */
final class Strangers implements Executor, AutoCloseable {
  static final int MAX_REQUESTS = 1024;

  /** The threads of requests that have been cut take a moment to come free. */
  private static final int SPARE_THREADS = 512;

  /** Longer than a health check takes to find that a node hangs. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** When each began, oldest first. */
  private final Map<Thread, Long> sinceNanos = new LinkedHashMap<>();

  /** A connection that finds no thread is closed. */
  private final ThreadPoolExecutor threads;

  private final ScheduledExecutorService clock;

  /**
   * @param admitted how many requests with the secret may be under way
   */
  Strangers(String name, int admitted) {
    threads =
        new ThreadPoolExecutor(
            0,
            admitted + MAX_REQUESTS + SPARE_THREADS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Daemons.named(name));
    clock = Executors.newSingleThreadScheduledExecutor(Daemons.named(name + "-deadlines"));
    var unused = clock.scheduleWithFixedDelay(Vital.task(this::cutOldest), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void execute(Runnable request) {
    threads.execute(
        () -> {
          arrive();
          try {
            request.run();
          } finally {
            boolean unused = leave();
          }
        });
  }

  /** Lifts the limits from this thread's request. False if it has been cut already. */
  synchronized boolean leave() {
    return sinceNanos.remove(Thread.currentThread()) != null;
  }

  @Override
  public void close() {
    clock.shutdownNow();
    threads.shutdownNow();
  }

  private synchronized void arrive() {
    sinceNanos.put(Thread.currentThread(), System.nanoTime());
    cutOldest();
  }

  /** An interrupt closes the socket that a thread reads or writes. */
  private synchronized void cutOldest() {
    long nowNanos = System.nanoTime();
    for (Iterator<Map.Entry<Thread, Long>> all = sinceNanos.entrySet().iterator();
        all.hasNext();
        all.remove()) {
      Map.Entry<Thread, Long> oldest = all.next();
      if (sinceNanos.size() <= MAX_REQUESTS && nowNanos - oldest.getValue() < PATIENCE.toNanos()) {
        return;
      }
      oldest.getKey().interrupt();
    }
  }
}
