package takt.engine.publish;

import java.util.function.Consumer;
import takt.api.connector.LogException;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/**
 * Makes sure that the batches of which a sink has rows at its opening can be the job's. Only an
 * earlier release published without an opening, so it must have committed them. Others are of a job
 * from an export of this one, or from before a restore, and this job's rows would be dropped in
 * their place. Used on the loop.
 *
 * @param refused hears that the sink has other batches
 */
record OpeningCheck(
    Scope scope, Blocks blocks, JobRecord job, ProgressStore store, Consumer<Throwable> refused) {
  /** It also passes once another opening is stored, since that one counts. */
  void run(long firstUnwritten, Runnable passed) {
    if (firstUnwritten <= job.spec().firstBatch()) {
      passed.run();
      return;
    }
    long last = firstUnwritten - 1;
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job.id()),
            found -> {
              Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
              if (head.shownCommitted(job.mode()) < last) {
                refuseUnlessOpen(last, passed);
              } else {
                check(head.shownZero(job.mode()), last, passed);
              }
            });
  }

  /** Retention removes only batches that are published. */
  private void check(long zero, long last, Runnable passed) {
    new LogReader(scope, blocks, job.id())
        .readLatest(
            zero + last,
            read -> {
              if (read instanceof LogReader.Batches batches
                  && batches.manifests().get(0).committedBy() > 0) {
                refuseUnlessOpen(last, passed);
              } else {
                passed.run();
              }
            });
  }

  private void refuseUnlessOpen(long last, Runnable passed) {
    store.read(
        stored -> {
          if (stored != null) {
            passed.run();
            return;
          }
          refused.accept(
              new LogException(
                  LogException.Kind.LOST,
                  "the sink has batches up to %d, which this job has not published. They are of a job from its export, or from before a restore of its cluster."
                      .formatted(last),
                  LogException.USE_NEW_SINK));
        });
  }
}
