package com.example.fraud;

import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;

/** A jar names one job. This one is any of three, by {@code --option job=NAME}. */
public final class FraudJobs implements Job {
  @Override
  public void define(Pipeline pipeline, Options options) {
    Job job =
        switch (options.text("job", "scorer")) {
          case "scorer" -> new Scorer();
          case "labeler" -> new Labeler();
          case "refit" -> new Refit();
          default -> throw new IllegalArgumentException("job must be scorer, labeler or refit");
        };
    job.define(pipeline, options);
  }
}
