package takt.jobs;

import java.time.Duration;
import takt.api.Context;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Tally;

/** Scores each transaction by the history of its card and of its merchant. */
public final class FraudJob implements Job {
  /** The parameter that holds the nine weights, set as a JSON array. */
  public static final String WEIGHTS = "weights";

  static final StateSpec<CardHistory> CARDS =
      StateSpec.of("cards", CardHistory.class).expiringAfter(Duration.ofDays(30));
  static final StateSpec<MerchantHistory> MERCHANTS =
      StateSpec.of("merchants", MerchantHistory.class).expiringAfter(Duration.ofDays(30));

  private static final Tally<WithCard, MerchantHistory> BY_MERCHANT =
      new Tally<>(
          MerchantHistory.NEW,
          (txn, context) -> MerchantHistory.of(txn.signals(), context.clockMs()),
          MerchantHistory::plus);

  @Override
  public void define(Pipeline pipeline, Options options) {
    long[] initial = {20000, 55000, 3500, 280000, -35000, 45000, 110000, 400, 900};
    Parameter<long[]> weights = pipeline.parameter(WEIGHTS, long[].class, initial, FraudJob::check);
    pipeline
        .source(Transaction.class)
        .map(Transaction.class, Transaction::checked)
        .keyBy(Transaction::card)
        .map(CARDS, WithCard.class, FraudJob::addCard)
        .keyBy(WithCard::merchant)
        .scan(MERCHANTS, BY_MERCHANT, WithFeatures.class, FraudJob::addMerchant)
        .map(Scored.class, (txn, context) -> score(txn, context.get(weights)))
        .outputWithOrigin("decisions");
  }

  record WithCard(long txnId, long merchant, CardSignals signals) {}

  record WithFeatures(long txnId, Features features) {}

  record Scored(long txnId, int score, Decision decision) {}

  enum Decision {
    APPROVE,
    REVIEW,
    DECLINE
  }

  private static WithCard addCard(Transaction txn, State<CardHistory> card, Context context) {
    return new WithCard(txn.txnId(), txn.merchant(), CardHistory.observe(txn, card));
  }

  private static WithFeatures addMerchant(WithCard txn, MerchantHistory merchant) {
    return new WithFeatures(txn.txnId(), merchant.features(txn.signals()));
  }

  private static Scored score(WithFeatures txn, long[] weights) {
    int score = (int) Math.max(0, Math.min(1000, txn.features().weigh(weights) / 1000));
    Decision decision =
        score >= 800 ? Decision.DECLINE : score >= 500 ? Decision.REVIEW : Decision.APPROVE;
    return new Scored(txn.txnId(), score, decision);
  }

  private static void check(long[] weights) {
    if (weights.length != Features.COUNT) {
      throw new IllegalArgumentException(
          "there are " + weights.length + " weights; give " + Features.COUNT);
    }
  }
}
