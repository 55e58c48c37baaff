package takt.cli.jobs;

import java.io.IOException;
import picocli.CommandLine.Option;
import takt.client.TaktClient;
import takt.commands.Subcommand;
import takt.platform.Access;

/** A command that works through a client of the cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ClientCommand extends Subcommand {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "C",
      defaultValue = "${env:TAKT_CLUSTER}",
      order = 0,
      description =
          "The cluster's folder, or its metastore's host:port,... list. Default: $TAKT_CLUSTER.")
  String cluster;

  abstract void run(TaktClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (TaktClient client = TaktClient.connect(cluster)) {
      prepare(client.access());
      try (WaitNotices unused =
          new WaitNotices(() -> waitingFor(client), why -> tell("takt: " + why))) {
        run(client);
      }
      return 0;
    }
  }

  /** Why the command may be taking long; empty if no reason is known. */
  String waitingFor(TaktClient client) {
    return client.waitingFor("");
  }

  /** Fails at once, rather than after a wait, if the cluster is local and not running. */
  void prepare(Access access) {
    LocalNodes.requireRunning(access);
  }
}
