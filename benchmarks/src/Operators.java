import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import takt.api.Aggregator;
import takt.api.BroadcastTable;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.Windows;

/** Jobs of one operator each, which do little else. The option {@code name} picks one. */
public final class Operators implements Job {
  record Payment(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {}

  record Row(long key, long value) {}

  record Past(long timeMs, long merchant, long cents) {}

  record TextPast(long timeMs, String merchant, BigDecimal amount) {}

  private static final int HISTORY = 50;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final StateSpec<Long> TOTALS = StateSpec.of("totals", Long.class);
  private static final Aggregator<Payment, Long> CENTS = Aggregator.sum(Payment::amountCents);

  @Override
  public void define(Pipeline pipeline, Options options) {
    apply(options.text("name", ""), pipeline.source(Payment.class)).output("rows");
  }

  private static Stream<Row> apply(String name, Stream<Payment> in) {
    return switch (name) {
      case "map" -> rows(in);
      case "filter" -> rows(in.filter(p -> p.amountCents % 2 == 0));
      case "flat-map" -> in.flatMap(Row.class, (p, out) -> out.emit(row(p)));
      case "blocks" -> in.mapBlocks(64, Row.class, (block, context) -> rows(block));
      case "union" -> total(in.filter(p -> p.card % 2 == 0).union(in.filter(p -> p.card % 2 != 0)));
      case "look-up" -> lookUp(in);
      case "value" -> total(in);
      case "scan" -> scan(in);
      case "aggregate" -> in.keyBy(Payment::card).aggregate(TOTALS, CENTS, Row.class, Row::new);
      case "tumbling" -> window(in, Windows.tumbling(SECOND));
      case "sliding" -> window(in, Windows.sliding(SECOND.multipliedBy(6), SECOND));
      case "sessions" -> window(in, Windows.sessions(SECOND));
      case "timer" -> timer(in);
      case "join" -> join(in);
      case "list" -> list(in);
      case "text-list" -> textList(in);
      case "small-map" -> map(in, 30);
      case "large-map" -> map(in, 500);
      default -> throw new IllegalArgumentException("there is no operator '" + name + "'");
    };
  }

  private static Row row(Payment payment) {
    return new Row(payment.card, payment.amountCents);
  }

  private static List<Row> rows(List<Payment> block) {
    return block.stream().map(Operators::row).toList();
  }

  private static Stream<Row> rows(Stream<Payment> in) {
    return in.map(Row.class, Operators::row);
  }

  private static Stream<Payment> timed(Stream<Payment> in) {
    return in.watermarks(Payment::timeMs, SECOND.multipliedBy(2));
  }

  /** One record in a hundred changes the table. */
  private static Stream<Row> lookUp(Stream<Payment> in) {
    BroadcastTable<Long, Row> table =
        rows(in.filter(p -> p.txnId % 100 == 0)).broadcast("cards", Long.class, Row::key);
    return in.lookUp(
        table, Row.class, (p, rows) -> Objects.requireNonNullElse(rows.get(p.card), row(p)));
  }

  private static Row add(Payment payment, State<Long> total) {
    long sum = total.orElse(0L) + payment.amountCents;
    total.set(sum);
    return new Row(payment.card, sum);
  }

  private static Stream<Row> total(Stream<Payment> in) {
    return in.keyBy(Payment::card).map(TOTALS, Row.class, (p, total, context) -> add(p, total));
  }

  private static Stream<Row> scan(Stream<Payment> in) {
    var tally = new Tally<Payment, Long>(0L, (p, context) -> p.amountCents, Long::sum);
    return in.keyBy(Payment::card).scan(TOTALS, tally, Row.class, (p, sum) -> new Row(p.card, sum));
  }

  private static Stream<Row> window(Stream<Payment> in, Windows windows) {
    return timed(in)
        .keyBy(Payment::card)
        .window("spent", windows, Payment::timeMs)
        .aggregate(CENTS, Row.class, (card, window, sum) -> new Row(card, sum));
  }

  private static Stream<Row> timer(Stream<Payment> in) {
    return timed(in)
        .keyBy(Payment::card)
        .process(
            TOTALS,
            Row.class,
            (Payment p, State<Long> total, KeyContext<Long, Row> key) -> {
              key.emit(add(p, total));
              key.set(Timer.atEventTime(p.timeMs + SECOND.toMillis()));
            },
            (timer, total, key) -> total.get());
  }

  /** Each record is on both sides, and finds only itself. */
  private static Stream<Row> join(Stream<Payment> in) {
    Stream<Row> both = timed(in).map(Row.class, p -> new Row(p.txnId, p.timeMs));
    return both.keyBy(Row::key)
        .connect(both.keyBy(Row::key))
        .join("pairs", Row::value, Row::value, SECOND, SECOND, Row.class, (first, second) -> first);
  }

  /** Adds an element and drops the oldest. A card's first record fills its list. */
  private static <E> ListState<E> shift(ListState<E> history, E newest) {
    while (history.size() <= HISTORY) {
      history.add(newest);
    }
    history.removeFirst();
    return history;
  }

  private static Stream<Row> list(Stream<Payment> in) {
    ListSpec<Past> spec = ListSpec.of("past", Past.class);
    return in.keyBy(Payment::card)
        .with(spec)
        .map(
            TOTALS,
            Row.class,
            (p, state, context) -> {
              long sum = 0;
              var now = new Past(p.timeMs, p.merchant, p.amountCents);
              for (Past past : shift(state.list(spec), now)) {
                sum += past.merchant == p.merchant ? 0 : past.cents;
              }
              return new Row(p.card, sum);
            });
  }

  private static Stream<Row> textList(Stream<Payment> in) {
    ListSpec<TextPast> spec = ListSpec.of("past", TextPast.class);
    return in.keyBy(Payment::card)
        .with(spec)
        .map(
            TOTALS,
            Row.class,
            (p, state, context) -> {
              String merchant = "merchant-" + p.merchant % 10_000_000;
              var now = new TextPast(p.timeMs, merchant, BigDecimal.valueOf(p.amountCents, 2));
              BigDecimal sum = BigDecimal.ZERO;
              long visits = 0;
              for (TextPast past : shift(state.list(spec), now)) {
                sum = sum.add(past.amount);
                visits += past.merchant.equals(now.merchant) ? 1 : 0;
              }
              return new Row(visits, sum.signum());
            });
  }

  /** A get and a put. A card's map grows to the given size. */
  private static Stream<Row> map(Stream<Payment> in, int entries) {
    MapSpec<Long, Long> spec = MapSpec.of("visits", Long.class, Long.class);
    return in.keyBy(Payment::card)
        .with(spec)
        .map(
            TOTALS,
            Row.class,
            (p, state, context) -> {
              MapState<Long, Long> visits = state.map(spec);
              long merchant = Math.floorMod(p.merchant, entries);
              long count = Objects.requireNonNullElse(visits.get(merchant), 0L) + 1;
              visits.put(merchant, count);
              return new Row(p.card, count);
            });
  }
}
