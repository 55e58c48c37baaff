package com.example.fraud;

/**
 * A logistic regression. It uses {@code StrictMath}, whose results are the same on all machines.
 *
 * @param weights one for each of {@link #inputs}
 */
public record Linear(double[] weights) {
  static final int INPUTS = Scorer.FEATURES + 1;

  /** About the logarithms of a usual payment's features. */
  private static final double[] USUAL = {8, 0, 8};

  /** Gives each payment a risk of one half, which declines none. */
  static Linear untrained() {
    return new Linear(new double[INPUTS]);
  }

  /** The features on one scale, and then a constant. */
  static double[] inputs(float[] features) {
    double[] inputs = new double[INPUTS];
    for (int i = 0; i < features.length; i++) {
      inputs[i] = StrictMath.log(Math.max(1, features[i])) - USUAL[i];
    }
    inputs[INPUTS - 1] = 1;
    return inputs;
  }

  double risk(float[] features) {
    double[] inputs = inputs(features);
    double sum = 0;
    for (int i = 0; i < INPUTS; i++) {
      sum += weights[i] * inputs[i];
    }
    return 1 / (1 + StrictMath.exp(-sum));
  }
}
