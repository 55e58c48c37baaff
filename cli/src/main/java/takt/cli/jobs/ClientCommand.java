package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import takt.cli.Main;
import takt.client.TaktClient;
import takt.platform.Access;

/** A command that works through a client of the cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ClientCommand implements Callable<Integer> {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "C",
      defaultValue = "${env:TAKT_CLUSTER}",
      order = 0,
      description =
          "The cluster's folder, or its metastore's host:port,... list. Default: $TAKT_CLUSTER.")
  String cluster;

  @Spec CommandSpec spec;
  @ParentCommand Main root;

  abstract void run(TaktClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (TaktClient client = TaktClient.connect(cluster)) {
      prepare(client.access());
      run(client);
      return 0;
    }
  }

  /** Fails at once, rather than after a wait, if the cluster is local and not running. */
  void prepare(Access access) {
    LocalNodes.requireRunning(access);
  }

  final OutputStream stdout() {
    return root.stdout();
  }

  /** Writes a line of the result. */
  final void print(String line) throws IOException {
    stdout().write((line + "\n").getBytes(UTF_8));
  }

  /** Writes a line of progress. */
  final void tell(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }

  final ParameterException misuse(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
