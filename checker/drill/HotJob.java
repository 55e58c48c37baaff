import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;

/**
 * A job with a hot merchant. One output comes straight from the threads that scan. The other folds
 * every record in its order, unless the scan is to be in the last stage. HotLoop.java is its loop.
 */
public final class HotJob implements Job {
  private static final long SAMPLE = 251;
  private static final long HOT_SALES = 50_000;
  private static final long SCAN_NANOS = 1_000;

  public record Txn(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {}

  public record Pay(long id, long card, long merchant, long weight) {}

  public record Sum(long count, long weight) {}

  public record Sale(long id, long card, long count, long weight) {}

  public record Fold(long id, long fold) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    String witnesses = options.text("witnesses", "");
    String outage = options.text("outage", "");
    Parameter<Long> bonus = pipeline.parameter("bonus", Long.class, 0L);
    Stream<Sale> sales =
        pipeline
            .source(Txn.class)
            .keyBy(Long.class, Txn::card)
            .map(
                StateSpec.of("payments", Long.class),
                Pay.class,
                (txn, payments, context) -> {
                  payments.set(payments.orElse(0L) + 1);
                  if (txn.txnId() % 1009 == 0) {
                    throw new RejectedException("an unlucky number");
                  }
                  if (txn.txnId() % 10007 == 1 && Files.exists(Path.of(outage))) {
                    throw new IllegalStateException("an outage");
                  }
                  long weight = txn.amountCents() * payments.get() + context.get(bonus);
                  return new Pay(txn.txnId(), txn.card(), txn.merchant(), weight);
                })
            .keyBy(Long.class, Pay::merchant)
            .scan(
                StateSpec.of("sums", Sum.class),
                new Tally<Pay, Sum>(
                    new Sum(0, 0),
                    (pay, context) -> new Sum(1, pay.weight()),
                    (a, b) -> new Sum(a.count() + b.count(), a.weight() + b.weight())),
                Sale.class,
                (pay, sum) -> sell(pay, sum, witnesses));
    sales.filter(sale -> sale.id() % SAMPLE == 0).outputWithOrigin("sales");
    Stream<Fold> folds =
        options.text("scan", "last").equals("last")
            ? sales.map(Fold.class, sale -> new Fold(sale.id(), sale.count() ^ sale.weight()))
            : fold(sales);
    folds.filter(fold -> fold.id() % SAMPLE == 0).outputWithOrigin("folds");
  }

  private static Stream<Fold> fold(Stream<Sale> sales) {
    return sales
        .keyBy(Long.class, sale -> sale.card() % 4099)
        .map(
            StateSpec.of("folds", Long.class),
            Fold.class,
            (sale, fold, context) -> {
              fold.set(fold.orElse(0L) * 31 + (sale.count() ^ sale.weight()));
              return new Fold(sale.id(), fold.get());
            });
  }

  /** It is slow, so that a key is split sooner. A process that scans the hot key leaves a file. */
  private static Sale sell(Pay pay, Sum sum, String witnesses) {
    long endNanos = System.nanoTime() + SCAN_NANOS;
    while (System.nanoTime() < endNanos) {
      Thread.onSpinWait();
    }
    if (sum.count() > HOT_SALES && sum.count() % 4099 == 0) {
      try {
        Files.writeString(Path.of(witnesses, "" + ProcessHandle.current().pid()), "");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new Sale(pay.id(), pay.card(), sum.count(), sum.weight());
  }
}
