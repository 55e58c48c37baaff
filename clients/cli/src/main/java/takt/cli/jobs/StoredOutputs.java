package takt.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The outputs that new code adds, and that are to stay out of the job's sink. */
final class StoredOutputs {
  @Option(
      names = "--sink",
      paramLabel = "OUTPUT=store",
      description = "Keeps an output that this code adds out of the job's sink. May be repeated.")
  List<String> given = new ArrayList<>();

  List<String> names(JobCommand command) {
    Map<String, String> stored = command.byName("--sink", given);
    if (stored.containsKey("") || !stored.values().stream().allMatch("store"::equals)) {
      throw command.refuseUse(
          "an upgrade takes only --sink OUTPUT=store; for another sink, export the job and submit it with --from");
    }
    return List.copyOf(stored.keySet());
  }
}
