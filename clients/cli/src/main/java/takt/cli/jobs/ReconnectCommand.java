package takt.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.TaktClient;

/** {@code takt reconnect}. */
@Command(
    name = "reconnect",
    description = "Gives a job's sources and sinks the logins that their addresses now have.")
public final class ReconnectCommand extends JobCommand {
  @Option(
      names = "--source",
      paramLabel = "[NAME=]SRC",
      description = "As at submit. Its config file is read again.")
  List<String> sources = new ArrayList<>();

  @Option(names = "--sink", paramLabel = "[OUTPUT=]SINK", description = "Likewise.")
  List<String> sinks = new ArrayList<>();

  @Override
  void run(TaktClient client) {
    if (sources.isEmpty() && sinks.isEmpty()) {
      throw misuse("give --source, --sink or both");
    }
    client.reconnect(name, byName("--source", sources), byName("--sink", sinks));
    tell(name + ": its logins are changed");
  }
}
