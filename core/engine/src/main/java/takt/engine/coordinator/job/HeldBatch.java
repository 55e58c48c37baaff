package takt.engine.coordinator.job;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Heartbeat;
import takt.runtime.BatchHeldException;

/**
 * The batch that a job's own code holds by throwing, if there is one. Each try is a new attempt, so
 * no lane waits meanwhile, and every request works as it always does. Nothing of it is stored: a
 * new leader learns of it with the next try.
 */
public final class HeldBatch {
  private record Throw(long batch, String skip, String message) {}

  private final Scope scope;
  private final Supplier<JobRecord> job;
  private long committed = -1;

  /** The earliest that is known. Later batches run meanwhile, and may throw first. */
  private @Nullable Throw first;

  private long thrownAtMs;
  private long pauseMs = FailureTuning.HELD_FIRST_PAUSE_MS;

  HeldBatch(Scope scope, Supplier<JobRecord> job) {
    this.scope = scope;
    this.job = job;
  }

  void threw(Heartbeat.Held where, String message) {
    long batch = where.batch() == BatchHeldException.UNKNOWN_BATCH ? committed + 1 : where.batch();
    if (first == null || batch <= first.batch() || first.batch() <= committed) {
      first = new Throw(batch, where.skip(), message);
    }
    thrownAtMs = scope.millis();
  }

  /** How long to wait before the next try. */
  long takePauseMs() {
    long now = pauseMs;
    pauseMs = Math.min(2 * now, FailureTuning.HELD_LONGEST_PAUSE_MS);
    return now;
  }

  void committed(long batch) {
    if (batch > committed) {
      committed = batch;
      pauseMs = FailureTuning.HELD_FIRST_PAUSE_MS;
      if (first != null && first.batch() <= batch) {
        first = null;
      }
    }
  }

  /** Hears of an operator's change, after which the last throw may no longer be the cause. */
  void mayBeMended() {
    first = null;
    pauseMs = FailureTuning.HELD_FIRST_PAUSE_MS;
  }

  /**
   * The last batch that an attempt may start until it has committed that one. Otherwise the held
   * batch could end each attempt before the sound batches ahead of it are committed.
   */
  long runsThrough(long startsAfter) {
    return first == null ? Long.MAX_VALUE : Math.max(first.batch() - 1, startsAfter + 1);
  }

  Optional<WaitCause> cause() {
    if (first == null || scope.millis() - thrownAtMs > FailureTuning.HELD_SHOWN_MS) {
      return Optional.empty();
    }
    String what =
        "its own code to stop throwing on input from %s: %s"
            .formatted(job.get().spec().source().label(), first.message());
    return Optional.of(
        new WaitCause(
            what, "Nothing is rejected, and the batch is tried until it passes. " + waysOn(first)));
  }

  private String waysOn(Throw thrown) {
    if (thrown.batch() <= committed) {
      return "It is a replay of a committed batch, so mend the cause, or `takt cancel` the job, `takt upgrade` it and `takt resume --accept-replay`.";
    }
    String mend = "Mend the cause, with `takt set` or `takt upgrade` if need be.";
    return thrown.skip().isEmpty()
        ? mend
        : mend
            + " If the data is at fault, `takt skip --name %s %s` rejects it, and `Pipeline.rejectOn` in the job rejects all like it."
                .formatted(job.get().spec().name(), thrown.skip());
  }
}
