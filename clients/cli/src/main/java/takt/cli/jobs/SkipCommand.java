package takt.cli.jobs;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;

/** {@code takt skip}. */
@Command(
    name = "skip",
    description = "Rejects a record that holds a job up, and prints the first batch that would.")
@SuppressWarnings("NullAway.Init")
public final class SkipCommand extends JobCommand {
  @Parameters(
      paramLabel = "RECORD",
      description = "PARTITION:OFFSET, or for a timer, window or pair what waiting_for shows.")
  String record;

  @Override
  void run(TaktClient client) throws IOException {
    print(Long.toString(client.skip(name, record)));
  }
}
