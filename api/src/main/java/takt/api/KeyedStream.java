package takt.api;

import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Records shuffled by key. A function sees each key's records in the order (batch, partition,
 * offset) of the input that they came from, whatever the cluster's size. What timers, windows and
 * aggregates emit follows the batch's input, by time and then by key.
 */
public interface KeyedStream<K, T> {
  /** Turns each record into another, with the help of its key's state. */
  <S, R> Stream<R> map(StateSpec<S> state, Class<R> type, Mapper<? super T, S, R> function);

  /**
   * Merges each record into its key's state, and gives a result from the record and that state. The
   * results are those of a {@link #map} that does the same, but a hot key is split over many
   * threads. If {@code result} or a later step throws, the record goes to {@code rejects} and still
   * counts in the state.
   */
  <S, R> Stream<R> scan(
      StateSpec<S> state,
      Tally<? super T, S> tally,
      Class<R> type,
      BiFunction<? super T, ? super S, ? extends R> result);

  /** Turns each record into any number of others, with the help of its key's state. */
  <S, R> Stream<R> flatMap(StateSpec<S> state, Class<R> type, FlatMapper<? super T, S, R> function);

  /**
   * Like {@link #flatMap}, with timers. If {@code onTimer} throws, its key goes to {@code rejects}.
   */
  <S, R> Stream<R> process(
      StateSpec<S> state,
      Class<R> type,
      Handler<K, ? super T, S, R> onRecord,
      Handler<K, Timer, S, R> onTimer);

  /**
   * Gives each key lists or maps in the {@code map}, {@code flatMap} or {@code process} that
   * follows, after {@link #connect} too. Its functions reach them through their {@link State}.
   */
  KeyedStream<K, T> with(CollectionSpec... collections);

  /** Lets this stream and another, with the same type of key, share each key's state. */
  <B> ConnectedStreams<K, T, B> connect(KeyedStream<K, B> second);

  /**
   * Keeps a running value for each key. After a batch's input, each key that had a record in it
   * gives one result.
   */
  <A, R> Stream<R> aggregate(
      StateSpec<A> state,
      Aggregator<? super T, A> aggregator,
      Class<R> type,
      BiFunction<? super K, ? super A, ? extends R> result);

  /**
   * Groups the records by their own time. The job must declare {@link Stream#watermarks}.
   *
   * @param name identifies the windows' state, and names the output {@code NAME-late}
   */
  WindowedStream<K, T> window(String name, Windows windows, ToLongFunction<? super T> timeMs);

  /** Groups the records by {@link Context#clockMs}, so that none is ever late. */
  WindowedStream<K, T> windowOnClock(String name, Windows windows);

  /** Takes a key's record, or its timer. */
  @FunctionalInterface
  interface Handler<K, T, S, R> {
    void apply(T event, State<S> state, KeyContext<K, R> context);
  }

  @FunctionalInterface
  interface Mapper<T, S, R> {
    /** Must not return null. */
    R apply(T record, State<S> state, Context context);
  }

  @FunctionalInterface
  interface FlatMapper<T, S, R> {
    void apply(T record, State<S> state, Emitter<R> out);
  }
}
