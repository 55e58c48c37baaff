package takt.runtime.exec;

import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectStreamException;
import java.io.UTFDataFormatException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.UndeclaredThrowableException;
import java.net.MalformedURLException;
import java.net.URISyntaxException;
import java.nio.BufferUnderflowException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.CharacterCodingException;
import java.sql.SQLException;
import java.text.ParseException;
import java.time.DateTimeException;
import java.util.InputMismatchException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.ZipException;

/**
 * The fixed lists of exceptions that docs/writing-jobs.md gives. What a job rejects is output, so a
 * class can leave {@link #OF_VALUES} or {@link #OF_FORMATS} only with new semantics.
 */
final class Throwables {
  private static final int MAX_CAUSES = 16;

  /**
   * It lacks {@link java.util.NoSuchElementException}, since that is also what a pool throws that
   * has no connection left.
   */
  private static final List<Class<?>> OF_VALUES =
      List.of(
          IllegalArgumentException.class,
          ArithmeticException.class,
          NullPointerException.class,
          IndexOutOfBoundsException.class,
          NegativeArraySizeException.class,
          BufferUnderflowException.class,
          ClassCastException.class,
          DateTimeException.class,
          InputMismatchException.class,
          AssertionError.class,
          ParseException.class,
          URISyntaxException.class,
          DataFormatException.class,
          CharacterCodingException.class,
          CharConversionException.class,
          UTFDataFormatException.class,
          ObjectStreamException.class,
          MalformedURLException.class,
          ZipException.class);

  /**
   * The format errors of Takt's decoders, Jackson, Gson and Protobuf. They go by simple name, since
   * a job's jar has its own copies of libraries, and may relocate them.
   */
  private static final Set<String> OF_FORMATS =
      Set.of(
          "DecodeException",
          "JsonProcessingException",
          "JsonParseException",
          "MalformedJsonException",
          "InvalidProtocolBufferException");

  /** These very classes say nothing but that they have a cause. */
  private static final Set<Class<?>> WRAPPERS =
      Set.of(
          Exception.class,
          RuntimeException.class,
          UncheckedIOException.class,
          ExecutionException.class,
          CompletionException.class,
          InvocationTargetException.class,
          UndeclaredThrowableException.class);

  private static final List<Class<?>> OF_IO =
      List.of(
          UnresolvedAddressException.class,
          IOException.class,
          SQLException.class,
          InterruptedException.class,
          TimeoutException.class,
          CancellationException.class,
          RejectedExecutionException.class);

  private Throwables() {}

  /** The throw, and then its causes. */
  static Stream<Throwable> causes(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES);
  }

  /** Whether it has more causes than {@link #causes} gives, so that any may be the root. */
  static boolean hidesCauses(Throwable failure) {
    return causes(failure).skip(MAX_CAUSES - 1).anyMatch(last -> last.getCause() != null);
  }

  static boolean isAboutValues(Throwable thrown) {
    // The JDK reports a host that it cannot look up with an IllegalArgumentException.
    return !(thrown instanceof UnresolvedAddressException)
        && (OF_VALUES.stream().anyMatch(type -> type.isInstance(thrown))
            || simpleNames(thrown).anyMatch(OF_FORMATS::contains));
  }

  private static Stream<String> simpleNames(Throwable thrown) {
    return Stream.<Class<?>>iterate(thrown.getClass(), Objects::nonNull, Class::getSuperclass)
        .map(Class::getSimpleName);
  }

  static boolean isWrapper(Throwable thrown) {
    return thrown.getCause() != null && WRAPPERS.contains(thrown.getClass());
  }

  /** The class that makes this exception, apart from its causes, an I/O failure. */
  static Optional<Class<?>> ioKind(Throwable thrown) {
    return isAboutValues(thrown)
        ? Optional.empty()
        : OF_IO.stream().filter(type -> type.isInstance(thrown)).findFirst();
  }

  /** The innermost I/O failure among the causes. */
  static Optional<Throwable> ioBehind(Throwable failure) {
    return causes(failure).filter(one -> ioKind(one).isPresent()).reduce((outer, inner) -> inner);
  }

  /** Whether semantics V2 and V3 never rejected a record for this throw. */
  static boolean alwaysWaited(Throwable failure) {
    return causes(failure)
            .anyMatch(one -> one instanceof InterruptedException || one instanceof TimeoutException)
        || causes(failure)
            .filter(IOException.class::isInstance)
            .reduce((outer, inner) -> inner)
            .filter(last -> !wasAboutValues(last) && !(last instanceof EOFException))
            .isPresent();
  }

  /** V2 and V3 went by simple names alone, and so took a library's namesake for the JDK's class. */
  private static boolean wasAboutValues(Throwable thrown) {
    return isAboutValues(thrown)
        || simpleNames(thrown)
            .anyMatch(name -> OF_VALUES.stream().map(Class::getSimpleName).anyMatch(name::equals));
  }
}
