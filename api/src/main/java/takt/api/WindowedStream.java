package takt.api;

/**
 * Records grouped by key and window. A window that has records gives one result, after the input of
 * the first batch whose time has reached its end.
 */
public interface WindowedStream<K, T> {
  /** Says what a window gives. Call it once. */
  <A, R> Stream<R> aggregate(
      Aggregator<? super T, A> aggregator, Class<R> type, Result<K, A, R> result);

  /**
   * The records that came after one of their windows had closed. Used or not, they also go to the
   * output {@code NAME-late}.
   */
  Stream<T> late();

  @FunctionalInterface
  interface Result<K, A, R> {
    /** Must not return null. If it throws, the key goes to {@code rejects}. */
    R apply(K key, Window window, A value);
  }
}
