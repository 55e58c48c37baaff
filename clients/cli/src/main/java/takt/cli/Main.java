package takt.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import takt.cli.cluster.ClusterCommand;
import takt.cli.cluster.NodeCommand;
import takt.cli.jobs.CompareCommand;
import takt.cli.jobs.ExplainCommand;
import takt.cli.jobs.ExportCommand;
import takt.cli.jobs.PromoteCommand;
import takt.cli.jobs.ReadCommand;
import takt.cli.jobs.ReconnectCommand;
import takt.cli.jobs.ReplayCommand;
import takt.cli.jobs.RetainCommand;
import takt.cli.jobs.RetireCommand;
import takt.cli.jobs.RollbackCommand;
import takt.cli.jobs.SetCommand;
import takt.cli.jobs.SkipCommand;
import takt.cli.jobs.StateCommand;
import takt.cli.jobs.StatusCommand;
import takt.cli.jobs.Steering;
import takt.cli.jobs.SubmitCommand;
import takt.cli.jobs.TokenCommand;
import takt.cli.jobs.WeightsCommand;
import takt.cli.log.LogCommand;
import takt.cli.rights.KafkaClientCommand;
import takt.cli.rights.ReleaseCommand;
import takt.client.TaktException;
import takt.commands.Subcommand;
import takt.connectors.LocalPaths;
import takt.tools.bench.BenchCommand;
import takt.tools.bench.DemoCommand;
import takt.tools.chaos.ChaosCommand;
import takt.tools.load.CallsCommand;
import takt.tools.load.LoadCommand;

/** The root of the command line. Results go to stdout, progress and errors to stderr. */
@Command(
    name = "takt",
    description = "Runs streaming and iterative jobs as small, deterministic batches.",
    versionProvider = Main.Version.class,
    footer = "%nNew here? Try 'takt demo'. For a command's options: 'takt COMMAND --help'.")
public final class Main implements Subcommand.Root {
  /** What a shell reports of a program that wrote to a closed pipe. */
  private static final int BROKEN_PIPE = 141;

  /** In the order in which the help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          SubmitCommand.class,
          ReadCommand.class,
          Steering.Cancel.class,
          Steering.Stop.class,
          Steering.Resume.class,
          Steering.Upgrade.class,
          CompareCommand.class,
          PromoteCommand.class,
          RollbackCommand.class,
          Steering.Delete.class,
          SetCommand.class,
          SkipCommand.class,
          StateCommand.class,
          RetainCommand.class,
          ReconnectCommand.class,
          WeightsCommand.class,
          ExportCommand.class,
          ReplayCommand.class,
          ExplainCommand.class,
          RetireCommand.class,
          TokenCommand.class,
          KafkaClientCommand.class,
          ReleaseCommand.class,
          LogCommand.class,
          LoadCommand.class,
          CallsCommand.class,
          BenchCommand.class,
          ChaosCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Shows the release.")
  boolean version;

  /** The release, as the jar's manifest names it. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String release = Main.class.getPackage().getImplementationVersion();
      return new String[] {"takt " + requireNonNullElse(release, "(not packaged)")};
    }
  }

  private final OutputStream stdout;

  private Main(OutputStream stdout) {
    this.stdout = stdout;
  }

  @Override
  public OutputStream stdout() {
    return stdout;
  }

  public static void main(String[] given) {
    // A node can return under its name at another address, as a pod does. The JDK would go on with
    // the old one for 30 s, or with none for 10.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    String[] args = withHelpAsOption(given);
    System.exit(commandLine(new FileOutputStream(FileDescriptor.out), args).execute(args));
  }

  /** {@code takt help submit} is {@code takt submit --help}. */
  static String[] withHelpAsOption(String... args) {
    return args.length > 0 && args[0].equals("help")
        ? Stream.concat(Stream.of(args).skip(1), Stream.of("--help")).toArray(String[]::new)
        : args;
  }

  /**
   * Builds only the command that the arguments name, since picocli takes long to model them all.
   */
  public static CommandLine commandLine(OutputStream stdout, String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> args.length > 0)
            .filter(type -> type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    CommandLine root = new CommandLine(new Main(stdout));
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Path.class, Main::localPath)
        .setParameterExceptionHandler((e, unused) -> misused(e))
        .setExecutionExceptionHandler((e, command, parsed) -> failed(e, command));
  }

  private static Path localPath(String text) {
    try {
      return LocalPaths.of(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int misused(ParameterException e) {
    CommandLine command = e.getCommandLine();
    command.getErr().println("takt: " + e.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(e, command.getErr())
        && !command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    } else {
      command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Exception e, CommandLine command) {
    String message = messageForUser(e);
    if ("Broken pipe".equals(message)) {
      return BROKEN_PIPE;
    }
    if (message == null) {
      command.getErr().println("takt: this is a bug; please report it, with the trace below");
      e.printStackTrace(command.getErr());
    } else {
      command.getErr().println("takt: " + message);
    }
    command.getErr().flush();
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Null for an exception that no mistake of the user's and no fault of the cluster explains. */
  private static @Nullable String messageForUser(Throwable e) {
    if (e instanceof UncheckedIOException && e.getCause() != null) {
      return messageForUser(e.getCause());
    } else if (e instanceof NoSuchFileException missing) {
      return "there is no file " + missing.getFile();
    } else if (e instanceof AccessDeniedException denied) {
      return "this user may not open " + denied.getFile();
    }
    // All of Takt's own exception types carry a message for the user.
    boolean expected =
        e instanceof TaktException
            || e instanceof IllegalArgumentException
            || e instanceof IOException
            || e.getClass().getName().startsWith("takt.");
    return expected ? e.getMessage() : null;
  }
}
