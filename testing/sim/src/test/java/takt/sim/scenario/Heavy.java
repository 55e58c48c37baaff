package takt.sim.scenario;

import java.util.List;
import java.util.Map;
import takt.api.Iteration;
import takt.api.Job;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/** An iterative job that has a model of 100 KB, and writes each. */
record Heavy(int iterations) implements Workload {
  private static final String TEXT = "x".repeat(100_000);

  public record Count(long value) {}

  public record Model(String text) {}

  @Override
  public Job job() {
    return (pipeline, options) -> {
      Iteration<Count, Model> loop =
          pipeline.source(Count.class).iterate("all", 1, Model.class, new Model(TEXT));
      loop.repeat(
              iterations,
              loop.records().reduce(new Count(0), (a, b) -> new Count(a.value() + b.value())),
              (model, sum, iteration) -> model)
          .output("models", Model.class, model -> model);
    };
  }

  @Override
  public Record decode(long bits) {
    return new Count(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new PlainLoop() {
      @Override
      public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
        return List.of();
      }

      @Override
      public List<Row> iterate() {
        return List.of(Row.of("models", TEXT));
      }

      @Override
      public long iterations() {
        return iterations;
      }
    };
  }
}
