package takt.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import takt.api.Aggregator;
import takt.api.Emitter;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;

/**
 * A graph of steps that a seed picks. Every state and merge shows the order of its records. The
 * output {@code sN} has step N's records, numbered as a keyed step after it sees them, and {@code
 * watermarks} has each batch's watermark.
 */
record RandomJob(List<Node> nodes) implements Job {
  static final long SLIDE_MS = 200;
  static final long GAP_MS = 150;
  private static final int KEYS = 3;

  /**
   * @param id the record's origin, and then each step at which it was one of several
   */
  record Item(long key, long timeMs, String id, long mark) {}

  record Seen(long place, long key, long timeMs, String id, long mark) {}

  enum Kind {
    SOURCE,
    FILTER,
    FLAT_MAP,
    UNION,
    KEYED,
    CONNECT,
    RUNNING,
    SLIDING,
    PANED_SUM,
    SESSIONS,
    SESSION_SUM
  }

  /** A step, with the functions that both the job and its model call. */
  record Node(int number, Kind kind, int first, int second, int salt) {
    String name() {
      return "n" + number;
    }

    boolean keeps(Item item) {
      return Math.floorMod(item.mark + salt, 3) != 0;
    }

    long slides() {
      return kind == Kind.PANED_SUM ? 4 + salt % 3 : 1 + salt % 3;
    }

    boolean sums() {
      return kind == Kind.PANED_SUM || kind == Kind.SESSION_SUM;
    }

    Item child(Item item, int index, long mark) {
      long key = Math.floorMod(item.key + (long) index * salt, KEYS);
      return new Item(key, item.timeMs, item.id + "/" + number + ":" + index, mark);
    }

    List<Item> children(Item item, long mark) {
      List<Item> all = new ArrayList<>();
      for (int i = 0; i <= Math.floorMod(item.mark + salt, 2); i++) {
        all.add(child(item, i, mark + i));
      }
      return all;
    }

    Item onSide(Item item, int side) {
      return new Item(item.key, item.timeMs, item.id + "/" + number + "s" + side, item.mark + side);
    }

    Item result(long key, long endMs, String value) {
      String id = (100 + number) + "," + endMs + "," + key;
      return new Item(key, endMs - 1, id, value.hashCode());
    }
  }

  static RandomJob of(Random random) {
    List<Node> nodes = new ArrayList<>(List.of(new Node(0, Kind.SOURCE, 0, 0, 0)));
    for (int number = 1, count = 4 + random.nextInt(6); number < count; number++) {
      // The early steps are mostly those that split and unite.
      Kind kind = Kind.values()[1 + random.nextInt(number < 4 && random.nextInt(4) > 0 ? 5 : 10)];
      int first = Math.max(random.nextInt(number), random.nextInt(number));
      nodes.add(new Node(number, kind, first, random.nextInt(number), random.nextInt(100)));
    }
    return new RandomJob(nodes);
  }

  /** A batch's records for one partition. Their times are out of order, and some are late. */
  static List<Item> input(Random random, int batch, int partition) {
    List<Item> items = new ArrayList<>();
    for (int i = 0, count = 1 + random.nextInt(4); i < count; i++) {
      long timeMs = 10_000 + 100L * batch - random.nextInt(random.nextInt(4) == 0 ? 900 : 300);
      items.add(
          new Item(random.nextInt(KEYS), timeMs, partition + "," + i + ",0", random.nextInt(999)));
    }
    return items;
  }

  static long remember(long before, Item item) {
    return before * 31 + item.mark;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    List<Stream<Item>> streams = new ArrayList<>();
    streams.add(pipeline.source(Item.class).watermarks(Item::timeMs, Duration.ofMillis(300)));
    showWatermarks(streams.get(0));
    for (Node node : nodes.subList(1, nodes.size())) {
      streams.add(add(node, streams.get(node.first), streams.get(node.second)));
      show(node, streams.get(node.number));
    }
  }

  private static Stream<Item> add(Node node, Stream<Item> first, Stream<Item> second) {
    StateSpec<Long> state = StateSpec.of(node.name(), Long.class);
    return switch (node.kind) {
      case SOURCE -> first;
      case FILTER -> first.filter(node::keeps);
      case FLAT_MAP ->
          first.flatMap(
              Item.class, (item, out) -> node.children(item, item.mark).forEach(out::emit));
      case UNION -> side(node, first, 0).union(side(node, second, 1));
      case KEYED ->
          first.keyBy(Item::key).flatMap(state, Item.class, (i, s, out) -> emit(node, i, s, out));
      case CONNECT ->
          side(node, first, 0)
              .keyBy(Item::key)
              .connect(side(node, second, 1).keyBy(Item::key))
              .flatMap(
                  state,
                  Item.class,
                  (i, s, out) -> emit(node, i, s, out),
                  (i, s, out) -> emit(node, i, s, out));
      case RUNNING ->
          first
              .keyBy(Item::key)
              .aggregate(
                  StateSpec.of(node.name(), String.class),
                  inOrder(),
                  Item.class,
                  (key, value) -> node.result(key, 10_000, value));
      case SLIDING, PANED_SUM ->
          window(
              node,
              first.keyBy(Item::key),
              Windows.sliding(
                  Duration.ofMillis(node.slides() * SLIDE_MS), Duration.ofMillis(SLIDE_MS)));
      case SESSIONS, SESSION_SUM ->
          window(node, first.keyBy(Item::key), Windows.sessions(Duration.ofMillis(GAP_MS)));
    };
  }

  private static Stream<Item> side(Node node, Stream<Item> items, int side) {
    return items.map(Item.class, item -> node.onSide(item, side));
  }

  private static void emit(Node node, Item item, State<Long> state, Emitter<Item> out) {
    long mark = remember(state.orElse(0L), item);
    state.set(mark);
    node.children(item, mark).forEach(out::emit);
  }

  private static Aggregator<Item, String> inOrder() {
    return Aggregator.of(String.class, item -> item.mark + " ", String::concat);
  }

  private static Stream<Item> window(Node node, KeyedStream<Long, Item> items, Windows windows) {
    Aggregator<Item, ?> aggregator =
        node.sums() ? Aggregator.sum(item -> item.mark % 1000) : inOrder();
    return items
        .window(node.name(), windows, Item::timeMs)
        .aggregate(
            aggregator,
            Item.class,
            (key, window, value) ->
                node.result(key, window.endMs(), window.startMs() + ": " + value));
  }

  private static void show(Node node, Stream<Item> items) {
    items
        .keyBy(item -> 0)
        .map(
            StateSpec.of("s" + node.number, Long.class),
            Seen.class,
            (item, count, context) -> {
              long place = count.orElse(0L);
              count.set(place + 1);
              return new Seen(place, item.key, item.timeMs, item.id, item.mark);
            })
        .output("s" + node.number);
  }

  private static void showWatermarks(Stream<Item> items) {
    items
        .keyBy(item -> 0)
        .<Long, Long>process(
            StateSpec.of("ticks", Long.class),
            Long.class,
            (item, state, key) -> key.set(Timer.atClock(0)),
            (timer, state, key) -> key.emit(key.watermarkMs()))
        .output("watermarks");
  }
}
