package takt.examples;

import java.time.Duration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Stream;
import takt.examples.PaymentsJob.Block;
import takt.examples.PaymentsJob.Chargeback;
import takt.examples.PaymentsJob.Merchant;
import takt.examples.PaymentsJob.Payment;

/** {@link PaymentsJob} on one source, into which its four have been merged. */
public final class MergedPayments implements Job {
  public record Any(
      int kind, long id, long cardId, long merchantId, long cents, long timeMs, String reason) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Any> all = pipeline.source(Any.class, "reason");
    Stream<Any> timed =
        all.filter(any -> any.kind() >= 2).watermarks(Any::timeMs, Duration.ofSeconds(5));
    Stream<Merchant> merchants =
        all.filter(any -> any.kind() == 0)
            .map(Merchant.class, any -> new Merchant(any.merchantId(), any.cents()));
    Stream<Block> blocks =
        all.filter(any -> any.kind() == 1).map(Block.class, any -> new Block(any.cardId(), false));
    Stream<Payment> payments =
        timed
            .filter(any -> any.kind() == 2)
            .map(
                Payment.class,
                a -> new Payment(a.id(), a.cardId(), a.merchantId(), a.cents(), a.timeMs()));
    Stream<Chargeback> chargebacks =
        timed
            .filter(any -> any.kind() == 3)
            .map(Chargeback.class, any -> new Chargeback(any.id(), any.reason(), any.timeMs()));
    PaymentsJob.decide(merchants, blocks, payments).output("decisions");
    PaymentsJob.dispute(payments, chargebacks).output("disputes");
  }
}
