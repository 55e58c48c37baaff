package takt.engine.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;

/**
 * Decides how far workers may run beyond the last commit: about {@link CommitTuning#WINDOW_WORK_MS}
 * of the busiest lanes' work, however many batches that is. A checkpoint can be taken only where no
 * worker has been. So the limit falls again when sparse input turns dense, and this class keeps
 * track of the limits that workers may still go by. For the same reason the window has few batches
 * if they are long or heavy.
 */
final class CommitWindow {
  /** A limit that was in force until the news of this sequence, inclusive. */
  private record Told(long sequence, long limit) {}

  private final JobRecord job;
  private final ClusterClock clock;
  private final long singlyBefore;

  /** Those that no later one has reached, so the highest comes first. */
  private final Deque<Told> told = new ArrayDeque<>();

  private long limit;
  private long reached;

  /** How many batches the allowed work spans, empty ones included. */
  private double light = CommitTuning.MIN_WINDOW;

  /** How many batches an order for a checkpoint may wait for, by their work. */
  private double lead = Double.POSITIVE_INFINITY;

  CommitWindow(AttemptStart start, ClusterClock clock, Head head) {
    job = start.job();
    singlyBefore = start.singlyBefore();
    this.clock = clock;
    reached = start.committed().batch();
    told.add(new Told(0, start.firstLimit()));
    open(reached, CommitTuning.MIN_WINDOW, head);
  }

  /** Whether the log's next batch waits for the end of its interval. */
  static boolean waitsForClock(JobRecord job, Head head) {
    return job.mode().paced() && head.firstIteration() < 0;
  }

  /** The last batch that workers may run by the news of this sequence. */
  long tell(long sequence, long atMost) {
    long last = Math.min(limit, atMost);
    while (!told.isEmpty() && told.getLast().limit() <= last) {
      told.removeLast();
    }
    told.add(new Told(sequence, last));
    return last;
  }

  /** No worker runs a batch beyond this before it has heard further news. */
  long frontier() {
    return Math.max(reached, told.getFirst().limit());
  }

  /**
   * Takes the whole cluster's receipt for the batches from this one on.
   *
   * @param lineageBytes about what each of them will {@linkplain LineageMeter weigh}
   */
  void finished(long firstBatch, RangeReceipt batchRange, long lineageBytes) {
    Progress progress = batchRange.progress();
    reached = progress.reached();
    while (told.size() > 1 && told.getFirst().sequence() < progress.newsHeard()) {
      told.removeFirst();
    }
    long leastMicros =
        Math.max(
            CommitTuning.LEAST_BATCH_MICROS, lineageBytes / CommitTuning.LINEAGE_BYTES_A_MICRO);
    long workMicros = 0;
    for (Receipt batch : batchRange.batches()) {
      workMicros += Math.max(batch.busyMicros(), leastMicros);
    }
    double fitting =
        (progress.through() + 1.0 - firstBatch)
            * (1000 * CommitTuning.WINDOW_WORK_MS)
            / Math.max(1, workMicros);
    lead =
        fitting * Math.max(1, (double) CheckpointPolicy.leadMs(job) / CommitTuning.WINDOW_WORK_MS);
    // A short batch range says little, so it moves the window by no more than a few times its
    // length.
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
  void committed(long done, int entries, Head head) {
    long least = (job.mode().paced() ? 1L : 2L) * CommitTuning.MIN_WINDOW;
    long forSlowWrites =
        Math.min(CommitTuning.MAX_WINDOW, ModeTuning.of(job.mode()).writesAhead() * entries);
    open(done, Math.max(least, Math.max(forSlowWrites, (long) light)), head);
  }

  private void open(long done, long wanted, Head head) {
    long batches = Math.min(wanted, (long) Math.ceil(1 + lead));
    if (waitsForClock(job, head)) {
      // Late commits need batches to overlap, however short the gap between checkpoints is.
      long lateMs =
          ModeTuning.of(job.mode()).writesAhead() * (clock.millis() - job.closesAtMs(done));
      long aheadMs =
          Math.min(CommitTuning.WINDOW_AHEAD_MS, Math.max(lateMs, CheckpointPolicy.leadMs(job)));
      // An attempt may begin seconds before the job's clock, and the next news is of a commit.
      long fromMs = Math.max(clock.millis(), job.originMs());
      batches = Math.min(batches, job.batchesClosedBy(fromMs + aheadMs) - 1 - done);
    }
    limit = done + (done + 1 < singlyBefore ? 1 : Math.max(1, batches));
  }
}
