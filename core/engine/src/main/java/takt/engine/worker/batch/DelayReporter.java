package takt.engine.worker.batch;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.base.EventLoop;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.Control;

/**
 * Tells the coordinator, about once a second, of long delays that batches met at this worker. Time
 * spent waiting for another worker does not count. A healthy worker sends nothing.
 */
final class DelayReporter {
  private final Scope scope;
  private final JobRecord job;
  private final int seat;
  private final int workers;
  private final Consumer<Control.HeldUp> send;
  private final long leastMs;
  private final Map<Integer, Long> lateSenders = new TreeMap<>();
  private long pausedMs;
  private long slowMs;
  private boolean gathering;
  private EventLoop.Timer nextReport = EventLoop.Timer.NONE;
  private boolean pulsing;
  private long pulseUntilMs;
  private long quietUntilMs = Long.MIN_VALUE;

  DelayReporter(Scope scope, JobRecord job, int seat, int workers, Consumer<Control.HeldUp> send) {
    this.scope = scope;
    this.job = job;
    this.seat = seat;
    this.workers = workers;
    this.send = send;
    // Delays of half the harmful length are reported too, to show whether other workers are nearly
    // as slow.
    leastMs = Control.HeldUp.harmfulMs(job) / 2;
  }

  /**
   * Stops reporting, because even a healthy worker lags and collects garbage while it loads state
   * and catches up.
   */
  void rebuildBegins() {
    quietUntilMs = Long.MAX_VALUE;
  }

  void rebuildEnds() {
    quietUntilMs = Math.min(quietUntilMs, scope.millis() + StragglerTuning.SETTLING_MS);
  }

  /** A timer has fired this late. */
  void paused(long ms) {
    if (gathers(ms)) {
      pausedMs = Math.max(pausedMs, ms);
      if (ms >= StragglerTuning.GATHER_MS) {
        // The next pause may hold the report up, and would then be counted as one with this.
        reportIn(StragglerTuning.PULSE_MS);
      }
    }
  }

  /** A batch's stages have taken this long so far, with their waits for the lanes. */
  void computed(long ms) {
    if (gathers(ms)) {
      slowMs = Math.max(slowMs, ms);
    }
  }

  /** A frame has been this long on its way. */
  void received(int fromSeat, long ms) {
    if (gathers(ms)) {
      lateSenders.merge(fromSeat, ms, Math::max);
    }
  }

  private boolean gathers(long ms) {
    if (ms < leastMs || scope.millis() < quietUntilMs) {
      return false;
    }
    pulseUntilMs = scope.millis() + StragglerTuning.PULSE_FOR_MS;
    if (!pulsing) {
      pulse();
    }
    if (!gathering) {
      gathering = true;
      reportIn(StragglerTuning.GATHER_MS);
    }
    return true;
  }

  private void reportIn(long ms) {
    nextReport.cancel();
    nextReport = scope.after(ms, this::report);
  }

  /** A late pulse is a pause only if the loop was not at work meanwhile. */
  private void pulse() {
    long cpuMs = scope.world().loopCpuMs();
    long dueMs = scope.millis() + StragglerTuning.PULSE_MS;
    pulsing = dueMs < pulseUntilMs;
    if (pulsing) {
      scope.after(
          StragglerTuning.PULSE_MS,
          () -> {
            long lateMs = scope.millis() - dueMs;
            if (StragglerTuning.AT_WORK_ONE_IN * (scope.world().loopCpuMs() - cpuMs) < lateMs) {
              paused(lateMs);
            } else {
              computed(lateMs);
            }
            pulse();
          });
    }
  }

  /**
   * Sends the report. Late frames from several senders are blamed on this worker, and those from a
   * single sender on that sender.
   */
  private void report() {
    long linkMs = lateSenders.values().stream().mapToLong(ms -> ms).max().orElse(0);
    int sender = lateSenders.size() == 1 ? lateSenders.keySet().iterator().next() : -1;
    send.accept(
        new Control.HeldUp(
            job.id(),
            job.fence(),
            workers,
            seat,
            pausedMs,
            Math.max(slowMs, sender < 0 ? linkMs : 0),
            sender,
            sender < 0 ? 0 : linkMs));
    lateSenders.clear();
    pausedMs = 0;
    slowMs = 0;
    gathering = false;
  }
}
