package takt.sim.scenario;

import java.util.List;
import java.util.Map;
import takt.api.Iteration;
import takt.api.Job;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/** An iterative job that writes a megabyte about each model. */
record Wordy() implements Workload {
  public record Count(long value) {}

  public record Report(String text) {}

  @Override
  public Job job() {
    return (pipeline, options) -> {
      Iteration<Count, Count> loop =
          pipeline.source(Count.class).iterate("all", 1, Count.class, new Count(0));
      loop.repeat(
              1,
              loop.records().reduce(new Count(0), (a, b) -> new Count(a.value() + b.value())),
              (model, sum, iteration) -> sum)
          .output("reports", Report.class, model -> new Report("x".repeat(1 << 20)));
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
      public long iterations() {
        return 1;
      }
    };
  }
}
