package takt.engine.recompute;

import java.util.Optional;
import takt.runtime.ErrorBudget;
import takt.runtime.Errors;
import takt.runtime.GateBudget;

/** Judges the exceptions of a trial as the committer would. */
public final class TrialVerdict {
  private TrialVerdict() {}

  /**
   * Why they would stop the job, if they would.
   *
   * @param rejectedShare of those records, when the job ran them
   */
  public static Optional<String> of(Errors thrown, long records, double rejectedShare) {
    GateBudget ofSteps = new GateBudget();
    Errors errors = ofSteps.allowingForFanOut(thrown);
    // Even a few records show code that is broken, if it throws on all of them.
    if (ErrorBudget.isExceeded(ErrorBudget.debtAfter(0, records, errors))
        || (errors.records() > 1 && errors.records() >= records && rejectedShare < 0.5)) {
      return Optional.of(ErrorBudget.complaint(errors));
    }
    return ofSteps.isExceededAfter(errors)
        ? Optional.of(GateBudget.complaint(errors))
        : Optional.empty();
  }
}
