package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.api.Emitter;
import takt.api.Job;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;

/**
 * What one key's step emits must reach the next keyed step in the order in which it was emitted.
 */
class EmittedOrderTest {
  record Order(long id, List<Long> lineCents) {}

  record Change(long id, long cents) {}

  private static final StateSpec<Long> COUNT = StateSpec.of("count", Long.class);

  /** Emits 1, 2, 3 and so on. */
  private static void number(Object record, State<Long> count, Emitter<Long> out) {
    count.set(count.orElse(0L) + 1);
    out.emit(count.orElse(0L));
  }

  private static Stream<Change> lines(Stream<Order> orders) {
    return orders.flatMap(
        Change.class,
        (order, out) -> order.lineCents().forEach(c -> out.emit(new Change(order.id(), c))));
  }

  /** Writes all the numbers that a later keyed step has seen so far. */
  private static void remember(Stream<Long> numbers) {
    numbers
        .keyBy(number -> 1)
        .map(
            StateSpec.of("seen", String.class),
            String.class,
            (number, seen, context) -> {
              seen.set(seen.orElse("") + number);
              return seen.orElse("");
            })
        .output("out");
  }

  private static String seen(Job job) {
    JobDriver<Order> driver = JobDriver.start(job, Order.class);
    driver.send(new Order(7, List.of(10L, 20L, 30L))).runBatch();
    return driver.take("out", String.class).stream()
        .reduce((a, b) -> a.length() > b.length() ? a : b)
        .orElseThrow();
  }

  @Test
  void afterConnectingAnOrdersLinesWithTheOrder() {
    Job job =
        (pipeline, options) -> {
          Stream<Order> orders = pipeline.source(Order.class);
          remember(
              lines(orders)
                  .keyBy(Change::id)
                  .connect(orders.keyBy(Order::id))
                  .flatMap(COUNT, Long.class, EmittedOrderTest::number, EmittedOrderTest::number));
        };
    assertThat(seen(job)).isEqualTo("1234");
  }

  @Test
  void afterAUnionOfAnOrdersLinesWithItsFee() {
    Job job =
        (pipeline, options) -> {
          Stream<Order> orders = pipeline.source(Order.class);
          remember(
              lines(orders)
                  .union(orders.map(Change.class, order -> new Change(order.id(), 5)))
                  .keyBy(Change::id)
                  .flatMap(
                      COUNT,
                      Long.class,
                      (change, count, out) -> {
                        number(change, count, out);
                        number(change, count, out);
                      }));
        };
    assertThat(seen(job)).isEqualTo("12345678");
  }
}
