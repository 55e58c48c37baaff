package takt.jobs;

import java.util.Arrays;
import takt.api.Context;
import takt.api.Iteration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Reduced;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Sums;
import takt.api.Tally;

/**
 * Fits {@link FraudJob}'s weights to labelled transactions, by gradient descent on a logistic
 * model. Each card and each merchant has a bias of its own, so that none pulls on the shared
 * weights. Options: {@code iterations} and {@code slices}.
 */
public final class RefitJob implements Job {
  /** The output with a row for each iteration: its number, its records, and the nine thetas. */
  public static final String MODEL = "model";

  private static final double[] SCALE = {1, 4, 100, 1, 1, 1, 1, 1000, 100};

  /** Gradients are summed as whole multiples of its inverse, so their order does not matter. */
  private static final double UNIT = 1 << 24;

  private static final double BIAS_RATE = 0.01;
  private static final double THETA_RATE = 0.5;
  private static final StateSpec<Bias> CARD_BIAS = StateSpec.of("card_bias", Bias.class);
  private static final StateSpec<Bias> MERCHANT_BIAS = StateSpec.of("merchant_bias", Bias.class);
  private static final Bias NO_BIAS = new Bias(0);

  private static final Tally<WithCard, MerchantHistory> BY_MERCHANT =
      new Tally<>(
          MerchantHistory.NEW,
          (txn, context) -> MerchantHistory.of(txn.signals(), context.clockMs()),
          MerchantHistory::plus);

  @Override
  public void define(Pipeline pipeline, Options options) {
    int iterations = options.integer("iterations", 2000, 0, Integer.MAX_VALUE);
    int slices = options.integer("slices", 100, 1, Integer.MAX_VALUE);
    Iteration<Sample, Model> loop =
        pipeline
            .source(Transaction.Labelled.class)
            .map(Transaction.class, Transaction.Labelled::checked)
            .keyBy(Transaction::card)
            .map(FraudJob.CARDS, WithCard.class, RefitJob::addCard)
            .keyBy(WithCard::merchant)
            .scan(FraudJob.MERCHANTS, BY_MERCHANT, Sample.class, RefitJob::addMerchant)
            .iterate("samples", slices, Model.class, new Model(0, 0, new double[Features.COUNT]));
    Reduced<long[]> gradient =
        loop.records()
            .map(Guess.class, (sample, context) -> predict(sample, context.get(loop.model())))
            .keyBy(Guess::card)
            .map(CARD_BIAS, Guess.class, RefitJob::fitCard)
            .keyBy(Guess::merchant)
            .map(MERCHANT_BIAS, Miss.class, RefitJob::fitMerchant)
            .sum(Features.COUNT + 1, RefitJob::addGradient);
    loop.repeat(iterations, gradient, RefitJob::descend).output(MODEL, Row.class, Row::of);
  }

  /**
   * The value of {@link FraudJob#WEIGHTS} that scores as a model does.
   *
   * @param theta the columns theta0 to theta8 of a row of {@link #MODEL}
   */
  public static long[] weights(double[] theta) {
    if (theta.length != Features.COUNT) {
      throw new IllegalArgumentException("A model has nine thetas, not " + theta.length);
    }
    long[] weights = new long[Features.COUNT];
    Arrays.setAll(weights, j -> Math.round(100000 * theta[j] / SCALE[j]));
    weights[0] += 800000;
    return weights;
  }

  record WithCard(long card, long merchant, byte label, CardSignals signals) {}

  record Sample(long card, long merchant, byte label, Features features) {}

  record Guess(long card, long merchant, byte label, Features features, double z) {}

  record Miss(Features features, double error) {}

  record Bias(double value) {}

  /** The weights after an iteration that took n records. */
  record Model(long iteration, long n, double[] theta) {}

  record Row(
      long iteration,
      long n,
      double theta0,
      double theta1,
      double theta2,
      double theta3,
      double theta4,
      double theta5,
      double theta6,
      double theta7,
      double theta8) {
    static Row of(Model model) {
      double[] t = model.theta();
      return new Row(
          model.iteration(), model.n(), t[0], t[1], t[2], t[3], t[4], t[5], t[6], t[7], t[8]);
    }
  }

  private static WithCard addCard(Transaction txn, State<CardHistory> card, Context context) {
    return new WithCard(txn.card(), txn.merchant(), txn.label(), CardHistory.observe(txn, card));
  }

  private static Sample addMerchant(WithCard txn, MerchantHistory merchant) {
    return new Sample(txn.card(), txn.merchant(), txn.label(), merchant.features(txn.signals()));
  }

  private static Guess predict(Sample sample, Model model) {
    double z = 0;
    for (int j = 0; j < Features.COUNT; j++) {
      z += model.theta()[j] * (sample.features().get(j) / SCALE[j]);
    }
    return new Guess(sample.card(), sample.merchant(), sample.label(), sample.features(), z);
  }

  private static Guess fitCard(Guess guess, State<Bias> state, Context context) {
    double bias = state.orElse(NO_BIAS).value();
    double z = guess.z() + bias;
    state.set(new Bias(bias - BIAS_RATE * (sigmoid(z) - guess.label())));
    double clipped = Math.max(-30, Math.min(30, z));
    return new Guess(guess.card(), guess.merchant(), guess.label(), guess.features(), clipped);
  }

  private static Miss fitMerchant(Guess guess, State<Bias> state, Context context) {
    double bias = state.orElse(NO_BIAS).value();
    double error = sigmoid(guess.z() + bias) - guess.label();
    state.set(new Bias(bias - BIAS_RATE * error));
    return new Miss(guess.features(), error);
  }

  /** The last total counts the records. */
  private static void addGradient(Miss miss, Sums sums) {
    for (int j = 0; j < Features.COUNT; j++) {
      sums.add(j, Math.round(miss.error() * (miss.features().get(j) / SCALE[j]) * UNIT));
    }
    sums.add(Features.COUNT, 1);
  }

  private static Model descend(Model model, long[] gradient, long iteration) {
    long n = gradient[Features.COUNT];
    double[] theta = model.theta().clone();
    for (int j = 0; n > 0 && j < Features.COUNT; j++) {
      theta[j] -= THETA_RATE * (gradient[j] / UNIT) / n;
    }
    return new Model(iteration, n, theta);
  }

  /** Strict, because {@link Math#exp} may differ in its last bit from one machine to the next. */
  private static double sigmoid(double z) {
    return 1 / (1 + StrictMath.exp(-z));
  }
}
