package com.example;

import java.time.Duration;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;

/** The tutorial's job. It declines a payment if its card has been used too often in an hour. */
public final class CardJob implements Job {
  public record Payment(long id, long card, long cents) {}

  public record Decision(long id, long card, int hourCount, long hourCents, String verdict) {}

  static final StateSpec<Long> DECLINES = StateSpec.of("declines", Long.class);
  static final ListSpec<Long> LAST_HOUR =
      ListSpec.of("last-hour", Long.class).expiringAfter(Duration.ofHours(1));

  @Override
  public void define(Pipeline pipeline, Options options) {
    pipeline
        .source(Payment.class)
        .keyBy(Payment::card)
        .with(LAST_HOUR)
        .map(DECLINES, Decision.class, (payment, card, context) -> decide(payment, card))
        .output("decisions");
  }

  static Decision decide(Payment payment, State<Long> card) {
    ListState<Long> amounts = card.list(LAST_HOUR);
    amounts.add(payment.cents());
    long total = 0;
    for (long cents : amounts) {
      total += cents;
    }
    boolean declined = amounts.size() > 5;
    if (declined) {
      card.set(card.orElse(0L) + 1);
    }
    return new Decision(
        payment.id(), payment.card(), amounts.size(), total, declined ? "DECLINE" : "APPROVE");
  }
}
