package takt.engine.worker.batch;

import java.util.function.Consumer;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Control;
import takt.engine.worker.WorkerContext;

/**
 * Fails a job that its sink refuses, but only once it can be exported. That is its way on, and each
 * resume would be refused too soon for a checkpoint. So an upgrade that is under way ends first,
 * and a live one gets its checkpoint. The refused rows stay unwritten meanwhile. Used on the loop.
 */
final class SinkFailure implements Consumer<Exception> {
  private final WorkerContext node;
  private final Scope scope;
  private final JobRecord job;
  private final Consumer<Exception> fail;
  private boolean isRefused;

  /** The scope is the attempt's. */
  SinkFailure(WorkerContext node, Scope scope, JobRecord job, Consumer<Exception> fail) {
    this.node = node;
    this.scope = scope;
    this.job = job;
    this.fail = fail;
  }

  @Override
  public void accept(Exception cause) {
    if (!scope.isOpen()) {
      fail.accept(cause); // Not every refusal comes again, so none is dropped here.
    } else if (!isRefused) {
      isRefused = true;
      scope.run(() -> failOnceExportable(cause));
    }
  }

  private void failOnceExportable(Exception cause) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    meta.latest(
        MetastorePaths.job(job.spec().name()),
        record ->
            meta.latest(
                MetastorePaths.head(job.id()),
                head -> {
                  if (record == null
                      || head == null
                      || !awaitsCheckpoint(
                          JobRecord.FORMAT.decode(record.data()),
                          Head.FORMAT.decode(head.data()))) {
                    fail.accept(cause);
                    return;
                  }
                  node.coordinators().tellLeader(new Control.CheckpointNeeded(job.id()));
                  scope.after(Intervals.SLOW_LOOK_MS, () -> failOnceExportable(cause));
                }));
  }

  /** A job takes none after its last batch. */
  private static boolean awaitsCheckpoint(JobRecord now, Head head) {
    return now.upgrade() != null
        || (!head.ended() && now.spec().firstBatchOfCode() > head.checkpoint().batch() + 1);
  }
}
