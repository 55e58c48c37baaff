package takt.api;

import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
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

  /**
   * Gives a result for each pair of a key's records in which the second's time is from {@code
   * before} before the first's to {@code after} after it, both included. The job must declare
   * {@link Stream#watermarks}. A record behind the watermark goes to the output {@code NAME-late},
   * and still joins the records that are kept.
   *
   * <p>A throw from {@code result}, or from a later step of its stage, rejects or holds only that
   * pair. The reject has the later record's partition and offset, and shows both records. A bad
   * record that is kept holds a batch with each partner, so mend the function or declare its
   * exception.
   *
   * @param name identifies the kept records in checkpoints
   */
  <R> Stream<R> join(
      String name,
      ToLongFunction<? super A> firstTimeMs,
      ToLongFunction<? super B> secondTimeMs,
      Duration before,
      Duration after,
      Class<R> type,
      BiFunction<? super A, ? super B, ? extends R> result);
}
