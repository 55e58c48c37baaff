package takt.engine.coordinator.admission;

import java.util.Arrays;
import java.util.function.LongConsumer;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Preload;

/**
 * Has workers load and warm up a job's next code while it still runs, so that an upgrade's pause
 * does not include that.
 */
final class Preloading {
  private final LeaderTerm term;
  private final Preload order;

  private Preloading(LeaderTerm term, Preload order) {
    this.term = term;
    this.order = order;
  }

  /** Calls back with the {@link Preload#number}; at once for a job that no pause can make late. */
  static void run(LeaderTerm term, JobRecord job, JobSpec next, LongConsumer done) {
    long number = term.context().clock().millis();
    if (job.state() != JobState.RUNNING || !job.hasSchedule()) {
      done.accept(number);
    } else {
      new Preloading(
              term,
              new Preload(
                  term.epoch(),
                  number,
                  next,
                  job.originMs(),
                  Parameter.valuesAt(job.parameters(), Long.MAX_VALUE)))
          .await(() -> done.accept(number));
    }
  }

  private void await(Runnable done) {
    Scope scope = term.scope().child();
    long endMs = scope.millis() + WarmUpTuning.PRELOAD_LIMIT_MS;
    send();
    scope.every(Intervals.PRELOAD_RESEND_MS, this::send);
    scope.every(
        Intervals.QUICK_LOOK_MS,
        () -> {
          if (unready().length == 0 || scope.millis() >= endMs) {
            scope.close();
            done.run();
          }
        });
  }

  private void send() {
    Arrays.stream(unready()).forEach(seat -> term.send(seat, order));
  }

  private int[] unready() {
    Roster roster = term.roster();
    return Arrays.stream(roster.seats(Roster.Standing::answers))
        .filter(
            seat -> {
              Heartbeat heartbeat = term.context().heartbeatTable().of(roster.member(seat));
              Heartbeat.Job state = heartbeat == null ? null : heartbeat.job(order.spec().id());
              return state != null && state.preloaded() != order.number();
            })
        .toArray();
  }
}
