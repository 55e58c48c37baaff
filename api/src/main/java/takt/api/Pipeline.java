package takt.api;

import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Where a job's definition starts.
 *
 * <p>A <em>value</em> is a primitive, a boxed primitive, a string, an enum, a {@link MessageKey},
 * {@link Headers}, or an array, {@link java.util.List} or record of values. References inside a
 * value may be null. A record may not contain its own type. Outside Java, a component {@code
 * amountCents} is called {@code amount_cents}.
 *
 * <p>An {@code Instant}, a {@code BigDecimal} and a {@code Map} of values are values too. A map's
 * keys are strings, whole numbers, enums or instants, and it is read back in their order. As keys,
 * 0.0 and -0.0 are the same, and the decimals 1.0 and 1.00 differ. Outputs have enums, instants and
 * decimals as text, and nested values as JSON. Between two steps of one stage, any class will do.
 */
public interface Pipeline {
  /**
   * The job's input, which is chosen at submit. A record that cannot be decoded goes to {@code
   * rejects}.
   *
   * @param optionalFields the fields that the input may lack, by their snake_case names; they then
   *     read as zero or null. A bad value for one rejects the record, unless it is {@link Lenient}
   */
  default <T extends Record> Stream<T> source(Class<T> type, String... optionalFields) {
    return source("", type, optionalFields);
  }

  /**
   * One of up to 32 inputs, which is chosen at submit with {@code --source NAME=ADDRESS}. Sources
   * are counted from 0 in the order of these calls, and partition p of source s has the number
   * {@code 10,000 * s + p}. So in each batch a key gets an earlier source's records first.
   */
  <T extends Record> Stream<T> source(String name, Class<T> type, String... optionalFields);

  /**
   * Like {@link #source(Class, String...)}, with each record's key, headers and timestamp. A
   * tombstone arrives as a message whose value is null. Files and the synthetic log have none of
   * these.
   *
   * <pre>{@code
   * record Traced(Payment payment, Headers headers) {}
   *
   * job.messages(Payment.class).map(Traced.class, m -> new Traced(m.value(), m.headers()));
   * }</pre>
   */
  default <T extends Record> Stream<Message<T>> messages(Class<T> type, String... optionalFields) {
    return messages("", type, optionalFields);
  }

  /** The same for {@linkplain #source(String, Class, String...) one of several inputs}. */
  <T extends Record> Stream<Message<T>> messages(
      String name, Class<T> type, String... optionalFields);

  /**
   * Has a record rejected if a function or a decoder throws this for it, however wrapped. Without a
   * declaration only {@link RejectedException} and exceptions about values reject. Any other holds
   * the batch until it passes, since it may be an outage. Call this once for each class.
   *
   * <p>{@code rejectOn(Exception.class)} covers all but I/O failures, at the risk that an outage
   * rejects sound records. Such rejects must stay few, or the job fails.
   *
   * <p>The <em>exceptions about values</em> are these, with their subclasses:
   *
   * <ul>
   *   <li>IllegalArgumentException, ArithmeticException, NullPointerException,
   *       IndexOutOfBoundsException, NegativeArraySizeException, BufferUnderflowException,
   *       ClassCastException, DateTimeException, InputMismatchException and AssertionError
   *   <li>the JDK's ParseException, URISyntaxException, MalformedURLException, DataFormatException,
   *       ZipException, CharacterCodingException, CharConversionException, UTFDataFormatException
   *       and ObjectStreamException
   *   <li>the format errors of Takt's decoders, Jackson, Gson and Protobuf
   *   <li>from a decoder, an EOFException without a cause
   * </ul>
   *
   * <p>Every cause must be on that list too, or be a mere wrapper, such as a plain RuntimeException
   * or an ExecutionException. A throw with over 15 causes holds the batch. If your code turns an
   * outage into an exception about values, as by using the null that a closed stream gives, a sound
   * record is rejected.
   *
   * <p>The <em>I/O failures</em> are IOException, SQLException, InterruptedException,
   * TimeoutException, CancellationException, RejectedExecutionException and
   * UnresolvedAddressException. One of those or a ClassNotFoundException among the causes holds the
   * batch, unless a class of its own kind is declared.
   *
   * <p>A held batch is tried again after 50 ms, and then ever more slowly, down to once in 3.2 s. A
   * null result, a null key and a value over 8 MB count as a {@link RejectedException}.
   */
  void rejectOn(Class<? extends Throwable> type);

  /**
   * Declares a value that can be set as JSON while the job runs. A new value applies from one batch
   * on, on every worker. Functions read it with {@link Context#get}.
   *
   * @param check throws {@link IllegalArgumentException} to refuse a value
   */
  <P> Parameter<P> parameter(String name, Class<P> type, P initial, Consumer<? super P> check);

  /**
   * Declares something that is costly to open or holds native memory, such as a model. Each worker
   * opens it at the first {@code get}, shares it among its threads, and closes it when the job
   * stops or is upgraded. If the opener meets an I/O failure, the batch is tried again; any other
   * throw fails the job.
   */
  <R extends AutoCloseable> Supplier<R> resource(String name, Callable<? extends R> opener);

  /** Declares a parameter that takes any value of its type. */
  default <P> Parameter<P> parameter(String name, Class<P> type, P initial) {
    return parameter(name, type, initial, value -> {});
  }

  /**
   * Declares a parameter that is set as a file of up to 64 MiB, such as a model. Each worker opens
   * a new file before the batch from which it applies, and shares the value among its threads. A
   * value that is {@link AutoCloseable} is closed once it is no longer used.
   *
   * <p>The leading coordinator opens the file too, to check it. Takt stores replaced files for
   * replays.
   *
   * @param initial makes the value that applies until a file is set
   */
  <P> Parameter<P> fileParameter(
      String name, Callable<? extends P> initial, Opener<? extends P> opener);

  /** Makes a parameter's value, or throws to refuse the file. */
  @FunctionalInterface
  interface Opener<P> {
    P open(byte[] file) throws Exception;
  }
}
