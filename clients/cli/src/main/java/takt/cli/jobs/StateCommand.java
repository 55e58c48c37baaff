package takt.cli.jobs;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.Json;
import takt.client.KeyState;
import takt.client.TaktClient;

/** {@code takt state}. */
@Command(
    name = "state",
    description = "Prints one key's state as JSON, as of the job's last commit.")
@SuppressWarnings("NullAway.Init")
public final class StateCommand extends JobCommand {
  @Parameters(
      index = "0",
      paramLabel = "STATE",
      description = "The name of a state, a list or a map in the job.")
  String state;

  @Parameters(
      index = "1",
      paramLabel = "KEY",
      description = "A number, a text without quotes, or a record as JSON.")
  String key;

  @Option(
      names = "--checkpoint",
      description =
          "As of the latest checkpoint instead, which is older, but is there at once and at any size.")
  boolean checkpoint;

  @Override
  void run(TaktClient client) throws IOException {
    Json.writeLine(
        checkpoint
            ? KeyState.readCheckpoint(client, name, state, key, this::notice)
            : KeyState.read(client, name, state, key, this::notice),
        stdout());
  }
}
