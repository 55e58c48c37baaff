package takt.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The default bound on a backlog: the most that the job has lately done in 20 s or been sent in 10
 * s, and at least 5 million records. A fixed number would be a moment's traffic to a large job,
 * whose producers would then be held back at every short delay. Thread-safe.
 */
final class UsualBacklog {
  /** Stands for this bound in a pinned source. */
  static final long CHOSEN = 0;

  private static final long LEAST_RECORDS = 5_000_000;

  /** A job may stand still for this long before it is over its bound. */
  private static final long DONE_WINDOW_MS = 20_000;

  /** The same for a job that has yet to show that it keeps up with its input's rate. */
  private static final long SENT_WINDOW_MS = 10_000;

  /** The bound must not fall towards the backlog of a job that stands still for a while. */
  private static final long MEMORY_MS = 600_000;

  private record Count(long atMs, long records) {}

  /** The most by which a count has lately grown within a window. */
  private static final class Busiest {
    private final long windowMs;
    private final Deque<Count> recent = new ArrayDeque<>();
    private Count most = new Count(0, 0);

    Busiest(long windowMs) {
      this.windowMs = windowMs;
    }

    void note(long records, long nowMs) {
      recent.add(new Count(nowMs, records));
      while (recent.getFirst().atMs() < nowMs - windowMs) {
        recent.removeFirst();
      }
      long inWindow = records - recent.getFirst().records();
      if (inWindow >= most.records() || most.atMs() < nowMs - MEMORY_MS) {
        most = new Count(nowMs, inWindow);
      }
    }
  }

  private final Busiest done = new Busiest(DONE_WINDOW_MS);
  private final Busiest sent = new Busiest(SENT_WINDOW_MS);

  /** Notes how many records the job has done in all, and how many wait. */
  synchronized void note(long doneRecords, long backlog, long nowMs) {
    done.note(doneRecords, nowMs);
    sent.note(doneRecords + backlog, nowMs);
  }

  synchronized long bound() {
    return Math.max(LEAST_RECORDS, Math.max(done.most.records(), sent.most.records()));
  }
}
