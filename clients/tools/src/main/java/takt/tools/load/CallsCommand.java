package takt.tools.load;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.Gateway;
import takt.client.TaktClient;
import takt.commands.Milliseconds;
import takt.commands.Subcommand;
import takt.connectors.synthetic.Profile;

/** {@code takt load-calls}. */
@Command(
    name = "load-calls",
    sortOptions = false,
    description =
        "Has a fraud job decide on a profile's transactions, each in a call when it is due.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CallsCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "PROFILE.json", description = "As for a synthetic log.")
  Path profileFile;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "C",
      description = "The cluster's folder, or its host:port list.")
  String cluster;

  @Option(
      names = "--name",
      required = true,
      description = "A fraud job that reads JSON from Kafka.")
  String name;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "How much of the load is not timed. Default: a tenth.")
  @Nullable Long warmUpMs;

  @Option(names = "--json", description = "Prints the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Profile profile = Profile.read(profileFile);
    try (TaktClient client = TaktClient.connect(cluster);
        Gateway gateway = Gateway.of(client)) {
      long retainMs = client.job(name).retainMs();
      CallLoad load =
          new CallLoad(
              gateway, name, profile, warmUpMs != null ? warmUpMs : profile.durationMs() / 10);
      CallsReport report = load.run(this::tell, retainMs);
      write(report.shown(json));
      report.requirePassed();
    }
    return 0;
  }
}
