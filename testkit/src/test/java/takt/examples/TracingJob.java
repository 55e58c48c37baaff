package takt.examples;

import java.nio.ByteBuffer;
import java.util.List;
import takt.api.BroadcastTable;
import takt.api.Headers;
import takt.api.Job;
import takt.api.MessageKey;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Stream;

/** Decides on payments, passes their headers on, and counts its declines. */
public final class TracingJob implements Job {
  enum Rule {
    UNKNOWN_MERCHANT,
    VELOCITY
  }

  record Payment(long id, long card, long merchant, String channel) {}

  record Merchant(String name) {}

  record Change(long id, Merchant merchant) {}

  record Traced(Payment payment, Headers headers) {}

  record Decision(long id, Rule rule, MessageKey key, Headers headers) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    var merchants =
        pipeline
            .messages("merchants", Merchant.class)
            .map(
                Change.class,
                m -> new Change(ByteBuffer.wrap(m.key().bytes()).getLong(), m.value()))
            .broadcast("merchants", Long.class, Change::id, change -> change.merchant() == null);
    Stream<Traced> payments =
        pipeline
            .messages("payments", Payment.class)
            .map(Traced.class, m -> new Traced(m.value(), m.headers()));
    Stream<Decision> decisions = payments.lookUp(merchants, Decision.class, TracingJob::decide);
    decisions.output("decisions");

    decisions.count("decisions");
    decisions.filter(it -> it.rule() != null).count("declines", Rule.class, Decision::rule);
    payments.count("payments", List.of("web", "shop"), it -> it.payment().channel());
  }

  private static Decision decide(Traced traced, BroadcastTable.Rows<Long, Change> merchants) {
    Payment payment = traced.payment();
    Rule rule = merchants.get(payment.merchant()) == null ? Rule.UNKNOWN_MERCHANT : null;
    return new Decision(payment.id(), rule, MessageKey.of(payment.card()), traced.headers());
  }
}
