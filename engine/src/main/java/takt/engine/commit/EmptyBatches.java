package takt.engine.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import takt.api.connector.Cut;
import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.ClusterClock;

/**
 * Decides which runs of empty batches are committed without being run. One rule holds throughout: a
 * run ends before the next batch that may have work, has closed by the clock, and stays within one
 * revision, since only its own code knows when it has work. What differs is when the committer
 * learns of the run.
 *
 * <ul>
 *   <li>In a job that feeds back, with the batch's result. No worker has gone on, so any run will
 *       do.
 *   <li>In a job that works only on input, with the batch's first shuffle. Workers are told at
 *       once, so that a backlog's bursts overlap. The run must reach past every batch that a worker
 *       may have begun.
 *   <li>Failing that, with the batch's receipt. Workers hear of the run once it is committed, with
 *       all before it. They drop those batches as they drop any that are committed, and go on with
 *       the later ones that they have begun.
 * </ul>
 */
final class EmptyBatches {
  /**
   * Workers that do not wait for each batch's result may be a whole window ahead, so a shorter run
   * is not announced ahead of its commit.
   */
  private static final int MAYBE_BEGUN = CommitTuning.MAX_WINDOW + 1;

  private final JobRecord job;
  private final ClusterClock clock;
  private final LongUnaryOperator lastOfRevision;
  private final List<CommitNews.Leap> announced = new ArrayList<>();

  /** The last batch that this attempt has committed without running it, if there is one. */
  private long lastSkipped = Long.MIN_VALUE;

  /** No run that has been decided on goes beyond this batch. */
  private long furthest = Long.MIN_VALUE;

  /**
   * @param lastOfRevision see {@link Committer.Host#lastBatchOfRevisionAt}
   */
  EmptyBatches(JobRecord job, ClusterClock clock, LongUnaryOperator lastOfRevision) {
    this.lastOfRevision = lastOfRevision;
    this.job = job;
    this.clock = clock;
  }

  /** The leaps that workers are told of, and that are not committed yet. */
  List<CommitNews.Leap> announced() {
    return List.copyOf(announced);
  }

  boolean maySkipBeyond(long batch) {
    return furthest > batch;
  }

  void committed(Manifest manifest) {
    announced.removeIf(leap -> leap.through() <= manifest.lastBatch());
    lastSkipped = manifest.isSkipped() ? manifest.lastBatch() : lastSkipped;
  }

  /**
   * The widest window that is of use after this commit. Workers fill it with whatever comes next,
   * and in a pause those empty batches hold up the receipt that would have them skipped. So after a
   * leap the window is only as wide as the stretch that has had to be run since.
   */
  long usefulWindow(long committed) {
    return lastSkipped == Long.MIN_VALUE
        ? CommitTuning.MAX_WINDOW
        : Math.max(CommitTuning.MIN_WINDOW, committed - lastSkipped);
  }

  /**
   * The last batch to skip after a batch of a job that feeds back, or that batch itself if none is
   * skipped.
   */
  long afterResult(long batch, long busyBatch) {
    return lastToSkip(batch, busyBatch, 1);
  }

  /**
   * Like {@link #afterResult}, at a batch's first shuffle. The caller must tell the workers if any
   * batch is skipped.
   */
  long afterFirstShuffle(long batch, long nextInput) {
    long last = lastToSkip(batch, nextInput, MAYBE_BEGUN);
    if (last == batch
        || nextInput == Cut.ENDED
        || announced.size() >= CommitTuning.MAX_LEAPS_AHEAD
        || announced.stream().anyMatch(leap -> leap.through() >= batch)) {
      return batch;
    }
    announced.add(new CommitNews.Leap(batch, last));
    return last;
  }

  /**
   * Like {@link #afterResult}, at a batch's receipt. No new leap is made before one that workers
   * have been told of.
   */
  long afterReceipt(long batch, long busyBatch) {
    for (CommitNews.Leap leap : announced) {
      if (leap.after() > batch) {
        return batch;
      }
      if (leap.after() == batch) {
        if (busyBatch <= leap.through()) {
          throw new IllegalStateException(leap + " passes over batch " + busyBatch);
        }
        return leap.through();
      }
    }
    return lastToSkip(batch, busyBatch, CommitTuning.MIN_WINDOW);
  }

  private long lastToSkip(long batch, long busyBatch, int tooFew) {
    long last = busyBatch - 1;
    if (job.mode().paced()) {
      last = Math.min(last, job.batchesClosedBy(clock.millis()) - 1);
    }
    last = Math.min(last, lastOfRevision.applyAsLong(batch));
    if (last <= batch + tooFew || last >= Long.MAX_VALUE - 1) {
      return batch;
    }
    furthest = Math.max(furthest, last);
    return last;
  }
}
