package takt.engine.publish;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;

/**
 * Prepares to fill a log again that has lost entries. It first stops retention, and then finds the
 * mark to go on from, by counting the rows of earlier batches. If the store no longer has the first
 * lost row, it waits until the log has that back or an operator has accepted the loss.
 */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);

  private final BatchPass.Context context;
  private final Scope scope;
  private final OpenLogs openLogs;
  private final CommittedBatches outputs;
  private final ProgressStore store;
  private final int log;
  private final Consumer<Throwable> waits;
  private final Consumer<AppendProgress> ready;

  /**
   * @param waits hears why the log cannot go on for now
   */
  Refill(
      BatchPass.Context context,
      CommittedBatches outputs,
      ProgressStore store,
      int log,
      Consumer<Throwable> waits,
      Consumer<AppendProgress> ready) {
    this.context = context;
    this.outputs = outputs;
    this.store = store;
    this.log = log;
    this.waits = waits;
    this.ready = ready;
    scope = context.scope();
    openLogs = context.openLogs();
  }

  void begin(AppendProgress from) {
    store(AppendProgress::withLoss, stored -> rewind(withNewerEra(from, stored)));
  }

  private void rewind(AppendProgress from) {
    if (from.mark().entries()[log] <= from.tip(log).entries()) {
      ready.accept(from);
      return;
    }
    if (from.mark().nextBatch() <= from.firstBatch()) {
      askToSkip(from);
      return;
    }
    outputs.read(
        from.mark().nextBatch() - 1,
        read -> {
          if (read.isEmpty()) {
            askToSkip(from);
            return;
          }
          new BatchPass(
              context,
              read.get(0),
              BatchPass.Start.fresh(context, read.get(0), null),
              null,
              step -> rewind(from.at(from.mark().before(step))));
        });
  }

  /** A restored job that knew of no accepted loss would write the rows after it again. */
  private void askToSkip(AppendProgress from) {
    store.askIfRestoredJobsKnow(
        known -> {
          if (known) {
            askSinkToSkip(from);
          } else {
            await(
                from,
                new LogException(
                    LogException.Kind.REFUSED,
                    "its archive to note the last reconnect",
                    "See that the archive's store runs."));
          }
        });
  }

  private void await(AppendProgress from, Throwable refusal) {
    waits.accept(refusal);
    scope.after(PublishTuning.LOSS_LOOK_MS, () -> lookAgain(from));
  }

  private void askSinkToSkip(AppendProgress from) {
    AppendProgress.Mark oldest = from.mark();
    openLogs.sender.run(
        scope,
        () -> openLogs.logs.skip(log, from.tip(log), oldest.entries()[log], oldest.nextBatch()),
        skipped -> skip(from, skipped),
        refusal -> await(from, refusal));
  }

  /** Partners may each skip, and only the first to store that counts. */
  private void skip(AppendProgress from, Tip skipped) {
    LOG.warn(
        "Log {} of a sink goes on without its rows {} to {}, whose loss an operator has accepted",
        log,
        from.tip(log).entries(),
        skipped.entries() - 1);
    store(
        before -> before.tip(log).era() < skipped.era() ? before.withTip(log, skipped) : before,
        stored -> ready.accept(from.withTip(log, stored.tip(log))));
  }

  private void lookAgain(AppendProgress from) {
    openLogs.ask(
        scope,
        () -> openLogs.logs.find(log, from.tip(log)),
        tip -> rewind(from.withTip(log, tip)),
        failure -> askToSkip(from));
  }

  private AppendProgress withNewerEra(AppendProgress from, AppendProgress stored) {
    return stored.tip(log).era() > from.tip(log).era() ? from.withTip(log, stored.tip(log)) : from;
  }

  private void store(UnaryOperator<AppendProgress> change, Consumer<AppendProgress> done) {
    store.change(
        change,
        stored -> {
          if (stored == null) {
            scope.after(Intervals.QUICK_LOOK_MS, () -> store(change, done));
          } else {
            done.accept(stored);
          }
        });
  }
}
