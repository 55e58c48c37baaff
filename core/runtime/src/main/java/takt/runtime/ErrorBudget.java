package takt.runtime;

/**
 * Tells a few poison records from broken code. Each struck record adds to a debt, and each record
 * pays a little of it off, so the rule is the same for small batches and large ones.
 */
public final class ErrorBudget {
  /** One record in this many may be struck. The debt counts in such parts of a record. */
  private static final long ONE_IN = 100;

  /** How many records may be struck beyond that share. */
  private static final long SPARE_RECORDS = 10;

  private ErrorBudget() {}

  /** The debt after a batch of this many records. */
  public static long debtAfter(long debt, long records, Errors errors) {
    long added = ONE_IN * errors.records() - repeats(errors);
    return Math.max(0, debt + added - records - errors.firings());
  }

  /** One poison record may strike each window that it lies in, so those count as one together. */
  private static long repeats(Errors errors) {
    long struck = 0;
    int overlap = 1;
    for (Errors.Tally tally : errors.gates()) {
      struck += tally.overlap() > 1 ? tally.struck() : 0;
      overlap = Math.max(overlap, tally.struck() > 0 ? tally.overlap() : 1);
    }
    long whole = ONE_IN * Math.min(struck, errors.records());
    return whole - whole / overlap;
  }

  public static boolean isExceeded(long debt) {
    return debt > ONE_IN * SPARE_RECORDS;
  }

  /** The start of a message for the user. */
  public static String complaint(Errors errors) {
    return "exceptions struck more than 1 record in " + ONE_IN + ". " + errors.example();
  }
}
