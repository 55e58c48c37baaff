package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import takt.client.Api;
import takt.client.JobResult;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.Findings;
import takt.runtime.ParameterFiles;

/** {@code takt set}. */
@Command(
    name = "set",
    description = {
      "Sets a running job's parameter, and prints the first batch that has the value.",
      "A value that makes the job's code throw on recent input is refused."
    })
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

  @Option(
      names = "--try",
      description = "Sets nothing, and says how many recent rows the value would change.")
  boolean onlyTries;

  @Option(names = "--no-try", description = "Sets the value without trying it on recent input.")
  boolean untried;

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
    if (onlyTries && untried) {
      throw misuse("give either --try or --no-try");
    }
    Api.Trial value = value(client);
    if (onlyTries) {
      report(client.tryValue(name, parameter, value));
    } else if (value.file() != null) {
      print(Long.toString(client.setFile(name, parameter, value.file(), !untried)));
    } else {
      print(
          Long.toString(
              client.setParameter(
                  name, parameter, Objects.requireNonNull(value.json()), !untried)));
    }
  }

  private Api.Trial value(TaktClient client) throws IOException {
    if (result != null) {
      String row =
          new JobResult(result.job, result.output, result.column, result.asFile).json(client);
      return result.asFile ? new Api.Trial(null, row.getBytes(UTF_8)) : new Api.Trial(row, null);
    }
    if (file == null) {
      return new Api.Trial(json, null);
    }
    if (!Files.isRegularFile(file) || Files.size(file) > ParameterFiles.MAX_BYTES) {
      throw new IllegalArgumentException(file + " is not a file of up to 64 MiB");
    }
    return new Api.Trial(null, Files.readAllBytes(file));
  }

  private void report(Findings found) throws IOException {
    if (!found.untried().isEmpty()) {
      throw new TaktException("the value cannot be tried, since " + found.untried());
    }
    if (found.lastBatch() >= 0) {
      print(
          "%d of %d rows would change, in batches %d to %d with %d records; %d more would be rejected"
              .formatted(
                  found.changedRows(),
                  found.rows(),
                  found.firstBatch(),
                  found.lastBatch(),
                  found.records(),
                  Math.max(0, found.newRejects())));
    }
    if (!found.failure().isEmpty()) {
      throw new TaktException("the job's code would fail with this value: " + found.failure());
    }
  }
}
