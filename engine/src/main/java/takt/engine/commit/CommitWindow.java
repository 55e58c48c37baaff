package takt.engine.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import takt.engine.job.JobRecord;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.protocol.ClusterClock;

/**
 * Decides how far workers may run beyond the last commit: about {@link CommitTuning#WINDOW_WORK_MS}
 * of the busiest lanes' work, however many batches that is. A checkpoint can be taken only where no
 * worker has been. So the limit falls again when sparse input turns dense, and this class keeps
 * track of the limits that workers may still go by.
 */
final class CommitWindow {
  /** A limit that was in force until the news of this sequence, inclusive. */
  private record Told(long sequence, long limit) {}

  private final JobRecord job;
  private final ClusterClock clock;

  /** Those that no later one has reached, so the highest comes first. */
  private final Deque<Told> told = new ArrayDeque<>();

  private long limit;
  private long reached;

  /** How many batches the allowed work spans, empty ones included. */
  private double light = CommitTuning.MIN_WINDOW;

  CommitWindow(JobRecord job, ClusterClock clock, long committed) {
    this.job = job;
    this.clock = clock;
    limit = committed + CommitTuning.MIN_WINDOW;
    reached = committed;
    told.add(new Told(0, limit));
  }

  /** The last batch that workers may run by the news of this sequence. */
  long tell(long sequence) {
    while (!told.isEmpty() && told.getLast().limit() <= limit) {
      told.removeLast();
    }
    told.add(new Told(sequence, limit));
    return limit;
  }

  /** No worker runs a batch beyond this before it has heard further news. */
  long frontier() {
    return Math.max(reached, told.getFirst().limit());
  }

  /** Takes the whole cluster's receipt for the batches from this one on. */
  void finished(long firstBatch, StretchReceipt stretch) {
    Progress progress = stretch.progress();
    reached = progress.reached();
    while (told.getFirst().sequence() < progress.newsHeard()) {
      told.removeFirst();
    }
    long workMicros = 0;
    for (Receipt batch : stretch.batches()) {
      workMicros += Math.max(batch.busyMicros(), CommitTuning.LEAST_BATCH_MICROS);
    }
    double fitting =
        (progress.through() + 1.0 - firstBatch)
            * (1000 * CommitTuning.WINDOW_WORK_MS)
            / Math.max(1, workMicros);
    // A short stretch says little, so it moves the window by no more than a few times its length.
    double most =
        light + CommitTuning.WINDOW_GROWTH * Math.min(light, progress.through() + 1.0 - firstBatch);
    light =
        Math.max(
            CommitTuning.MIN_WINDOW, Math.min(fitting, Math.min(most, CommitTuning.LONGEST_LEAP)));
  }

  /**
   * Hears that one write has committed this many entries, through a batch. An unpaced job gets at
   * least twice the usual window, since most of those batches are queued on its lanes.
   */
  void committed(long done, int entries) {
    long least = (job.mode().paced() ? 1L : 2L) * CommitTuning.MIN_WINDOW;
    long forSlowWrites =
        Math.min(CommitTuning.MAX_WINDOW, ModeTuning.of(job.mode()).writesAhead() * entries);
    long window = Math.max(forSlowWrites, (long) light);
    if (job.mode().onSchedule()) {
      long soonMs = clock.millis() + CommitTuning.WINDOW_AHEAD_MS;
      window = Math.min(window, job.batchesClosedBy(soonMs) - 1 - done);
    }
    limit = done + Math.max(least, window);
  }
}
