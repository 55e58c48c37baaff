package takt.cli.log;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.cli.Main;
import takt.cli.jobs.Milliseconds;
import takt.connectors.Sources;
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
  public static final class Dump implements Callable<Integer> {
    @Parameters(paramLabel = "SRC", description = "synthetic:PROFILE.json or files:DIR.")
    String address;

    @Option(
        names = "--batch",
        paramLabel = "TIME",
        converter = Milliseconds.class,
        description = "The batch interval, 1ms to 1d. Default: 100ms.")
    long intervalMs = Settings.DEFAULT.intervalMs();

    @Spec CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      if (intervalMs < 1 || intervalMs > Settings.DAY_MS) {
        throw new IllegalArgumentException("--batch is " + intervalMs + "ms; give 1ms to 1d");
      }
      SourceContext context =
          new SourceContext("dump", 0, intervalMs, Dumper.Fields.class, Set.of("label"));
      SourceProvider provider = Sources.providerOf(address, getClass().getClassLoader());
      try (Source source = provider.open(provider.pin(address, context), context)) {
        if (!source.bounded()) {
          throw new IllegalArgumentException(
              "a " + provider.scheme() + " source has no end, so it cannot be dumped");
        }
        Dumper.dump(source, ((Main) spec.root().userObject()).stdout())
            .ifPresent(warning -> spec.commandLine().getErr().println("takt: " + warning));
      }
      return 0;
    }
  }
}
