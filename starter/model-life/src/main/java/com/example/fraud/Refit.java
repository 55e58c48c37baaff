package com.example.fraud;

import com.example.fraud.Labeler.Example;
import takt.api.Iteration;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.Reduced;
import takt.api.Sums;

/** Fits the {@link Linear} model to the examples, by gradient descent. */
public final class Refit implements Job {
  /** Sums of doubles depend on their order, so gradients are added up as whole billionths. */
  private static final double SCALE = 1e9;

  /** The examples are counted in the total after the gradient's. */
  private static final int COUNT = Linear.INPUTS;

  @Override
  public void define(Pipeline pipeline, Options options) {
    Iteration<Example, Linear> loop =
        pipeline.source(Example.class).iterate("examples", 1, Linear.class, Linear.untrained());
    Reduced<long[]> totals =
        loop.records().sum(COUNT + 1, (one, sums) -> add(one, sums.get(loop.model()), sums));
    loop.repeat(options.integer("iterations", 300, 1, 100_000), totals, Refit::step)
        .output("model", Linear.class, model -> model);
  }

  private static void add(Example example, Linear model, Sums sums) {
    double error = model.risk(example.features()) - (example.fraud() ? 1 : 0);
    double[] inputs = Linear.inputs(example.features());
    for (int i = 0; i < inputs.length; i++) {
      sums.add(i, Math.round(SCALE * error * inputs[i]));
    }
    sums.add(COUNT, 1);
  }

  private static Linear step(Linear model, long[] totals, long iteration) {
    double[] weights = model.weights().clone();
    for (int i = 0; i < weights.length; i++) {
      weights[i] -= totals[i] / SCALE / Math.max(1, totals[COUNT]);
    }
    return new Linear(weights);
  }
}
