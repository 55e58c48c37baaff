package takt.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import takt.cli.Main;
import takt.client.Json;
import takt.client.TaktException;

/** A command that tries something on a rig, prints a report, and fails if the check does. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class TrialCommand implements Callable<Integer> {
  @Option(names = "--json", order = 99, description = "Prints the report as JSON.")
  boolean json;

  @Option(names = "--seed", paramLabel = "N", order = 98, description = "Default: a new one.")
  @Nullable Long seed;

  @Spec CommandSpec spec;
  @ParentCommand Main root;

  /** Does the run. It may {@link Rig#stop} the rig, to free its memory for the check. */
  protected abstract Verdict run(Rig rig) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Verdict report;
    try (Rig rig = new Rig(this::tell)) {
      rig.keepLogs(true);
      report = run(rig);
      rig.keepLogs(!report.problems().isEmpty());
    }
    root.stdout().write((json ? Json.text(report) + "\n" : report.text()).getBytes(UTF_8));
    if (!report.problems().isEmpty()) {
      throw new TaktException("the check failed: " + report.problems().get(0));
    }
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

  private void tell(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
