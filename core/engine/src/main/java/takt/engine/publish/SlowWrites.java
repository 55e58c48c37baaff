package takt.engine.publish;

import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.WaitReasons;

/** Has the status say why a sink that takes its writes is behind all the same. Used on the loop. */
final class SlowWrites {
  private final Scope scope;
  private final WaitReasons reasons;
  private final JobRecord job;
  private final OpenLogs openLogs;
  private final String topic;
  private long askAtMs = Long.MIN_VALUE;
  private boolean isSlow;
  private @Nullable Runnable tellLast;

  SlowWrites(Scope scope, WaitReasons reasons, JobRecord job, OpenLogs openLogs) {
    this.scope = scope;
    this.reasons = reasons;
    this.job = job;
    this.openLogs = openLogs;
    topic = openLogs.route.about("slow writes");
  }

  /**
   * A sink that stands still has another reason, which this one would hide.
   *
   * @param isBehind whether the batch that is being written closed seconds ago, and more wait
   * @param stillMs for how long no batch has become whole
   */
  void review(boolean isBehind, long stillMs, LogAppender appender) {
    long intervalMs = job.spec().settings().intervalMs();
    int log =
        stillMs < PublishTuning.SINK_STILL_MS / 2 && isBehind
            ? appender.slowerThan(intervalMs)
            : -1;
    if (log < 0) {
      close();
      return;
    }
    if (!isSlow && tellLast != null) {
      tellLast.run(); // A sink at the edge is often not behind for a moment, and is seldom asked.
    }
    isSlow = true;
    if (scope.millis() >= askAtMs) {
      askAtMs = scope.millis() + PublishTuning.SLOW_WRITES_LOOK_MS;
      openLogs.ask(
          scope,
          () -> openLogs.logs.whySlow(log),
          why -> {
            String what = openLogs.route.about("" + why.getMessage());
            tellLast = () -> reasons.waitsFor(job.id(), topic, what, why.remedy());
            if (isSlow) {
              tellLast.run();
            }
          },
          failure -> {});
    }
  }

  void close() {
    if (isSlow) {
      isSlow = false;
      reasons.clear(job.id(), topic);
    }
  }
}
