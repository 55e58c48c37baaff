package takt.sim.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import takt.api.Headers;
import takt.api.Job;
import takt.api.Message;
import takt.api.MessageKey;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.connector.Metadata;

/**
 * Reads messages, passes their keys and headers through a scan with hot keys to its rows, deletes
 * from a table by tombstones, and counts in every stage.
 */
public record Traced(int keys) implements Workload, Job {
  /** The state that has how many sales a key has had. */
  public static final String RANKS = "ranks";

  public record Shop(long key) {}

  /** Its rank is 0 before the scan. */
  public record Sale(MessageKey key, Headers headers, long timeMs, long rank) {
    long shop() {
      return Long.parseLong(key.text());
    }
  }

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    var shops = pipeline.source("shops", Shop.class).broadcast("shops", Long.class, Shop::key);
    Stream<Message<Shop>> messages = pipeline.messages("sales", Shop.class);
    messages.count("sales");
    Stream<Sale> ranked =
        messages
            .map(Sale.class, Traced::sale)
            .keyBy(Sale::shop)
            .scan(
                StateSpec.of(RANKS, Long.class),
                new Tally<Sale, Long>(0L, (sale, context) -> 1L, Long::sum),
                Sale.class,
                (sale, rank) -> new Sale(sale.key, sale.headers, sale.timeMs, rank));
    ranked.count("ranks", List.of("0", "1"), sale -> "" + sale.rank % 3);
    ranked.output("ranked");
    ranked
        .lookUp(shops, Boolean.class, (sale, rows) -> rows.get(sale.shop()) != null)
        .count("known", List.of("true", "false"), String::valueOf);
  }

  private static Sale sale(Message<Shop> message) {
    MessageKey key = message.key();
    if (key == null || message.isTombstone()) {
      throw new RejectedException("no sale");
    }
    return new Sale(key, message.headers(), message.timestampMs(), 0);
  }

  @Override
  public Shop decode(long bits) {
    return new Shop(Math.floorMod(bits >> 2, keys));
  }

  @Override
  public List<LongFunction<Record>> decoders() {
    return List.of(this::decode, this::decode);
  }

  /** What its log must keep beside each record. */
  public Metadata metadata(long bits) {
    return new Metadata(
        MessageKey.of(decode(bits).key),
        Headers.of("trace", "" + bits),
        bits >>> 20,
        (bits & 3) == 0);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new Loop();
  }

  private final class Loop implements PlainLoop {
    private final Set<Long> shops = new HashSet<>();
    private final Map<Long, Long> ranks = new HashMap<>();
    private final Map<String, Long> counters = new TreeMap<>();

    @Override
    public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
      List<Row> rows = new ArrayList<>();
      for (Input input : records) {
        long bits = input.bits();
        long key = decode(bits).key;
        boolean isTombstone = (bits & 3) == 0;
        if (input.partition() < 10_000) {
          boolean unused = isTombstone ? shops.remove(key) : shops.add(key);
        } else if (isTombstone) {
          rows.add(Row.reject(batch, input.partition(), input.offset()));
        } else {
          long rank = ranks.merge(key, 1L, Long::sum);
          rows.add(Row.of("ranked", "" + key, "trace=" + bits, bits >>> 20, rank));
          List.of(
                  "sales",
                  "ranks." + (rank % 3 == 2 ? "other" : rank % 3),
                  "known." + shops.contains(key))
              .forEach(counter -> counters.merge(counter, 1L, Long::sum));
        }
      }
      return rows;
    }

    @Override
    public Map<String, Long> counters() {
      return counters;
    }
  }
}
