package takt.cli.jobs;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.Explanation;
import takt.client.Json;
import takt.client.TaktClient;
import takt.commands.Milliseconds;
import takt.commands.TextTable;

/** {@code takt explain}. */
@Command(
    name = "explain",
    description = "Tells which worker, stage or link held up a job's late batches.")
public final class ExplainCommand extends JobCommand {
  @Option(
      names = "--last",
      paramLabel = "N",
      description = "How many of the latest batches to look at. Default: ${DEFAULT-VALUE}.")
  long last = Explanation.USUAL_BATCHES;

  @Option(
      names = "--late",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description =
          "A batch is late if its commit came more than this after its close. Default: ${DEFAULT-VALUE}ms.")
  long lateMs = Explanation.USUAL_LATE_MS;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Override
  void run(TaktClient client) throws IOException {
    Explanation explanation = client.explain(name, last, lateMs);
    if (json) {
      print(Json.text(explanation));
      return;
    }
    print(
        explanation.late()
            + " of the last "
            + explanation.batches()
            + " batches took more than "
            + lateMs
            + " ms from close to commit.");
    TextTable table = new TextTable("BATCHES", "WORST", "ITS MS", "STEP MS", "LONGEST STEP");
    for (Explanation.Cause cause : explanation.causes()) {
      table.add(
          cause.batches(),
          cause.worstBatch(),
          cause.worstDelayMs(),
          cause.worstStepMs(),
          cause.what());
    }
    if (explanation.late() > 0) {
      print("\n" + table);
    }
  }
}
