package takt.api;

/**
 * Records shuffled by key. A function sees each key's records in the order (batch, partition,
 * offset) of the input that they came from, whatever the cluster's size.
 */
public interface KeyedStream<K, T> {
  /** Turns each record into another, with the help of its key's state. */
  <S, R> Stream<R> map(StateSpec<S> state, Class<R> type, Mapper<? super T, S, R> function);

  /** Turns each record into any number of others, with the help of its key's state. */
  <S, R> Stream<R> flatMap(StateSpec<S> state, Class<R> type, FlatMapper<? super T, S, R> function);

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
