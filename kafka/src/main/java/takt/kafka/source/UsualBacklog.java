package takt.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The default bound on a backlog: what the job has done in the last 20 s, and at least 5 million
 * records. A fixed number would be a moment's traffic to a large job, whose producers would then be
 * held back at every short delay. Thread-safe.
 */
final class UsualBacklog {
  /** Stands for this bound in a pinned source. */
  static final long CHOSEN = 0;

  private static final long LEAST_RECORDS = 5_000_000;

  /** A job may stand still for half of this before it is over its bound. */
  private static final long WINDOW_MS = 20_000;

  private record Progress(long atMs, long records) {}

  private final Deque<Progress> recent = new ArrayDeque<>();

  /** Notes how many records the job has done in all. */
  synchronized void done(long records, long nowMs) {
    recent.add(new Progress(nowMs, records));
    while (recent.getFirst().atMs() < nowMs - WINDOW_MS) {
      recent.removeFirst();
    }
  }

  synchronized long bound() {
    return recent.isEmpty()
        ? LEAST_RECORDS
        : Math.max(LEAST_RECORDS, recent.getLast().records() - recent.getFirst().records());
  }
}
