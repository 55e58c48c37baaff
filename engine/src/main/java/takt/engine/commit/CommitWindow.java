package takt.engine.commit;

import takt.engine.job.JobRecord;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.protocol.ClusterClock;

/** Decides how far workers may run beyond the last commit. The limit never falls. */
final class CommitWindow {
  private final JobRecord job;
  private final ClusterClock clock;
  private final EmptyBatches empty;
  private final CheckpointPolicy policy;
  private long limit;

  CommitWindow(
      JobRecord job,
      ClusterClock clock,
      EmptyBatches empty,
      CheckpointPolicy policy,
      long committed) {
    this.job = job;
    this.clock = clock;
    this.empty = empty;
    this.policy = policy;
    limit = committed + CommitTuning.MIN_WINDOW;
  }

  /** The last batch that workers may run. */
  long limit() {
    return limit;
  }

  /** Hears that the batches through this one will be skipped as empty. */
  void leapsTo(long end) {
    limit = Math.max(limit, end + CommitTuning.MIN_WINDOW);
  }

  /** Hears that one write has committed this many entries, through a batch. */
  void committed(long done, int entries) {
    int window =
        Math.min(CommitTuning.MAX_WINDOW, ModeTuning.of(job.mode()).writesAhead() * entries);
    long useful = Math.min(empty.usefulWindow(done), Math.max(least(done), window));
    limit = Math.max(limit, done + useful);
  }

  /**
   * The least number of batches that workers may run beyond the last commit. An unpaced job gets
   * twice the usual, since most of those are queued on its lanes. A job in a deep backlog gets as
   * many as are overdue, up to {@link CommitTuning#WINDOW_WORK_MS} of work, or its lanes would idle
   * while light batches cross the network.
   */
  private int least(long done) {
    if (!job.mode().paced()) {
      return 2 * CommitTuning.MIN_WINDOW;
    }
    long shallow = done + 2 * CommitTuning.MIN_WINDOW;
    if (!job.isBehind(shallow, clock.millis())) {
      return CommitTuning.MIN_WINDOW;
    }
    long deep = (clock.millis() - job.closesAtMs(shallow)) / job.spec().settings().intervalMs();
    long light = Math.min(CommitTuning.MAX_WINDOW, policy.batchesIn(CommitTuning.WINDOW_WORK_MS));
    return (int) Math.max(CommitTuning.MIN_WINDOW, Math.min(deep, light));
  }
}
