package takt.api;

import takt.api.KeyedStream.FlatMapper;
import takt.api.KeyedStream.Handler;

/**
 * Two streams whose keys share their state. A key's records come in the order of the input that
 * they came from, whichever stream they are of.
 */
public interface ConnectedStreams<K, A, B> {
  /** Like {@link KeyedStream#flatMap}, with a function for each stream. */
  <S, R> Stream<R> flatMap(
      StateSpec<S> state,
      Class<R> type,
      FlatMapper<? super A, S, R> onFirst,
      FlatMapper<? super B, S, R> onSecond);

  /** Like {@link KeyedStream#process}, with a function for each stream. */
  <S, R> Stream<R> process(
      StateSpec<S> state,
      Class<R> type,
      Handler<K, ? super A, S, R> onFirst,
      Handler<K, ? super B, S, R> onSecond,
      Handler<K, Timer, S, R> onTimer);
}
