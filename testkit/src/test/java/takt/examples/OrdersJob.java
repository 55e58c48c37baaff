package takt.examples;

import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;

/** The manual's example of two inputs, a union and a running aggregate. */
final class OrdersJob implements Job {
  /** A price in cents, an order of some pieces, or a refund in cents. */
  record Message(String kind, String product, long amount) {}

  record Sale(String product, long cents) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Message> messages = pipeline.source(Message.class);
    Stream<Message> prices = messages.filter(m -> m.kind().equals("price"));
    Stream<Message> orders = messages.filter(m -> m.kind().equals("order"));
    Stream<Sale> refunds =
        messages
            .filter(m -> m.kind().equals("refund"))
            .map(Sale.class, m -> new Sale(m.product(), -m.amount()));

    Stream<Sale> sales =
        prices
            .keyBy(String.class, Message::product)
            .connect(orders.keyBy(String.class, Message::product))
            .flatMap(
                StateSpec.of("prices", Long.class),
                Sale.class,
                (price, cents, out) -> cents.set(price.amount()),
                (order, cents, out) ->
                    out.emit(new Sale(order.product(), order.amount() * cents.orElse(0L))));

    sales
        .union(refunds)
        .keyBy(String.class, Sale::product)
        .aggregate(
            StateSpec.of("revenue", Long.class), Aggregator.sum(Sale::cents), Sale.class, Sale::new)
        .output("revenue");
  }
}
