package takt.runtime.exec;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.runtime.DamagedDataException;
import takt.runtime.JobFailedException;

/** Decides what a throw from a user's function means. */
public final class UserCode {
  private static final int MAX_REASON_CHARS = 1000;

  private UserCode() {}

  /** Rejects the record if a function gave no result. */
  public static Object result(@Nullable Object value) {
    if (value == null) {
      throw new RejectedException("A function of the job gave null as a record or a key");
    }
    return value;
  }

  /** Runs code that belongs to no one record, so that a throw fails the job. */
  public static <T> T call(String what, Supplier<T> code) {
    try {
      return code.get();
    } catch (Throwable failure) {
      throw failed(what, failure);
    }
  }

  /** What to throw after code that belongs to no one record has thrown. */
  public static JobFailedException failed(String what, Throwable failure) {
    rethrowUnlessOfRecord(failure);
    return new JobFailedException(what + " failed: " + failure, failure);
  }

  /** The reason for rejecting a record. Throws if the record is not to blame. */
  static String reason(Throwable failure, boolean messageIsReason) {
    rethrowUnlessOfRecord(failure);
    String message = failure.getMessage();
    boolean plain = messageIsReason || failure instanceof RejectedException;
    String reason = plain && message != null ? message : failure.toString();
    return reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
  }

  private static void rethrowUnlessOfRecord(Throwable failure) {
    if (failure instanceof DamagedDataException || failure instanceof JobFailedException) {
      throw (RuntimeException) failure;
    }
    if (failure instanceof VirtualMachineError error && !(error instanceof StackOverflowError)) {
      throw error;
    }
    if (failure instanceof LinkageError) {
      throw new JobFailedException(
          "A class of the job cannot be loaded; check what its jar holds: " + failure, failure);
    }
  }
}
