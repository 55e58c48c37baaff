package takt.engine.commit;

import java.util.Optional;
import java.util.function.LongToIntFunction;
import takt.engine.log.Budgets;
import takt.engine.log.Head;
import takt.engine.log.Totals;
import takt.runtime.ErrorBudget;
import takt.runtime.Errors;
import takt.runtime.GateBudget;
import takt.runtime.JobFailedException;
import takt.runtime.LateBudget;

/**
 * Checks each batch against the {@link ErrorBudget} and the {@link Budgets} before it is committed.
 * They are stored in the log, so neither faults nor placement change which batch stops a job.
 */
final class ErrorLedger {
  private static final String MEND_THROWS =
      ". Mend the cause, with `takt upgrade` or `takt set` if need be, and `takt resume` the job. Code that means to reject any number of records throws RejectedException, or names its exception in `Pipeline.rejectOn`";
  private static final String MEND_LATENESS =
      ". Its output NAME-late has them. If wrong times have moved the watermark, filter them out before `watermarks`, or raise the lag, and submit the job anew. `takt resume` goes on as it is, and a window whose late() the job uses is not checked";

  private Budgets budgets;
  private Totals totals;
  private long debt;

  private final LongToIntFunction revisionAt;

  /** The last batch in the stored budgets. A member that joins may begin before it. */
  private final long counted;

  /** The revision that ran up the debt. A new one starts without debt. */
  private int revision;

  /**
   * @param head the log as the attempt found it
   */
  ErrorLedger(Head head, int restarts, LongToIntFunction revisionAt) {
    this.revisionAt = revisionAt;
    counted = head.committed();
    totals = head.totals();
    Budgets stored = head.budgets();
    budgets =
        stored == null
            ? Budgets.fresh(restarts, totals.records())
            : stored.restarts() == restarts ? stored : stored.anew(restarts, totals.records());
    debt = totals.errorDebt();
    revision =
        head.checkpoint().batch() == head.committed()
            ? head.checkpoint().revision()
            : revisionAt.applyAsInt(head.committed());
  }

  /**
   * Returns the totals to commit, or throws {@link JobFailedException}.
   *
   * @param beginsPass whether it is an iteration that meets the loaded records anew, so that their
   *     earlier errors no longer count
   */
  Totals admit(Receipt receipt, boolean inputEnded, boolean iteration, boolean beginsPass) {
    long batch = receipt.batch();
    if (batch <= counted) {
      return receipt.totals();
    }
    long before = debt;
    boolean forgiven = beginsPass || revision != revisionAt.applyAsInt(batch);
    Budgets start = forgiven ? budgets.anew(budgets.restarts(), totals.records()) : budgets;
    GateBudget ofSteps = new GateBudget(start.gates());
    LateBudget lateness = new LateBudget(start.lateness());
    Errors errors = ofSteps.allowingForFanOut(receipt.errors());
    long after = ErrorBudget.debtAfter(forgiven ? 0 : before, receipt.totals().records(), errors);
    if (ErrorBudget.isExceeded(after)) {
      throw refusal(batch, iteration, ErrorBudget.complaint(receipt.errors()) + MEND_THROWS);
    }
    if (ofSteps.isExceededAfter(errors)) {
      throw refusal(batch, iteration, GateBudget.complaint(receipt.errors()) + MEND_THROWS);
    }
    // A job with timers or windows ends with a batch that has no input.
    boolean last = inputEnded && receipt.totals().records() == 0;
    Optional<String> allThrew = last ? ofSteps.complaintAtEnd() : Optional.empty();
    if (allThrew.isPresent()) {
      throw refusal(batch, iteration, allThrew.get() + MEND_THROWS);
    }
    totals = totals.plus(receipt.totals());
    if (lateness.isExceededAfter(receipt.errors())
        || (last && speaksForTheJob(start) && lateness.isExceededAtEnd())) {
      throw refusal(batch, iteration, LateBudget.COMPLAINT + MEND_LATENESS);
    }
    revision = revisionAt.applyAsInt(batch);
    debt = after;
    budgets =
        new Budgets(start.restarts(), start.recordsBefore(), ofSteps.balances(), lateness.counts());
    return receipt.totals().withErrorDebt(debt - before);
  }

  /** As they stand after the batch that was last admitted. */
  Budgets budgets() {
    return budgets;
  }

  /** Whether the batches that the budgets cover are more than a tail that is unlike the rest. */
  private boolean speaksForTheJob(Budgets counted) {
    return 2 * counted.recordsBefore() <= totals.records()
        || 2 * totals.lateForWindows() >= totals.records();
  }

  private static JobFailedException refusal(long batch, boolean iteration, String why) {
    return new JobFailedException(
        (iteration ? "an iteration" : "batch " + batch) + " is not committed, since " + why);
  }
}
