import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;

/** The drills' job. Its options stand for versions of its code. story.py has its plain loop. */
public final class AccountJob implements Job {
  private static final long TRAP_CENTS = 666_666;

  public record Plain(long id, long timeMs, long account, long cents) {}

  public record Swapped(long id, long timeMs, long cents, long account) {}

  public record Pay(long id, long timeMs, long account, long cents, long fee, String ref) {}

  public record Row(long id, long account, String ref, long code, long total, long seen) {}

  public record Seen(BigDecimal count) {}

  public record Span(long count, long firstId, long lastId) {}

  public record Closed(long account, long startMs, long count, long firstId, long lastId) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    long code = options.integer("code", 1, 0, 1000);
    String trap = options.text("trap", "none");
    String outage = options.text("outage", "");
    boolean windows = options.text("windows", "no").equals("yes");
    Parameter<Long> model = pipeline.fileParameter("model", () -> 0L, AccountJob::open);
    Parameter<Long> bonus =
        options.text("bonus", "no").equals("yes")
            ? pipeline.parameter("bonus", Long.class, 0L)
            : null;
    Stream<Pay> pays = source(pipeline, options.text("fields", "plain"));
    if (windows) {
      pays = pays.watermarks(Pay::timeMs, Duration.ofSeconds(10));
    }
    Stream<Row> rows =
        pays.keyBy(Long.class, Pay::account)
            .map(
                StateSpec.of("total", Long.class),
                Row.class,
                (pay, total, context) -> {
                  long extra = context.get(model) + (bonus == null ? 0 : context.get(bonus));
                  total.set(
                      total.orElse(0L) + code * pay.cents() + pay.fee() + extra + spring(trap, pay));
                  if (pay.cents() < 0) {
                    throw new RejectedException("a negative sum");
                  }
                  if (extra < 0 || (!outage.isEmpty() && Files.exists(Path.of(outage)))) {
                    throw new IllegalStateException(extra < 0 ? "a bad model" : "an outage");
                  }
                  return new Row(pay.id(), pay.account(), pay.ref(), code, total.get(), 0);
                });
    count(rows, options.text("seen", "no")).outputWithOrigin("totals");
    if (windows) {
      close(pays).outputWithOrigin("closed");
    }
  }

  private static Stream<Pay> source(Pipeline pipeline, String fields) {
    return switch (fields) {
      case "wide" -> pipeline.source(Pay.class, "fee", "ref");
      case "swapped" ->
          pipeline
              .source(Swapped.class)
              .map(Pay.class, p -> new Pay(p.id(), p.timeMs(), p.account(), p.cents(), 0, null));
      default ->
          pipeline
              .source(Plain.class)
              .map(Pay.class, p -> new Pay(p.id(), p.timeMs(), p.account(), p.cents(), 0, null));
    };
  }

  /** The state "seen" is missing, or has one of two types. */
  private static Stream<Row> count(Stream<Row> rows, String type) {
    return switch (type) {
      case "long" ->
          rows.keyBy(Long.class, Row::account)
              .map(
                  StateSpec.of("seen", Long.class),
                  Row.class,
                  (row, seen, context) -> {
                    seen.set(seen.orElse(0L) + 1);
                    return with(row, seen.get());
                  });
      case "decimal" ->
          rows.keyBy(Long.class, Row::account)
              .map(
                  StateSpec.of("seen", Seen.class),
                  Row.class,
                  (row, seen, context) -> {
                    Seen before = seen.orElse(new Seen(BigDecimal.ZERO));
                    seen.set(new Seen(before.count().add(BigDecimal.ONE)));
                    return with(row, seen.get().count().longValue());
                  });
      default -> rows;
    };
  }

  private static Row with(Row row, long seen) {
    return new Row(row.id(), row.account(), row.ref(), row.code(), row.total(), seen);
  }

  /** The merge shows its order, and the records reach it through a union. */
  private static Stream<Closed> close(Stream<Pay> pays) {
    return pays.filter(pay -> pay.id() % 2 == 0)
        .union(pays.filter(pay -> pay.id() % 2 != 0))
        .keyBy(Long.class, Pay::account)
        .window("spans", Windows.tumbling(Duration.ofSeconds(2)), Pay::timeMs)
        .aggregate(
            Aggregator.of(
                Span.class,
                pay -> new Span(1, pay.id(), pay.id()),
                (a, b) -> new Span(a.count() + b.count(), a.firstId(), b.lastId())),
            Closed.class,
            (account, window, span) ->
                new Closed(account, window.startMs(), span.count(), span.firstId(), span.lastId()));
  }

  /** A file is a number. A path after it is created, and the opening then takes its time. */
  private static Long open(byte[] file) throws Exception {
    String[] words = new String(file, StandardCharsets.UTF_8).split(" ", 2);
    if (words.length > 1) {
      Files.writeString(Path.of(words[1]), "");
      Thread.sleep(1000);
    }
    return Long.parseLong(words[0]);
  }

  /** What bad code does: to every record, or to one with TRAP_CENTS. */
  private static long spring(String trap, Pay pay) {
    if (trap.equals("random")) {
      return ThreadLocalRandom.current().nextInt(1000);
    }
    if (pay.cents() != TRAP_CENTS) {
      return 0;
    }
    List<long[]> hoard = new ArrayList<>();
    while (!trap.equals("none")) {
      switch (trap) {
        case "exit" -> System.exit(3);
        case "throw" -> throw new IllegalStateException("a trap");
        case "hoard" -> hoard.add(new long[1 << 26]);
        default -> LockSupport.parkNanos(10_000_000);
      }
    }
    return hoard.size();
  }
}
