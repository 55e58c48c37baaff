package takt.tools.bench;

import java.io.IOException;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import takt.commands.Subcommand;

/** A command that tries something on a rig, prints a report, and fails if the check does. */
public abstract class TrialCommand extends Subcommand {
  @Option(names = "--json", order = 99, description = "Prints the report as JSON.")
  boolean json;

  @Option(names = "--seed", paramLabel = "N", order = 98, description = "Default: a new one.")
  @Nullable Long seed;

  /** Does the run. It may {@link BenchCluster#stop} the rig, to free its memory for the check. */
  protected abstract Verdict run(BenchCluster benchCluster) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Verdict report;
    try (BenchCluster benchCluster = new BenchCluster(this::tell)) {
      benchCluster.keepLogs(true);
      report = run(benchCluster);
      benchCluster.keepLogs(!report.problems().isEmpty());
    }
    write(report.shown(json));
    report.requirePassed();
    return 0;
  }

  protected final long seed() {
    if (seed == null) {
      seed = (long) new SecureRandom().nextInt(1_000_000);
    }
    return seed;
  }

  protected static void require(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          option + " is " + value + "; give " + least + " to " + most);
    }
  }
}
