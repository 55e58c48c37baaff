package takt.engine.publish;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.migrations.Rule;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Makes sure that the batches which a sink lists beyond the stored progress are those that the job
 * has committed. A publisher passes over entries by their count. After a restore of the cluster
 * they are of batches that it has forgotten, and later rows would be dropped in their place. Used
 * on the loop.
 */
final class ListingCheck {
  private final Scope scope;
  private final OpenLogs openLogs;
  private final JobRecord job;
  private final CommittedBatches outputs;
  private final int log;
  private final Consumer<Throwable> restart;
  private final Consumer<Throwable> refused;
  private final LongConsumer passed;
  private final Deque<CommittedBatch> own = new ArrayDeque<>();

  /** The job's next batch to compare, and the index of its entry. */
  private long batch;

  private long index;

  /**
   * @param refused hears why the sink does not answer, or that it has other batches
   * @param passed hears the first batch whose entries the listing does not vouch for
   */
  ListingCheck(
      BatchPass.Context context,
      JobRecord job,
      CommittedBatches outputs,
      Consumer<Throwable> refused,
      LongConsumer passed) {
    this.job = job;
    this.outputs = outputs;
    this.refused = refused;
    this.passed = passed;
    scope = context.scope();
    openLogs = context.openLogs();
    restart = context.failed();
    log = openLogs.logCount - 1;
  }

  void begin(AppendProgress from) {
    batch = from.mark().nextBatch();
    index = from.mark().entries()[log];
    read(from.tip(log));
  }

  /** The head is read second, so it has every batch that the job can have listed. */
  private void read(Logs.Tip after) {
    openLogs.ask(
        scope,
        () -> openLogs.logs.listedAfter(after),
        found -> {
          if (found.entries().isEmpty()) {
            goOn(found);
            return;
          }
          new MetastoreCalls(scope)
              .latest(
                  MetastorePaths.head(job.id()),
                  stored -> {
                    Head head = stored == null ? Head.EMPTY : Head.FORMAT.decode(stored.data());
                    compare(found, head.shownCommitted(job.mode()));
                  });
        },
        cause -> {
          refused.accept(cause);
          scope.after(PublishTuning.LONGEST_PAUSE_MS, () -> read(after));
        });
  }

  private void compare(Logs.Listed found, long committed) {
    for (; index < found.first() + found.entries().size(); index++) {
      if (batch > committed) {
        refuse();
        return;
      }
      if (own.isEmpty()) {
        outputs.read(
            batch,
            read -> {
              if (read.isEmpty()) {
                restart.accept(new IllegalStateException("batch " + batch + " is no longer kept"));
              } else {
                own.addAll(read);
                compare(found, committed);
              }
            });
        return;
      }
      CommittedBatch next = own.removeFirst();
      if (index >= found.first()
          && !Arrays.equals(
              next.entry().value(), found.entries().get((int) (index - found.first())).value())) {
        refuse();
        return;
      }
      batch = next.whole().lastBatch() + 1;
    }
    goOn(found);
  }

  private void goOn(Logs.Listed found) {
    if (found.rest() == null) {
      passed.accept(isPlacedAsBeforeAnyRestore() ? batch : 0);
    } else {
      read(found.rest());
    }
  }

  /**
   * A digest does not say in which logs a batch's rows lie, and semantics V4 changed that. A job
   * that is restored to before its upgrade gets them from another batch on than the first time.
   */
  private boolean isPlacedAsBeforeAnyRestore() {
    Code oldest = job.earlierCode().isEmpty() ? job.spec().code() : job.earlierCode().get(0);
    return Rule.ROWS_HAVE_PLACES.holdsIn(oldest.semantics());
  }

  private void refuse() {
    refused.accept(
        new LogException(
            LogException.Kind.LOST,
            "%s lists other batches than this job has committed, from batch %d on, as after a restore of the cluster. Going on would drop or repeat rows."
                .formatted(openLogs.route.about("the sink"), batch),
            LogException.USE_NEW_SINK));
  }
}
