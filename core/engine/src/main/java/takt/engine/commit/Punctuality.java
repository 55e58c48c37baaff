package takt.engine.commit;

import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;

/** Watches how soon an attempt's batches are committed. */
final class Punctuality {
  private final ClusterClock clock;
  private final JobRecord job;
  private final long allowedMs;
  private long resumedAtMs = Heartbeat.Timing.NOT_YET;

  private long lastDelayMs;
  private double recentDelayMs;
  private boolean saidLate;

  Punctuality(ClusterClock clock, JobRecord job) {
    this.clock = clock;
    this.job = job;
    allowedMs =
        CommitTuning.ALLOWED_DELAY_MS * Math.max(100, job.spec().settings().intervalMs()) / 100;
  }

  void committed(Manifest manifest) {
    long nowMs = clock.millis();
    resumedAtMs = Math.min(resumedAtMs, nowMs);
    lastDelayMs = job.mode().onSchedule() ? nowMs - job.closesAtMs(manifest.lastBatch()) : 0;
    recentDelayMs = Math.max((double) lastDelayMs, CommitTuning.DELAY_DECAY * recentDelayMs);
  }

  /** Whether it is late, or a timing since the last call has said so, which needs a correction. */
  boolean takeNeedToReport(long committed) {
    boolean isNeeded = saidLate || lagMs(committed) > allowedMs;
    saidLate = false;
    return isNeeded;
  }

  private long lagMs(long committed) {
    return Math.max(lastDelayMs, job.lagMs(committed, clock.millis()));
  }

  Heartbeat.Timing timing(long committed) {
    long lagMs = lagMs(committed);
    boolean isLate = lagMs > allowedMs;
    saidLate |= isLate;
    return new Heartbeat.Timing(
        resumedAtMs, Math.max(0, allowedMs - (long) recentDelayMs), isLate ? lagMs : 0);
  }
}
