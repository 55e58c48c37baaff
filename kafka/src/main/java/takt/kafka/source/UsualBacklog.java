package takt.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The default bound on a backlog: the most that the job has lately done in 20 s, and at least 5
 * million records. A fixed number would be a moment's traffic to a large job, whose producers would
 * then be held back at every short delay. Thread-safe.
 */
final class UsualBacklog {
  /** Stands for this bound in a pinned source. */
  static final long CHOSEN = 0;

  private static final long LEAST_RECORDS = 5_000_000;

  /** A job may stand still for this long before it is over its bound. */
  private static final long WINDOW_MS = 20_000;

  /** The bound must not fall towards the backlog of a job that stands still for a while. */
  private static final long MEMORY_MS = 600_000;

  private record Progress(long atMs, long records) {}

  private final Deque<Progress> recent = new ArrayDeque<>();
  private Progress busiest = new Progress(0, 0);

  /** Notes how many records the job has done in all. */
  synchronized void done(long records, long nowMs) {
    recent.add(new Progress(nowMs, records));
    while (recent.getFirst().atMs() < nowMs - WINDOW_MS) {
      recent.removeFirst();
    }
    long inWindow = records - recent.getFirst().records();
    if (inWindow >= busiest.records() || busiest.atMs() < nowMs - MEMORY_MS) {
      busiest = new Progress(nowMs, inWindow);
    }
  }

  synchronized long bound() {
    return Math.max(LEAST_RECORDS, busiest.records());
  }
}
