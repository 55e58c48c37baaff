package takt.engine.commit;

import java.util.function.LongToIntFunction;
import takt.engine.log.Head;
import takt.engine.log.Totals;
import takt.runtime.ErrorBudget;
import takt.runtime.GateBudget;
import takt.runtime.JobFailedException;

/**
 * Checks each batch against the {@link ErrorBudget} before it is committed. The debt is stored in
 * the log, so neither faults nor placement change which batch stops a job.
 */
final class ErrorLedger {
  private final GateBudget gates = new GateBudget();
  private long debt;

  private final LongToIntFunction revisionAt;

  /** The revision that ran up the debt. A new one starts without debt. */
  private int revision;

  /**
   * @param head the log as the attempt found it
   */
  ErrorLedger(Head head, LongToIntFunction revisionAt) {
    this.revisionAt = revisionAt;
    debt = head.totals().errorDebt();
    revision =
        head.checkpoint().batch() == head.committed()
            ? head.checkpoint().revision()
            : revisionAt.applyAsInt(head.committed());
  }

  /**
   * Returns the totals to commit, or throws {@link JobFailedException}.
   *
   * @param iteration whether the batch meets the same records as others, and so counts alone
   */
  Totals admit(long batch, Receipt receipt, boolean iteration) {
    long before = debt;
    boolean forgiven = revision != revisionAt.applyAsInt(batch);
    long after =
        ErrorBudget.debtAfter(
            forgiven || iteration ? 0 : before, receipt.totals().records(), receipt.errors());
    boolean exceeded = ErrorBudget.isExceeded(after);
    if (exceeded || (iteration ? new GateBudget() : gates).isExceededAfter(receipt.errors())) {
      throw new JobFailedException(
          (iteration ? "an iteration" : "batch " + batch)
              + " is not committed, since "
              + (exceeded
                  ? ErrorBudget.complaint(receipt.errors())
                  : GateBudget.complaint(receipt.errors()))
              + ". Mend the cause, with `takt upgrade` or `takt set` if need be, and `takt resume` the job. Code that means to reject a record throws RejectedException");
    }
    revision = revisionAt.applyAsInt(batch);
    debt = iteration ? 0 : after;
    return receipt.totals().withErrorDebt(debt - before);
  }
}
