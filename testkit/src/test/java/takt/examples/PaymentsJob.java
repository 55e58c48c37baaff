package takt.examples;

import java.time.Duration;
import takt.api.BroadcastTable;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;

/** Decides on payments by their merchants' limits and a blocklist, and finds the disputed ones. */
public final class PaymentsJob implements Job {
  public record Merchant(long merchantId, long limitCents) {}

  public record Block(long cardId, boolean lifted) {}

  public record Payment(long id, long cardId, long merchantId, long cents, long timeMs) {}

  public record Chargeback(long paymentId, String reason, long timeMs) {}

  public record Checked(Payment payment, boolean overLimit) {}

  public record Decision(long id, String verdict) {}

  public record Dispute(long id, long cents, String reason) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Merchant> merchants = pipeline.source("merchants", Merchant.class);
    Stream<Block> blocks = pipeline.source("blocklist", Block.class);
    Duration lag = Duration.ofSeconds(5);
    Stream<Payment> payments =
        pipeline.source("payments", Payment.class).watermarks(Payment::timeMs, lag);
    Stream<Chargeback> chargebacks =
        pipeline.source("chargebacks", Chargeback.class).watermarks(Chargeback::timeMs, lag);

    decide(merchants, blocks, payments).output("decisions");
    dispute(payments, chargebacks).output("disputes");
  }

  static Stream<Decision> decide(
      Stream<Merchant> merchants, Stream<Block> blocks, Stream<Payment> payments) {
    BroadcastTable<Long, Block> blocked =
        blocks.broadcast("blocked", Long.class, Block::cardId, Block::lifted);
    return merchants
        .keyBy(Merchant::merchantId)
        .connect(payments.keyBy(Payment::merchantId))
        .flatMap(
            StateSpec.of("limits", Long.class),
            Checked.class,
            (merchant, limit, out) -> limit.set(merchant.limitCents()),
            (payment, limit, out) ->
                out.emit(new Checked(payment, payment.cents() > limit.orElse(0L))))
        .lookUp(blocked, Decision.class, PaymentsJob::verdict);
  }

  static Stream<Dispute> dispute(Stream<Payment> payments, Stream<Chargeback> chargebacks) {
    return payments
        .keyBy(Payment::id)
        .connect(chargebacks.keyBy(Chargeback::paymentId))
        .join(
            "disputed",
            Payment::timeMs,
            Chargeback::timeMs,
            Duration.ZERO,
            Duration.ofHours(1),
            Dispute.class,
            (payment, back) -> new Dispute(payment.id(), payment.cents(), back.reason()));
  }

  private static Decision verdict(Checked checked, BroadcastTable.Rows<Long, Block> blocked) {
    Payment payment = checked.payment();
    if (blocked.get(payment.cardId()) != null) {
      return new Decision(payment.id(), "blocked");
    }
    return new Decision(payment.id(), checked.overLimit() ? "review" : "approve");
  }
}
