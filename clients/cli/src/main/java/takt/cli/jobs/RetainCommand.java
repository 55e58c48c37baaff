package takt.cli.jobs;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;
import takt.commands.Milliseconds;

/** {@code takt retain}. */
@Command(
    name = "retain",
    description = "Changes how long a job's output is kept, and frees what is older.")
public final class RetainCommand extends JobCommand {
  @Parameters(paramLabel = "TIME", converter = Milliseconds.class, description = "Such as 6h.")
  long retainMs;

  @Override
  void run(TaktClient client) {
    client.retain(name, retainMs);
    tell(name + ": its retention is changed");
  }
}
