package takt.cli.jobs;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;

/** {@code takt set}. */
@Command(
    name = "set",
    description = "Sets a running job's parameter, and prints the first batch that has the value.")
@SuppressWarnings("NullAway.Init")
public final class SetCommand extends JobCommand {
  @Parameters(index = "0", paramLabel = "PARAMETER", description = "Its name in the job.")
  String parameter;

  @Parameters(index = "1", paramLabel = "JSON", description = "The value.")
  String json;

  @Override
  void run(TaktClient client) throws IOException {
    print(Long.toString(client.setParameter(name, parameter, json)));
  }
}
