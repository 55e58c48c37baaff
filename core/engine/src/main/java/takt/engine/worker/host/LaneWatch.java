package takt.engine.worker.host;

import java.util.function.Consumer;
import takt.base.EventLoop;
import takt.engine.code.StuckCodeWatchdog;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.WaitReasons;
import takt.runtime.JobFailedException;

/**
 * Reports where a job's code meets I/O failures or does not return on its lanes. While the attempt
 * runs the job waits, since the code may only be slow. Once the attempt has ended, the lane's
 * thread is interrupted.
 */
final class LaneWatch {
  private static final String TOPIC = "a call of the job's code";
  private static final String OUTAGE_TOPIC = "the I/O of the job's code";

  private final Scope scope;
  private final WaitReasons reasons;
  private final long job;
  private final Lanes lanes;
  private final Consumer<Exception> onFailure;
  private boolean stopping;
  private boolean mayRestart;
  private int heldUpLooks;
  private EventLoop.Timer outageEnd = EventLoop.Timer.NONE;

  LaneWatch(
      Scope scope, WaitReasons reasons, long job, Lanes lanes, Consumer<Exception> onFailure) {
    this.scope = scope;
    this.reasons = reasons;
    this.job = job;
    this.lanes = lanes;
    this.onFailure = onFailure;
    scope.every(StuckCodeWatchdog.LOOK_MS, this::look);
  }

  /**
   * Hears whether the next attempt only takes a checkpoint, and whether it has another skip than
   * the last. Only then may stuck code be ended by restarting the worker. Any other attempt would
   * meet the same record again, and so restart one worker after another.
   */
  void nextAttempt(boolean stops, boolean hasOtherSkips) {
    stopping = stops;
    mayRestart = stops || hasOtherSkips;
  }

  /**
   * Hears of an I/O failure in the job's code. If few workers meet it, the job goes on without
   * them.
   */
  void metOutage(String message) {
    reasons.cannotReach(
        job,
        OUTAGE_TOPIC,
        "I/O in the job's code to work: " + message,
        "The batch is tried until it passes.");
    outageEnd.cancel();
    outageEnd =
        scope.after(
            2 * FailureTuning.HELD_LONGEST_PAUSE_MS, () -> reasons.clear(job, OUTAGE_TOPIC));
  }

  void close() {
    scope.close();
  }

  private void look() {
    String stuck = "";
    String heldUp = "";
    for (int index = 0; index < lanes.count(); index++) {
      StuckCodeWatchdog watchdog = lanes.watchdog(index);
      if (watchdog.look() == 0) {
        continue;
      }
      stuck = watchdog.stuckIn();
      boolean abandoned = lanes.runsAbandonedTask(index);
      if (abandoned || stopping) {
        heldUp = stuck;
      }
      if (abandoned) {
        if (mayRestart) {
          watchdog.force();
        } else {
          watchdog.interrupt();
        }
      }
    }
    if (stuck.isEmpty()) {
      reasons.clear(job, TOPIC);
    } else {
      reasons.waitsFor(
          job,
          TOPIC,
          stuck + ", which does not return",
          "If it never will, `takt upgrade` the job to code that does, or `takt stop` it.");
    }
    heldUpLooks = heldUp.isEmpty() ? 0 : heldUpLooks + 1;
    if (heldUpLooks >= FailureTuning.HELD_UP_LOOKS) {
      onFailure.accept(
          new JobFailedException(
              heldUp
                  + ", has not returned, and has held up a recovery or a stop for "
                  + FailureTuning.HELD_UP_LOOKS
                  + " s; upgrade the job to code that returns, and resume it"));
    }
  }
}
