package takt.cli.jobs;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;
import takt.engine.meta.Tokens;

/** {@code takt token}. */
@Command(
    name = "token",
    description = "Makes, lists and revokes HTTP tokens with less power than the secret.",
    subcommands = {TokenCommand.Create.class, TokenCommand.Show.class, TokenCommand.Revoke.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommand {
  /** {@code takt token create}. */
  @Command(name = "create", description = "Prints a new token, which cannot be shown again.")
  public static final class Create extends ClientCommand {
    @Parameters(paramLabel = "TOKEN", description = "A name to list and revoke it by.")
    String name;

    @Option(names = "--read", description = "It may read the status, metrics, rows and state.")
    boolean reads;

    @Option(
        names = "--send",
        paramLabel = "JOB",
        description = "It may send input to the job of this name, and get its decisions.")
    @Nullable String job;

    @Override
    void run(TaktClient client) throws IOException {
      if (reads == (job != null)) {
        throw misuse("give either --read or --send JOB");
      }
      print(
          job == null
              ? client.tokens().createReader(name)
              : client.tokens().createSender(name, job));
    }
  }

  /** {@code takt token list}. */
  @Command(name = "list", description = "Prints each token's name and what it may do.")
  public static final class Show extends ClientCommand {
    @Override
    void run(TaktClient client) throws IOException {
      for (Tokens.Entry token : client.tokens().list().all()) {
        print(token.name() + (token.sendsTo().isEmpty() ? "\tread" : "\tsend " + token.sendsTo()));
      }
    }
  }

  /** {@code takt token revoke}. */
  @Command(
      name = "revoke",
      description =
          "Ends a token within 10 s. Only /metrics of a node without the metastore takes it longer.")
  public static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "TOKEN", description = "Its name.")
    String name;

    @Override
    void run(TaktClient client) {
      client.tokens().revoke(name);
      tell(name + ": revoked");
    }
  }
}
