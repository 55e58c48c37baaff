package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import takt.api.ConnectedStreams;
import takt.api.KeyedStream.FlatMapper;
import takt.api.KeyedStream.Handler;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.runtime.codec.Shapes;

/** Two keyed streams on their way into one operator. */
record ConnectedFlows<K, A, B>(KeyedFlow<K, A> first, KeyedFlow<K, B> second)
    implements ConnectedStreams<K, A, B> {
  ConnectedFlows {
    require(
        first.input().phase == second.input().phase,
        "An iteration's records cannot be joined with the source's");
    require(
        first.keyCodec().type.equals(second.keyCodec().type),
        "Connected streams need the same type of key, not %s and %s",
        Shapes.describe(first.keyCodec().type),
        Shapes.describe(second.keyCodec().type));
  }

  @Override
  public <S, R> Stream<R> flatMap(
      StateSpec<S> state,
      Class<R> type,
      FlatMapper<? super A, S, R> onFirst,
      FlatMapper<? super B, S, R> onSecond) {
    Handler<K, A, S, R> firstHandler = onFirst::apply;
    Handler<K, B, S, R> secondHandler = onSecond::apply;
    return Processing.add(
        List.of(first, second), List.of(firstHandler, secondHandler), null, state, type);
  }

  @Override
  public <S, R> Stream<R> process(
      StateSpec<S> state,
      Class<R> type,
      Handler<K, ? super A, S, R> onFirst,
      Handler<K, ? super B, S, R> onSecond,
      Handler<K, Timer, S, R> onTimer) {
    return Processing.add(List.of(first, second), List.of(onFirst, onSecond), onTimer, state, type);
  }

  @Override
  public <R> Stream<R> join(
      String name,
      ToLongFunction<? super A> firstTimeMs,
      ToLongFunction<? super B> secondTimeMs,
      Duration before,
      Duration after,
      Class<R> type,
      BiFunction<? super A, ? super B, ? extends R> result) {
    return Joining.add(
        name,
        new Joining.Side<>(first, name + "-first", firstTimeMs, after.toMillis()),
        new Joining.Side<>(second, name + "-second", secondTimeMs, before.toMillis()),
        type,
        result);
  }
}
