package takt.engine.publish;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.publish.AppendProgress.Start;

/**
 * Finds the last batch of which anybody can have written an entry to a log so far. No age shows
 * that, since a sink can remove a row and forget its writer at once.
 *
 * @param own of the attempt in which this publisher began; null in a drain
 * @param aloneFrom see {@link AppendProgress#aloneFrom}
 */
record WrittenBound(
    Scope scope, ProgressStore store, JobRecord job, @Nullable Start own, long aloneFrom) {
  static WrittenBound ofDrain(Scope scope, ProgressStore store, JobRecord job) {
    return new WrittenBound(scope, store, job, null, 0);
  }

  /** Only committed batches are written, and only after a {@link WriterNotice}. */
  void find(int log, LongConsumer answer) {
    store.read(
        stored -> {
          if (stored != null) {
            for (Start start : new @Nullable Start[] {stored.runStart(), own}) {
              if (start != null && stored.noticeOf(log) < start.attempt()) {
                answer.accept(Math.max(aloneFrom - 1, start.inheritedThrough()));
                return;
              }
            }
          }
          findLastCommitted(answer);
        });
  }

  /** Sees every commit that was made before the call, and allows for an original job's. */
  void findLastCommitted(LongConsumer answer) {
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job.id()),
            head ->
                answer.accept(
                    head == null
                        ? Long.MAX_VALUE
                        : Math.max(
                            aloneFrom - 1,
                            Head.FORMAT.decode(head.data()).shownCommitted(job.mode()))));
  }
}
