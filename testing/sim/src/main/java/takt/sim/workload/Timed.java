package takt.sim.workload;

import java.time.Duration;
import java.util.SplittableRandom;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;

/**
 * Uses watermarks, both kinds of timer, every kind of window and aggregate, a union across stages
 * and two inputs. Most results are folded into hashes, so that their order counts too. Some records
 * are late, and some lie far in the future.
 *
 * @param keys how many different keys there are
 * @param idleMs after how long a partition stops holding the watermark back
 */
public record Timed(long keys, long idleMs) implements Workload, Job {
  static final long LAG_MS = 200;
  static final long TUMBLE_MS = 500;
  static final long SLIDING_MS = 700;
  static final long SLIDE_MS = 200;
  static final long GAP_MS = 300;
  static final long COARSE_MS = 1_500;
  static final long BUCKETS = 7;

  /** A record's time is given from its batch's clock, since the log's records have none. */
  public record Raw(long key, long skewMs, long bits) {}

  public record Item(long key, long timeMs, long value) {}

  public record Session(String key, long startMs, long endMs, long count) {}

  /** A hash of a sequence. Joining two is associative, but not commutative. */
  public record Chain(long hash, long factor) {
    static Chain of(Item item) {
      return new Chain(item.value(), 31);
    }

    Chain then(Chain next) {
      return new Chain(hash * next.factor + next.hash, factor * next.factor);
    }
  }

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    Aggregator<Item, Chain> chain = Aggregator.of(Chain.class, Chain::of, Chain::then);
    Aggregator<Item, Long> wrappingSum =
        Aggregator.<Item, Long>of(Long.class, Item::value, Long::sum).inAnyOrder();
    Stream<Item> items =
        pipeline
            .source(Raw.class)
            .map(Item.class, (raw, context) -> item(raw, context.clockMs()))
            .watermarks(Item::timeMs, Duration.ofMillis(LAG_MS), Duration.ofMillis(idleMs));
    Stream<Item> tumbled =
        items
            .keyBy(Item::key)
            .window("tumbling", Windows.tumbling(Duration.ofMillis(TUMBLE_MS)), Item::timeMs)
            .aggregate(chain, Item.class, (key, w, all) -> new Item(key, w.lastMs(), all.hash()));
    Stream<Item> slid =
        items
            .keyBy(Item::key)
            .window(
                "sliding",
                Windows.sliding(Duration.ofMillis(SLIDING_MS), Duration.ofMillis(SLIDE_MS)),
                Item::timeMs)
            .aggregate(wrappingSum, Item.class, (key, w, sum) -> new Item(key, w.lastMs(), sum));
    Stream<Item> rung =
        items
            .filter(item -> !isPassedOn(item))
            .keyBy(Item::key)
            .process(StateSpec.of("alarms", Long.class), Item.class, Timed::onItem, Timed::onTimer);
    items
        .keyBy(String.class, item -> "k" + item.key())
        .window("sessions", Windows.sessions(Duration.ofMillis(GAP_MS)), Item::timeMs)
        .aggregate(
            Aggregator.count(),
            Session.class,
            (key, w, count) -> new Session(key, w.startMs(), w.endMs(), count))
        .output("sessions");
    tumbled
        .keyBy(Timed::bucket)
        .window("coarse", Windows.tumbling(Duration.ofMillis(COARSE_MS)), Item::timeMs)
        .aggregate(chain, Item.class, (key, w, all) -> new Item(key, w.lastMs(), all.hash()))
        .output("coarse");
    Stream<Item> folded =
        items
            .filter(Timed::isPassedOn)
            .union(tumbled)
            .union(rung)
            .keyBy(Timed::bucket)
            .connect(slid.keyBy(Timed::bucket))
            .flatMap(
                StateSpec.of("buckets", Long.class),
                Item.class,
                (item, state, out) -> out.emit(fold(item, state, 31)),
                (item, state, out) -> out.emit(fold(item, state, 37)));
    folded.outputWithOrigin("folded");
    folded
        .keyBy(item -> item.key() % 2)
        .aggregate(
            StateSpec.of("totals", Long.class),
            wrappingSum,
            Item.class,
            (key, sum) -> new Item(key, 0, sum))
        .output("totals");
    folded
        .keyBy(Item::key)
        .windowOnClock("counts", Windows.tumbling(Duration.ofMillis(COARSE_MS)))
        .aggregate(Aggregator.count(), Item.class, (key, w, n) -> new Item(key, w.lastMs(), n))
        .output("counts");
  }

  @Override
  public Raw decode(long bits) {
    SplittableRandom random = new SplittableRandom(bits);
    long skewMs =
        switch (random.nextInt(40)) {
          case 0 -> 1_000_000_000_000L;
          case 1, 2, 3 -> -random.nextLong(3_000);
          default -> -random.nextLong(LAG_MS);
        };
    return new Raw(random.nextLong(1 + random.nextLong(keys)), skewMs, bits >>> 1);
  }

  @Override
  public boolean hasWatermarks() {
    return true;
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new TimedLoop(this, intervalMs);
  }

  static Item item(Raw raw, long clockMs) {
    return new Item(raw.key(), clockMs + raw.skewMs(), raw.bits());
  }

  static boolean isPassedOn(Item item) {
    return item.value() % 5 == 0;
  }

  static long bucket(Item item) {
    return item.key() % BUCKETS;
  }

  private static Item fold(Item item, State<Long> state, long factor) {
    long hash = state.orElse(0L) * factor + item.value();
    state.set(hash);
    return new Item(bucket(item), item.timeMs(), hash);
  }

  /** Timers lie on a coarse grid, so that some are set twice and some cancelled. */
  static void onItem(Item item, State<Long> state, KeyContext<Long, Item> context) {
    long hash = mix(state, item.value());
    Timer timer =
        hash % 2 == 0
            ? Timer.atClock((context.clockMs() + hash % 2_000) / 250 * 250)
            : Timer.atEventTime((item.timeMs() + hash % 1_000) / 250 * 250);
    if (hash % 7 < 2) {
      context.cancel(timer);
    } else {
      context.set(timer);
    }
    context.emit(new Item(context.key(), item.timeMs(), hash));
    maybeThrow(hash);
  }

  static void onTimer(Timer timer, State<Long> state, KeyContext<Long, Item> context) {
    long hash = mix(state, timer.timeMs() + context.watermarkMs());
    if (!context.inputEnded()) {
      switch ((int) (hash % 8)) {
        case 0 -> context.set(new Timer(timer.kind(), timer.timeMs() + 150));
        case 1 -> context.set(timer);
        case 2 -> context.set(Timer.atClock(context.clockMs()));
        case 3 -> context.set(Timer.atEventTime(context.watermarkMs()));
        case 4 -> state.clear();
        default -> {}
      }
    }
    context.emit(new Item(context.key(), timer.timeMs(), hash));
    maybeThrow(hash);
  }

  private static long mix(State<Long> state, long value) {
    long hash = new SplittableRandom(state.orElse(0L) + value).nextLong(Long.MAX_VALUE);
    state.set(hash);
    return hash;
  }

  private static void maybeThrow(long hash) {
    if (hash % 41 == 0) {
      throw new RejectedException("poison");
    }
  }
}
