package takt.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.JobResult;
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

  @ArgGroup(exclusive = false)
  @Nullable Result result;

  static final class Result {
    @Option(
        names = "--from-job",
        required = true,
        paramLabel = "NAME",
        description = "Takes the row that this finished iterative job wrote about its last model.")
    String job;

    @Option(names = "--output", paramLabel = "NAME", description = "If that job has several.")
    @Nullable String output;

    @Option(names = "--column", paramLabel = "NAME", description = "Takes only this column.")
    @Nullable String column;

    @Option(names = "--as-file", description = "Gives that JSON to a file parameter.")
    boolean asFile;
  }

  @Override
  void run(TaktClient client) throws IOException {
    if (Stream.of(json, file, result).filter(Objects::nonNull).count() != 1) {
      throw misuse("give the value either as JSON, with --file or with --from-job");
    }
    if (result != null) {
      JobResult row = new JobResult(result.job, result.output, result.column, result.asFile);
      print(Long.toString(row.setAs(client, name, parameter)));
    } else if (file == null) {
      print(Long.toString(client.setParameter(name, parameter, Objects.requireNonNull(json))));
    } else if (!Files.isRegularFile(file) || Files.size(file) > ParameterFiles.MAX_BYTES) {
      throw new IllegalArgumentException(file + " is not a file of up to 64 MiB");
    } else {
      print(Long.toString(client.setFile(name, parameter, Files.readAllBytes(file))));
    }
  }
}
