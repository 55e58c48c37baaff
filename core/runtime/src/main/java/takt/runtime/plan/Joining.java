package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
import takt.api.migrations.Rule;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Pairs;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Relay;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.plan.WindowedFlow.Late;
import takt.runtime.time.EventTime;

/**
 * Adds a join within a time bound. Each side keeps its records until the watermark has passed the
 * last time that they could join.
 *
 * <p>A key's newest records of both sides are its one value, so most records cost one look-up. A
 * side that has too many for that moves them to a map as a <em>page</em>, under their greatest
 * time, or a later one if that is taken.
 */
final class Joining {
  /** Follows the name of a join, and of nothing else, in the name of a store. */
  static final String BOUNDS = "/bounds";

  private static final int PAGE_RECORDS = 16;

  /** A record of more than 8 KB is a page of its own. */
  private static final int LARGE_RECORD_WORDS = 1024;

  // The parts of a key's value.
  private static final int FIRST = 0;
  private static final int SECOND = 1;
  private static final int HAS_PAGES = 2;

  /** See {@link Pairs}. It is not stored before semantics V4. */
  private static final int SUSPECTS = 3;

  private static final Object[] NO_RECORDS = {};

  private Joining() {}

  /** One of the two streams. */
  static final class Side<K, T> {
    private final KeyedFlow<K, T> stream;
    private final ToLongFunction<? super T> timeMs;
    private final Codec codec;
    private final MapSpec<Long, Object[]> pages;

    /** Before semantics V3, a page has 16 records of any size, and pages of one time are joined. */
    private final boolean boundsPages;

    /**
     * Before semantics V4, a pair that throws rejects the record that has come, with all its pairs.
     */
    private final boolean rejectsPairs;

    /** How far after one of its records the other's may lie. */
    private final long reachMs;

    @SuppressWarnings("unchecked")
    Side(KeyedFlow<K, T> stream, String name, ToLongFunction<? super T> timeMs, long reachMs) {
      this.timeMs = timeMs;
      this.reachMs = reachMs;
      codec = stream.input().codec();
      boundsPages = Rule.JOIN_PAGES_ARE_BOUNDED.holdsIn(stream.input().job.semantics);
      rejectsPairs = Rule.JOINS_REJECT_PAIRS.holdsIn(stream.input().job.semantics);
      pages =
          MapSpec.of(
              name,
              Long.class,
              (Class<Object[]>)
                  MethodType.methodType(stream.input().type).wrap().returnType().arrayType());
      this.stream = stream.with(pages);
    }

    @SuppressWarnings("unchecked")
    private long timeOf(Object record) {
      return timeMs.applyAsLong((T) record);
    }

    private String toJson(Object record) {
      return WindowedFlow.toJson(codec, record, stream.input().job.semantics);
    }

    private <O> void take(
        T record,
        int part,
        Side<K, O> other,
        State<Object[]> state,
        KeyContext<K, Object> key,
        Consumer<O> pair) {
      long time = timeMs.applyAsLong(record);
      if (time < -Windows.MAX_MS || time > Windows.MAX_MS) {
        throw new RejectedException("The time " + time + " is too far from zero for a join");
      }
      long closedMs = EventTime.of(((Relay) key).step()).closedMs();
      if (time < closedMs) {
        key.emit(new Late(time, toJson(record)));
      }
      Object[] value =
          state.orElse(
              rejectsPairs
                  ? new Object[] {NO_RECORDS, NO_RECORDS, false, null}
                  : new Object[] {NO_RECORDS, NO_RECORDS, false});
      keep(record, part, value, state, key);
      key.set(Timer.atEventTime(time + reachMs + 1));

      List<O> partners = new ArrayList<>();
      Consumer<O> found = rejectsPairs ? partners::add : pair;
      // A page may still hold records whose time to be kept is over.
      long fromMs = Math.max(time, closedMs) - other.reachMs;
      if ((Boolean) value[HAS_PAGES]) {
        for (Object[] page : state.map(other.pages).toMap().values()) {
          other.forEachBetween(page, fromMs, time + reachMs, found);
        }
      }
      Object[] newest = (Object[]) value[part == FIRST ? SECOND : FIRST];
      other.forEachBetween(newest, fromMs, time + reachMs, found);
      if (!partners.isEmpty()) {
        var match =
            new Pairs.Match(
                record,
                part == FIRST,
                partners,
                () ->
                    WindowedFlow.toJson(stream.keyCodec(), key.key(), stream.input().job.semantics),
                (long[]) value[SUSPECTS]);
        key.emit(match);
        if (!Arrays.equals(match.suspects(), (long[]) value[SUSPECTS])) {
          value[SUSPECTS] = match.suspects();
          state.set(value);
        }
      }
    }

    private void keep(
        T record, int part, Object[] value, State<Object[]> state, KeyContext<K, Object> key) {
      Object[] newest = (Object[]) value[part];
      Object[] own = {record};
      boolean large = boundsPages && isLarge(record);
      if (newest.length == PAGE_RECORDS || (large && newest.length > 0)) {
        addPage(newest, value, state, key);
        newest = NO_RECORDS;
      }
      if (large) {
        addPage(own, value, state, key);
      }
      value[part] = large ? newest : concat(newest, own);
      state.set(value);
    }

    private boolean isLarge(T record) {
      if (codec.type.words() != Type.VARIABLE) {
        return codec.type.words() > LARGE_RECORD_WORDS;
      }
      Words words = new Words();
      codec.write(record, words);
      return words.size > LARGE_RECORD_WORDS;
    }

