package takt.examples;

import java.time.Duration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;

public final class SpendingJob implements Job {
  public record Order(String customer, long priceCents) {}

  public record Spent(String customer, long totalCents) {}

  private static final StateSpec<Long> TOTAL =
      StateSpec.of("total", Long.class).expiringAfter(Duration.ofDays(7));

  @Override
  public void define(Pipeline pipeline, Options options) {
    Parameter<Long> limit = pipeline.parameter("limit", Long.class, 100_000L);
    Stream<Spent> spent =
        pipeline
            .source(Order.class)
            .keyBy(String.class, Order::customer)
            .map(
                TOTAL,
                Spent.class,
                (order, total, context) -> {
                  if (order.priceCents() < 0) {
                    throw new RejectedException("the price is negative");
                  }
                  long cents = total.orElse(0L) + order.priceCents();
                  total.set(cents);
                  return new Spent(order.customer(), cents);
                });
    spent.outputWithOrigin("totals");
    spent
        .<String>flatMap(
            String.class,
            (each, out) -> {
              if (each.totalCents() > out.get(limit)) {
                out.emit(each.customer());
              }
            })
        .output("alerts");
  }
}
