package com.example.fraud;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;

/**
 * Declines a payment if either of two models finds fraud likely. With {@code --option release=2} it
 * also declines one that is far above all that its card has paid in 30 days.
 */
public final class Scorer implements Job {
  public record Payment(long id, long timeMs, long card, long cents) {}

  /**
   * @param features the amount, the card's payments in the last hour, and their sum
   */
  public record Candidate(Payment payment, float[] features, boolean unusual) {}

  public record Decision(long id, long timeMs, float[] features, String verdict) {}

  static final int FEATURES = 3;

  private static final int BLOCK_RECORDS = 256;
  private static final int UNUSUAL_FACTOR = 4;
  private static final int KNOWN_AFTER_PAYMENTS = 5;

  private static final StateSpec<Long> PAYMENTS = StateSpec.of("payments", Long.class);
  private static final ListSpec<Long> HOUR =
      ListSpec.of("hour", Long.class).expiringAfter(Duration.ofHours(1));
  private static final ListSpec<Long> MONTH =
      ListSpec.of("month", Long.class).expiringAfter(Duration.ofDays(30));

  @Override
  public void define(Pipeline pipeline, Options options) {
    boolean knowsMonth = options.integer("release", 1, 1, 2) == 2;
    Parameter<Trees> trees = pipeline.fileParameter("trees", Trees::none, OnnxTrees::new);
    Parameter<Linear> linear = pipeline.parameter("linear", Linear.class, Linear.untrained());

    KeyedStream<Long, Payment> byCard = pipeline.source(Payment.class).keyBy(Payment::card);
    (knowsMonth ? byCard.with(HOUR, MONTH) : byCard.with(HOUR))
        .map(
            PAYMENTS,
            Candidate.class,
            (payment, card, context) ->
                new Candidate(
                    payment,
                    features(payment, card),
                    knowsMonth && isUnusual(payment, card.list(MONTH))))
        .mapBlocks(
            BLOCK_RECORDS,
            Decision.class,
            (block, context) -> decide(block, context.get(trees), context.get(linear)))
        .output("decisions");
  }

  private static float[] features(Payment payment, State<Long> card) {
    card.set(card.orElse(0L) + 1);
    ListState<Long> hour = card.list(HOUR);
    hour.add(payment.cents());
    long total = 0;
    for (long cents : hour) {
      total += cents;
    }
    return new float[] {payment.cents(), hour.size(), total};
  }

  private static boolean isUnusual(Payment payment, ListState<Long> month) {
    long largest = 0;
    for (long cents : month) {
      largest = Math.max(largest, cents);
    }
    boolean isKnown = month.size() >= KNOWN_AFTER_PAYMENTS;
    month.add(payment.cents());
    return isKnown && payment.cents() > UNUSUAL_FACTOR * largest;
  }

  private static List<Decision> decide(List<Candidate> block, Trees trees, Linear linear) {
    float[] risks = trees.risks(block.stream().map(Candidate::features).toArray(float[][]::new));
    List<Decision> decisions = new ArrayList<>();
    for (int i = 0; i < block.size(); i++) {
      Candidate one = block.get(i);
      boolean declined = risks[i] > 0.5 || linear.risk(one.features()) > 0.5 || one.unusual();
      decisions.add(
          new Decision(
              one.payment().id(),
              one.payment().timeMs(),
              one.features(),
              declined ? "DECLINE" : "APPROVE"));
    }
    return decisions;
  }
}