    private void addPage(
        Object[] page, Object[] value, State<Object[]> state, KeyContext<K, Object> key) {
      long lastMs = Arrays.stream(page).mapToLong(this::timeOf).max().orElseThrow();
      MapState<Long, Object[]> map = state.map(pages);
      Object[] same = map.get(lastMs);
      if (same == null || !boundsPages) {
        map.put(lastMs, same == null ? page : concat(same, page));
      } else {
        // A later time only keeps the page longer. The first one tried is nearly always free.
        long freeMs = lastMs + map.size();
        while (map.get(freeMs) != null) {
          freeMs += map.size();
        }
        map.put(freeMs, page);
        key.set(Timer.atEventTime(freeMs + reachMs + 1));
      }
      value[HAS_PAGES] = true;
    }

    @SuppressWarnings("unchecked")
    private void forEachBetween(Object[] records, long fromMs, long toMs, Consumer<T> action) {
      for (Object record : records) {
        long time = timeOf(record);
        if (time >= fromMs && time <= toMs) {
          action.accept((T) record);
        }
      }
    }

    /** Drops the page that ends with this timer, and returns whether others remain. */
    private boolean forgetPage(Timer timer, State<Object[]> state) {
      MapState<Long, Object[]> map = state.map(pages);
      map.remove(timer.timeMs() - reachMs - 1);
      return !map.isEmpty();
    }

    private Object[] stillKept(Object[] records, Timer timer) {
      Object[] kept = new Object[records.length];
      int count = 0;
      for (Object record : records) {
        if (timeOf(record) + reachMs >= timer.timeMs()) {
          kept[count++] = record;
        }
      }
      return Arrays.copyOf(kept, count);
    }
  }

  private static Object[] concat(Object[] start, Object[] end) {
    Object[] all = Arrays.copyOf(start, start.length + end.length);
    System.arraycopy(end, 0, all, start.length, end.length);
    return all;
  }

  private static void forget(
      Side<?, ?> first, Side<?, ?> second, Timer timer, State<Object[]> state) {
    Object[] value = state.get();
    if (value == null) {
      return;
    }
    boolean hasPages = (Boolean) value[HAS_PAGES];
    if (hasPages) {
      hasPages = first.forgetPage(timer, state);
      hasPages |= second.forgetPage(timer, state);
    }
    Object[] firsts = first.stillKept((Object[]) value[FIRST], timer);
    Object[] seconds = second.stillKept((Object[]) value[SECOND], timer);
    if (hasPages || firsts.length + seconds.length > 0) {
      value[FIRST] = firsts;
      value[SECOND] = seconds;
      value[HAS_PAGES] = hasPages;
      state.set(value);
    } else {
      state.clear();
    }
  }

  @SuppressWarnings("unchecked")
  private static Receiver oneByOne(
      String name,
      Stage lane,
      Side<?, ?> first,
      Side<?, ?> second,
      BiFunction<?, ?, ?> result,
      Receiver next) {
    var functions =
        new Pairs.Functions(
            name, (BiFunction<Object, Object, ?>) result, first::toJson, second::toJson);
    Pairs pairs = new Pairs(lane, functions, next);
    return match -> pairs.make((Pairs.Match) match);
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
    Handler<K, A, Object[], Object> onFirst =
        (a, state, key) ->
            first.take(
                a, FIRST, second, state, key, b -> key.emit(UserCode.result(result.apply(a, b))));
    Handler<K, B, Object[], Object> onSecond =
        (b, state, key) ->
            second.take(
                b, SECOND, first, state, key, a -> key.emit(UserCode.result(result.apply(a, b))));
    Handler<K, Timer, Object[], Object> onTimer =
        (timer, state, key) -> forget(first, second, timer, state);
    // The timers that are set depend on the bounds, so an upgrade must not change those.
    Definition job = first.stream.input().job;
    job.addFixed(
        name + BOUNDS,
        "a join from %d ms before to %d ms after".formatted(second.reachMs, first.reachMs));
    Codec[] parts = {
      job.codecs.of(first.pages.valueType()),
      job.codecs.of(second.pages.valueType()),
      job.codecs.of(Boolean.class),
      job.codecs.of(long[].class)
    };
    int stored = first.rejectsPairs ? parts.length : SUSPECTS;
    Tuple value =
        new Tuple(
            List.of("first", "second", "has_pages", "suspects").subList(0, stored),
            Arrays.copyOf(parts, stored));
    Flow<Object> both =
        Processing.add(
            List.of(first.stream, second.stream),
            List.of(onFirst, onSecond),
            onTimer,
            StateSpec.of(name, Object[].class),
            value.asCodec(),
            Object.class);
    Flow<R> pairs = both.next(type, true);
    Flow<Late> late = both.next(Late.class, true);
    for (Side<K, ?> side : List.of(first, second)) {
      long sources = side.stream.input().trail.sources();
      job.closings.add(new Watermarks.Closing(sources, timeMs -> timeMs + side.reachMs + 1));
    }
    Lateness lateness = Lateness.add(job);
    lateness.compareWith(first.stream.input());
    lateness.compareWith(second.stream.input());
    both.use(
        lane -> {
          Receiver toPairs = pairs.open(lane);
          Receiver toLate = lateness.counting(lane, late);
          Receiver toResults =
              first.rejectsPairs ? oneByOne(name, lane, first, second, result, toPairs) : toPairs;
          return record -> (record instanceof Late ? toLate : toResults).accept(record);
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
