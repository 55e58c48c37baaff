package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Countdown;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.AppendProgress;
import takt.engine.publish.LogAudit;

/** The leader's part in a {@link LogAudit}, for one attempt. */
final class SinkAudit {
  private final LeaderTerm term;
  private final Scope scope;
  private final JobRecord job;
  private final BitSet seats;

  /** By the sink's id, the logs that have yet to pass. */
  private final Map<Long, BitSet> open = new TreeMap<>();

  private Runnable done = () -> {};

  SinkAudit(LeaderTerm term, Scope scope, JobRecord job, BitSet seats) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    this.seats = seats;
  }

  /** Calls back once every log has passed. */
  void begin(Runnable passed) {
    done = passed;
    List<SinkRoute> routes = SinkRoute.of(job);
    Runnable one =
        Countdown.of(
            routes.size(),
            () -> {
              if (open.isEmpty()) {
                passed.run();
              }
              ask(PublishTuning.FIRST_PAUSE_MS);
            });
    for (SinkRoute route : routes) {
      new MetastoreCalls(scope)
          .latest(
              route.appendedPath(job.id()),
              found -> {
                if (found != null) {
                  add(route, AppendProgress.FORMAT.decode(found.data()));
                }
                one.run();
              });
    }
  }

  void heard(LogAudit.Passed answer) {
    BitSet left = open.get(answer.asked().sink());
    if (left != null && answer.asked().attempt() == job.fence().attempt()) {
      left.andNot(answer.logs());
      open.values().removeIf(BitSet::isEmpty);
      if (open.isEmpty()) {
        done.run();
      }
    }
  }

  /** A sink to which the job has published nothing may have no publisher. */
  private void add(SinkRoute route, AppendProgress progress) {
    if (progress.mark().nextBatch() > progress.firstBatch()) {
      BitSet all = new BitSet();
      all.set(0, progress.tips().size());
      open.put(route.idOf(job.id()), all);
    }
  }

  private void ask(long pauseMs) {
    for (long sink : open.keySet()) {
      var question = new LogAudit.Ask(job.id(), sink, job.fence().attempt());
      seats.stream().forEach(seat -> term.send(seat, question));
    }
    if (!open.isEmpty()) {
      scope.after(pauseMs, () -> ask(Math.min(2 * pauseMs, PublishTuning.LONGEST_AUDIT_PAUSE_MS)));
    }
  }
}
