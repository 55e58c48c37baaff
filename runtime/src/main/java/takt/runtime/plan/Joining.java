package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import takt.api.KeyContext;
import takt.api.KeyedStream.Handler;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.runtime.codec.Codec;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Relay;
import takt.runtime.exec.UserCode;
import takt.runtime.plan.WindowedFlow.Late;
import takt.runtime.time.EventTime;

/**
 * Adds a join within a time bound. Each side keeps its records by their times, until the watermark
 * has passed the last time that they could join.
 */
final class Joining {
  private Joining() {}

  /** One of the two streams. */
  static final class Side<K, T> {
    private final KeyedFlow<K, T> stream;
    private final ToLongFunction<? super T> timeMs;
    private final Codec codec;
    private final MapSpec<Long, Object[]> kept;

    /** How far after one of its records the other's may lie. */
    private final long reachMs;

    @SuppressWarnings("unchecked")
    Side(KeyedFlow<K, T> stream, String name, ToLongFunction<? super T> timeMs, long reachMs) {
      this.timeMs = timeMs;
      this.reachMs = reachMs;
      codec = stream.input().codec();
      kept =
          MapSpec.of(
              name,
              Long.class,
              (Class<Object[]>)
                  MethodType.methodType(stream.input().type).wrap().returnType().arrayType());
      this.stream = stream.with(kept);
    }

    @SuppressWarnings("unchecked")
    private <O> void take(
        T record,
        Side<K, O> other,
        State<Long> state,
        KeyContext<K, Object> key,
        Consumer<O> pair) {
      long time = timeMs.applyAsLong(record);
      if (time < -Windows.MAX_MS || time > Windows.MAX_MS) {
        throw new RejectedException("The time " + time + " is too far from zero for a join");
      }
      if (time < EventTime.of(((Relay) key).step()).closedMs()) {
        key.emit(new Late(time, WindowedFlow.toJson(codec, record, stream.input().job.semantics)));
      }
      for (Map.Entry<Long, Object[]> entry : state.map(other.kept).toMap().entrySet()) {
        if (entry.getKey() >= time - other.reachMs && entry.getKey() <= time + reachMs) {
          for (Object partner : entry.getValue()) {
            pair.accept((O) partner);
          }
        }
      }
      MapState<Long, Object[]> own = state.map(kept);
      Object[] same = own.get(time);
      Object[] all = same == null ? new Object[1] : Arrays.copyOf(same, same.length + 1);
      all[all.length - 1] = record;
      own.put(time, all);
      key.set(Timer.atEventTime(time + reachMs + 1));
    }

    private void forget(Timer timer, State<Long> state) {
      state.map(kept).remove(timer.timeMs() - reachMs - 1);
    }
  }

  static <K, A, B, R> Flow<R> add(
      String name,
      Side<K, A> first,
      Side<K, B> second,
      Class<R> type,
      BiFunction<? super A, ? super B, ? extends R> result) {
    for (long reachMs : new long[] {first.reachMs, second.reachMs}) {
      require(
          reachMs >= 0 && reachMs <= Windows.MAX_MS,
          "Join '%s' has a bound of %d ms; give 0 to %d",
          name,
          reachMs,
          Windows.MAX_MS);
    }
    Handler<K, A, Long, Object> onFirst =
        (a, state, key) ->
            first.take(a, second, state, key, b -> key.emit(UserCode.result(result.apply(a, b))));
    Handler<K, B, Long, Object> onSecond =
        (b, state, key) ->
            second.take(b, first, state, key, a -> key.emit(UserCode.result(result.apply(a, b))));
    Handler<K, Timer, Long, Object> onTimer =
        (timer, state, key) -> {
          first.forget(timer, state);
          second.forget(timer, state);
        };
    // The timers that are set depend on the bounds, so an upgrade must not change those.
    Definition job = first.stream.input().job;
    job.addFixed(
        name + "/bounds",
        "a join from %d ms before to %d ms after".formatted(second.reachMs, first.reachMs));
    Flow<Object> both =
        Processing.add(
            List.of(first.stream, second.stream),
            List.of(onFirst, onSecond),
            onTimer,
            StateSpec.of(name, Long.class),
            Object.class);
    Flow<R> pairs = both.next(type, true);
    Flow<Late> late = both.next(Late.class, true);
    both.use(
        lane -> {
          Receiver toPairs = pairs.open(lane);
          Receiver toLate = WindowedFlow.counting(lane, late);
          return record -> (record instanceof Late ? toLate : toPairs).accept(record);
        });
    job.atEnd(
        () -> {
          String problem = "Join '%s' would keep its records for ever".formatted(name);
          job.requireWatermarks(first.stream.input(), problem);
          job.requireWatermarks(second.stream.input(), problem);
          late.outputWithOrigin(name + "-late");
        });
    return pairs;
  }
}
