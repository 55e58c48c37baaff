package takt.cli.log;

import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.commands.Milliseconds;
import takt.commands.Subcommand;
import takt.connectors.Providers;
import takt.engine.job.Settings;

/** {@code takt log}. */
@Command(
    name = "log",
    description = "Looks at a source, without a cluster.",
    subcommands = LogCommand.Dump.class)
public final class LogCommand {
  /** {@code takt log dump}. */
  @Command(
      name = "dump",
      description = "Prints a bounded source of transactions as CSV, in the order a job takes it.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  public static final class Dump extends Subcommand {
    @Parameters(paramLabel = "SRC", description = "synthetic:PROFILE.json or files:DIR.")
    String address;

    @Option(
        names = "--batch",
        paramLabel = "TIME",
        converter = Milliseconds.class,
        description = "The batch interval, 1ms to 1d. Default: 100ms.")
    long intervalMs = Settings.DEFAULT.intervalMs();

    @Override
    public Integer call() throws IOException {
      if (intervalMs < 1 || intervalMs > Settings.DAY_MS) {
        throw new IllegalArgumentException("--batch is " + intervalMs + "ms; give 1ms to 1d");
      }
      SourceContext context =
          new SourceContext("dump", 0, intervalMs, Dumper.Fields.class, Set.of());
      SourceProvider provider = Providers.source(address);
      try (Source source = provider.open(provider.pin(address, context), context)) {
        if (!source.bounded()) {
          throw new IllegalArgumentException(
              "a " + provider.scheme() + " source has no end, so it cannot be dumped");
        }
        Dumper.dump(source, stdout()).ifPresent(warning -> tell("takt: " + warning));
      }
      return 0;
    }
  }
}
