package takt.runtime.exec;

import java.io.EOFException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import takt.api.RejectedException;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Step;

/**
 * Decides from a throw's classes alone whether it rejects its record or holds the batch. So every
 * run of a batch decides alike, and no outage of an unforeseen kind costs a record.
 *
 * @param declared what the job has given to {@link takt.api.Pipeline#rejectOn}
 */
public record RejectRule(Semantics semantics, List<Class<? extends Throwable>> declared) {
  enum Verdict {
    /** Rejects the record, in any number. */
    MEANT,
    /** Rejects the record, and counts against the budgets, since the code may be broken. */
    POISON,
    /** Holds the batch, unless the record passes when it is tried again at once. */
    UNKNOWN,
    /** Holds the batch. */
    OUTAGE
  }

  private static final Set<Class<?>> CATCH_ALLS =
      Set.of(Throwable.class, Exception.class, RuntimeException.class);

  /**
   * @param inDecoder whether the record was still being decoded
   */
  Verdict judge(Throwable failure, Step.Purpose purpose, boolean inDecoder) {
    if (failure instanceof RejectedException || (inDecoder && endsEarly(failure))) {
      return Verdict.MEANT;
    }
    if (purpose == Step.Purpose.REPLAY && !Rule.FAILURES_ARE_JUDGED_BY_CAUSE.holdsIn(semantics)) {
      return asBeforeV4(failure);
    }
    List<Throwable> causes = Throwables.causes(failure).toList();
    if (causes.stream().anyMatch(this::isOutage) || Throwables.hidesCauses(failure)) {
      // A trial's input may have what an earlier release rejected, and that must refuse no upgrade.
      return purpose == Step.Purpose.TRIAL ? asBeforeV4(failure) : Verdict.OUTAGE;
    }
    if (causes.stream().anyMatch(this::isMeant)) {
      return Verdict.MEANT;
    }
    boolean isPoison =
        purpose == Step.Purpose.TRIAL
            || causes.stream().flatMap(this::declarationsOf).findAny().isPresent()
            || causes.stream()
                .allMatch(one -> Throwables.isAboutValues(one) || Throwables.isWrapper(one));
    return isPoison ? Verdict.POISON : Verdict.UNKNOWN;
  }

  /** Whether to try a record again at once, before the verdict counts. */
  boolean triesAgain(Verdict verdict) {
    return Rule.FAILED_RECORDS_ARE_RETRIED.holdsIn(semantics)
        && (verdict == Verdict.UNKNOWN
            || (verdict == Verdict.POISON
                && !Rule.FAILURES_ARE_JUDGED_BY_CAUSE.holdsIn(semantics)));
  }

  private static boolean endsEarly(Throwable failure) {
    return failure instanceof EOFException && failure.getCause() == null;
  }

  /**
   * The batch was committed, so whatever throws again was a reject then. If it is an outage
   * instead, the digests differ.
   */
  private Verdict asBeforeV4(Throwable failure) {
    if (!Rule.OUTAGES_ARE_NOT_REJECTS.holdsIn(semantics)) {
      return Verdict.MEANT;
    }
    return Throwables.alwaysWaited(failure) ? Verdict.OUTAGE : Verdict.POISON;
  }

  /** Only a declaration of its own kind makes a reject of an I/O failure or a missing class. */
  private boolean isOutage(Throwable thrown) {
    Optional<Class<?>> kind =
        thrown instanceof ClassNotFoundException
            ? Optional.of(ClassNotFoundException.class)
            : Throwables.ioKind(thrown);
    return kind.isPresent() && declarationsOf(thrown).noneMatch(kind.get()::isAssignableFrom);
  }

  private boolean isMeant(Throwable thrown) {
    return thrown instanceof RejectedException
        || declarationsOf(thrown).anyMatch(type -> !CATCH_ALLS.contains(type));
  }

  private Stream<Class<? extends Throwable>> declarationsOf(Throwable thrown) {
    return declared.stream().filter(type -> type.isInstance(thrown));
  }
}
