package takt.runtime.exec;

import java.io.EOFException;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a failure of the outside world from a parser's complaint, since both are IOExceptions. */
final class IoFailures {
  /** By simple name, since a job's jar has its own copies of libraries, and may relocate them. */
  private static final Set<String> COMPLAINTS =
      Set.of(
          "DecodeException",
          "JsonProcessingException",
          "MalformedJsonException",
          "InvalidProtocolBufferException",
          "CharacterCodingException",
          "CharConversionException",
          "UTFDataFormatException",
          "ObjectStreamException",
          "MalformedURLException",
          "ZipException");

  /** What says the same as an I/O failure, without being an IOException. */
  private static final Set<String> OUTAGES =
      Set.of(
          "InterruptedException",
          "TimeoutException",
          "SQLTransientException",
          "SQLRecoverableException",
          "SQLNonTransientConnectionException");

  private IoFailures() {}

  /** The I/O failure that is behind a throw, or null. The innermost IOException decides. */
  static @Nullable Throwable behind(Throwable failure) {
    Throwable found = null;
    boolean wrapped = false;
    Throwable cause = failure;
    for (int depth = 0;
        cause != null && depth < UserCode.MAX_CAUSES;
        depth++, cause = cause.getCause()) {
      if (isAny(cause, OUTAGES)) {
        return cause;
      }
      if (cause instanceof IOException) {
        // Alone, an early end is that of the record. HTTP clients wrap that of a connection.
        boolean complaint = isAny(cause, COMPLAINTS) || (cause instanceof EOFException && !wrapped);
        found = complaint ? null : cause;
        wrapped = !complaint;
      }
    }
    return found;
  }

  private static boolean isAny(Throwable thrown, Set<String> names) {
    for (Class<?> type = thrown.getClass(); type != null; type = type.getSuperclass()) {
      if (names.contains(type.getSimpleName())) {
        return true;
      }
    }
    return false;
  }
}
