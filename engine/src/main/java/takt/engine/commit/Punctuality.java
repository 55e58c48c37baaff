package takt.engine.commit;

import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.Heartbeat;

/** Watches how soon an attempt's batches are committed. Times are by the cluster's clock. */
final class Punctuality {
  private final JobRecord job;
  private final long allowedMs;
  private long resumedAtMs = Heartbeat.Timing.NOT_YET;
  private long onTimeAtMs;
  private long lastDelayMs;
  private double recentDelayMs;

  Punctuality(JobRecord job, long nowMs) {
    this.job = job;
    allowedMs =
        CommitTuning.ALLOWED_DELAY_MS * Math.max(100, job.spec().settings().intervalMs()) / 100;
    onTimeAtMs = nowMs;
  }

  void committed(Manifest manifest, long nowMs) {
    resumedAtMs = Math.min(resumedAtMs, nowMs);
    lastDelayMs = job.mode().onSchedule() ? nowMs - job.closesAtMs(manifest.lastBatch()) : 0;
    recentDelayMs = Math.max((double) lastDelayMs, CommitTuning.DELAY_DECAY * recentDelayMs);
    if (lastDelayMs <= allowedMs) {
      onTimeAtMs = nowMs;
    }
  }

  Heartbeat.Timing timing(long committed, long nowMs) {
    boolean late = lastDelayMs > allowedMs || job.isBehind(committed, nowMs - allowedMs);
    return new Heartbeat.Timing(
        resumedAtMs,
        Math.max(0, allowedMs - (long) recentDelayMs),
        late ? Math.max(1, nowMs - onTimeAtMs) : 0);
  }
}
