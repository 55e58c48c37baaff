package takt.runtime.exec;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.runtime.BatchHeldException;
import takt.runtime.DamagedDataException;
import takt.runtime.JobFailedException;

/** Decides what a throw from a user's function means. */
public final class UserCode {
  private static final int MAX_TEXT_CHARS = 1000;

  /** The JVM's message for a bad cast names loaders and lambdas differently in each process. */
  private static final Pattern ADDRESSES =
      Pattern.compile(" \\(.* in (unnamed )?module .*\\)$|\\$\\$Lambda\\S*");

  private UserCode() {}

  /** Rejects the record if a function gave no result. */
  public static Object result(@Nullable Object value) {
    if (value == null) {
      throw new RejectedException("A function of the job gave null as a record or a key");
    }
    return value;
  }

  /**
   * Runs code that belongs to no one record, so that a throw fails the job, or has it wait for I/O.
   */
  public static <T> T call(String what, Supplier<T> code) {
    try {
      return code.get();
    } catch (Throwable failure) {
      throw failed(what, failure);
    }
  }

  /** What to throw after code has thrown and no record can be rejected for it. */
  public static RuntimeException failed(String what, Throwable failure) {
    VirtualMachineError limit = limitMet(failure);
    if (limit == null) {
      rethrowUnlessOfRecord(failure);
      Throwable outage = Throwables.ioBehind(failure).orElse(null);
      return outage != null
          ? new UncheckedIOException(
              new BatchHeldException(what + " met " + outage + placeOf(outage), failure))
          : new JobFailedException(what + " failed: " + failure, failure);
    }
    return new JobFailedException(what + " failed: " + limit + placeOf(limit), limit);
  }

  /**
   * The lack of stack or memory that is behind a throw, or null. Another run might have had enough,
   * so it must not decide what the output is.
   */
  static @Nullable VirtualMachineError limitMet(Throwable failure) {
    if (failure instanceof JobFailedException) {
      return null;
    }
    return Throwables.causes(failure)
        .filter(VirtualMachineError.class::isInstance)
        .map(VirtualMachineError.class::cast)
        .findFirst()
        .orElse(null);
  }

  /** Whether a throw, however it is wrapped, is one that fails the job. */
  static boolean isFatal(Throwable failure) {
    return Throwables.causes(failure)
        .anyMatch(
            cause ->
                cause instanceof JobFailedException
                    || cause instanceof DamagedDataException
                    || cause instanceof LinkageError
                    || cause instanceof ServiceConfigurationError);
  }

  /** For people: the throw with its place, and its innermost cause unless it quotes that. */
  static String describe(Throwable failure) {
    Throwable root = Throwables.causes(failure).reduce(failure, (outer, inner) -> inner);
    String outer = shortened(failure.toString());
    String inner = shortened(root.toString());
    return (outer.contains(inner) ? outer : outer + ", caused by " + inner) + placeOf(root);
  }

  static String placeOf(Throwable thrown) {
    return thrower(thrown)
        .map(call -> " in " + call.getClassName() + "." + call.getMethodName())
        .orElse("");
  }

  /** The innermost call outside the JDK. */
  private static Optional<StackTraceElement> thrower(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace())
        .filter(call -> call.getModuleName() == null)
        .findFirst();
  }

  /** The reason for rejecting a record. Throws if the record is not to blame. */
  static String reason(Throwable failure, boolean messageIsReason) {
    rethrowUnlessOfRecord(failure);
    String message = failure.getMessage();
    boolean plain = messageIsReason || failure instanceof RejectedException;
    String reason = plain && message != null ? message : failure.toString();
    if (failure instanceof ClassCastException) {
      reason = ADDRESSES.matcher(reason).replaceAll("");
    }
    return shortened(reason);
  }

  /** Throws what was caught earlier, checked or not. */
  @SuppressWarnings("unchecked")
  static <T extends Throwable> void rethrow(Throwable failure) throws T {
    throw (T) failure;
  }

  static String shortened(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS));
  }

  private static void rethrowUnlessOfRecord(Throwable failure) {
    if (failure instanceof DamagedDataException
        || failure instanceof JobFailedException
        || (failure instanceof UncheckedIOException
            && failure.getCause() instanceof BatchHeldException)) {
      throw (RuntimeException) failure;
    }
    VirtualMachineError limit = limitMet(failure);
    if (limit != null) {
      throw limit;
    }
    if (failure instanceof LinkageError) {
      throw new JobFailedException(
          "A class of the job cannot be loaded; check what its jar holds: " + failure, failure);
    }
  }
}
