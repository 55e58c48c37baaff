package takt.sim.workload;

import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.Aggregator;
import takt.api.BroadcastTable;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Windows;
import takt.sim.workload.Timed.Chain;
import takt.sim.workload.Timed.Item;
import takt.sim.workload.Timed.Raw;

/**
 * Reads four sources of two types. One is a broadcast table, which is read in two stages, once
 * after a scan. One shares keyed state with another, and two move the watermark.
 *
 * @param keys how many different keys there are
 * @param idleMs as for {@link Timed}; with 0 there is no watermark, so that batches overlap
 */
public record Enriched(long keys, long idleMs) implements Workload, Job {
  static final int RATES = 0;
  static final int SALES = 1;
  static final int LIMITS = 2;
  static final int REFUNDS = 3;

  /** A change to a table. */
  public record Rate(long key, long value) {
    boolean removes() {
      return value % 4 == 0;
    }
  }

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    BroadcastTable<Long, Rate> rates =
        pipeline
            .source("rates", Rate.class)
            .broadcast("rates", Long.class, Rate::key, Rate::removes);
    Stream<Item> sales = items(pipeline, "sales");
    Stream<Rate> limits = pipeline.source("limits", Rate.class);
    Stream<Item> refunds = items(pipeline, "refunds");

    refunds
        .lookUp(rates, Long.class, (item, rows) -> priced(item, rows.get(item.key())))
        .outputWithOrigin("priced");
    sales
        .keyBy(item -> item.key() % 2)
        .scan(
            StateSpec.of("ranks", Long.class),
            new Tally<Item, Long>(0L, (item, context) -> 1L, Long::sum),
            Long.class,
            (item, rank) -> rank)
        .lookUp(rates, Long.class, (rank, rows) -> hash(rank, rows.all()))
        .outputWithOrigin("ranked");
    sales
        .keyBy(Item::key)
        .connect(limits.keyBy(Rate::key))
        .flatMap(
            StateSpec.of("folds", Long.class),
            Long.class,
            (item, state, out) -> out.emit(fold(state, item.value())),
            (limit, state, out) -> out.emit(fold(state, limit.value())))
        .outputWithOrigin("folded");
    if (hasWatermarks()) {
      sales
          .union(refunds)
          .keyBy(Item::key)
          .window("sums", Windows.tumbling(Duration.ofMillis(Timed.TUMBLE_MS)), Item::timeMs)
          .aggregate(
              Aggregator.of(Chain.class, Chain::of, Chain::then),
              Item.class,
              (key, window, all) -> new Item(key, window.lastMs(), all.hash()))
          .output("sums");
    }
  }

  private Stream<Item> items(Pipeline pipeline, String name) {
    Stream<Item> items =
        pipeline
            .source(name, Raw.class)
            .map(Item.class, (raw, context) -> Timed.item(raw, context.clockMs()));
    return hasWatermarks()
        ? items.watermarks(Item::timeMs, Duration.ofMillis(Timed.LAG_MS), Duration.ofMillis(idleMs))
        : items;
  }

  @Override
  public boolean hasWatermarks() {
    return idleMs > 0;
  }

  @Override
  public Raw decode(long bits) {
    return new Timed(keys, idleMs).decode(bits);
  }

  Rate decodeRate(long bits) {
    return new Rate(decode(bits).key(), bits >>> 1);
  }

  @Override
  public List<LongFunction<Record>> decoders() {
    return List.of(this::decodeRate, this::decode, this::decodeRate, this::decode);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new EnrichedLoop(this, intervalMs);
  }

  static long priced(Item item, @Nullable Rate rate) {
    return item.value() + (rate == null ? 0 : rate.value());
  }

  static long hash(long seed, Iterable<Rate> rates) {
    long hash = seed;
    for (Rate rate : rates) {
      hash = hash * 31 + rate.value();
    }
    return hash;
  }

  private static long fold(State<Long> state, long value) {
    long hash = state.orElse(0L) * 31 + value;
    state.set(hash);
    return hash;
  }
}
