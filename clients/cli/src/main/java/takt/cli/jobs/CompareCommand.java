package takt.cli.jobs;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.Comparison;
import takt.client.Json;
import takt.client.TaktClient;
import takt.commands.TextTable;

/** {@code takt compare}. */
@Command(
    name = "compare",
    sortOptions = false,
    description = "Counts and shows the rows in which a shadow differs from its live job.")
public final class CompareCommand extends JobCommand {
  @Option(
      names = "--from-batch",
      paramLabel = "B",
      order = 2,
      description =
          "The first batch to compare. Default: the last 3000, but none from before the shadow's submit.")
  @Nullable Long fromBatch;

  @Option(
      names = "--through-batch",
      paramLabel = "B",
      order = 3,
      description = "The last one. Default: the last that both have committed.")
  @Nullable Long throughBatch;

  @Option(
      names = "--output",
      paramLabel = "OUT",
      order = 4,
      description = "Compares only this output.")
  @Nullable String output;

  @Option(
      names = "--show",
      paramLabel = "N",
      order = 5,
      description = "How many differences to list. Default: 10.")
  long shown = Comparison.Request.USUAL_SHOWN;

  @Option(names = "--json", order = 6, description = "Prints one JSON object.")
  boolean json;

  @Override
  void run(TaktClient client) throws IOException {
    Comparison found =
        client.compare(name, new Comparison.Request(fromBatch, throughBatch, output, shown));
    if (json) {
      Json.writeLine(found, stdout());
      return;
    }
    print(
        String.format(
            Locale.ROOT,
            "%s against %s, batches %d to %d: %,d rows differ.",
            found.shadow(),
            found.live(),
            found.fromBatch(),
            found.throughBatch(),
            found.different()));
    TextTable table =
        new TextTable("OUTPUT", "SAME", "CHANGED", "ONLY LIVE", "ONLY SHADOW", "CHANGED COLUMNS");
    for (Comparison.Output each : found.outputs()) {
      String columns =
          each.changedByColumn().entrySet().stream()
              .map(column -> column.getKey() + " " + column.getValue())
              .collect(Collectors.joining(", "));
      table.add(
          each.name(),
          each.same(),
          each.changed(),
          each.onlyInLive(),
          each.onlyInShadow(),
          columns);
    }
    print("\n" + table);
    printUnlessEmpty("outputs of the live job", found.outputsOnlyInLive());
    printUnlessEmpty("outputs of the shadow", found.outputsOnlyInShadow());
    for (Comparison.Output each : found.outputs()) {
      printUnlessEmpty("columns of the live job's " + each.name(), each.columnsOnlyInLive());
      printUnlessEmpty("columns of the shadow's " + each.name(), each.columnsOnlyInShadow());
    }
    for (Comparison.Difference each : found.differences()) {
      print(
          "\n%s, batch %d%s\n  live:   %s\n  shadow: %s"
              .formatted(
                  each.output(),
                  each.batch(),
                  each.record().isEmpty() ? "" : ", record " + each.record(),
                  textOf(each.live()),
                  textOf(each.shadow())));
    }
  }

  private void printUnlessEmpty(String what, List<String> names) throws IOException {
    if (!names.isEmpty()) {
      print("Not compared, as the other job lacks them: the " + what + ", " + names);
    }
  }

  private static String textOf(@Nullable Map<String, @Nullable Object> row) {
    return row == null ? "no row" : Json.text(row);
  }
}
