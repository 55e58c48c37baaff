package takt.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;
import takt.runtime.ParameterFiles;

/** {@code takt set}. */
@Command(
    name = "set",
    description = "Sets a running job's parameter, and prints the first batch that has the value.")
@SuppressWarnings("NullAway.Init")
public final class SetCommand extends JobCommand {
  @Parameters(index = "0", paramLabel = "PARAMETER", description = "Its name in the job.")
  String parameter;

  @Parameters(index = "1", arity = "0..1", paramLabel = "JSON", description = "The value.")
  @Nullable String json;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "The value of a file parameter, of up to 64 MiB.")
  @Nullable Path file;

  @Override
  void run(TaktClient client) throws IOException {
    if (json != null && file == null) {
      print(Long.toString(client.setParameter(name, parameter, json)));
    } else if (json != null || file == null) {
      throw new IllegalArgumentException("give the value either as JSON or with --file");
    } else if (!Files.isRegularFile(file) || Files.size(file) > ParameterFiles.MAX_BYTES) {
      throw new IllegalArgumentException(file + " is not a file of up to 64 MiB");
    } else {
      print(Long.toString(client.setFile(name, parameter, Files.readAllBytes(file))));
    }
  }
}
