package takt.engine.publish;

import java.util.function.Consumer;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Holds back a publisher's first write until it is certain that no other job goes on in the sink
 * from the same batch. An export is a checkpoint, so there can be such a job only if nothing after
 * this job's latest checkpoint is known to be published. A restore of the cluster can make a job
 * its own rival, by forgetting its opening, so an opening's first batch is claimed too. The claim
 * is made only once there is something to write, so that a job which fails at once stands in
 * nobody's way. Used on the loop.
 */
final class FirstWriteClaim {
  private enum State {
    UNKNOWN,
    CONTESTED,
    CLAIMING,
    OURS
  }

  private final Scope scope;
  private final OpenLogs openLogs;

  /** The first that is not known to be published. */
  private final long batch;

  private final Consumer<Throwable> failed;
  private final Runnable recovered;
  private boolean hasFailed;
  private State state = State.UNKNOWN;
  private Runnable waiting = () -> {};

  FirstWriteClaim(
      Scope scope,
      JobRecord job,
      OpenLogs openLogs,
      AppendProgress from,
      Consumer<Throwable> failed,
      Runnable recovered) {
    this.scope = scope;
    this.openLogs = openLogs;
    batch = from.mark().nextBatch();
    this.failed = failed;
    this.recovered = recovered;
    if (batch == from.firstBatch()) {
      state = State.CONTESTED;
      return;
    }
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.head(job.id()),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              long zero = head.shownZero(job.mode());
              boolean isPast =
                  zero != Long.MAX_VALUE && zero + batch - 1 > head.checkpoint().batch();
              enter(isPast ? State.OURS : State.CONTESTED);
            });
  }

  /** If it says no, it calls the last one who asked once that may have changed. */
  boolean allowsWriting(Runnable changed) {
    waiting = changed;
    if (state == State.CONTESTED) {
      state = State.CLAIMING;
      openLogs.ask(
          scope,
          () -> openLogs.logs.claimFrom(batch).thenApply(won -> State.OURS),
          won -> {
            if (hasFailed) {
              recovered.run();
            }
            enter(won);
          },
          cause -> {
            hasFailed = true;
            failed.accept(cause);
            scope.after(PublishTuning.RESTART_MS, () -> enter(State.CONTESTED));
          });
    }
    return state == State.OURS;
  }

  private void enter(State next) {
    state = next;
    waiting.run();
  }
}
