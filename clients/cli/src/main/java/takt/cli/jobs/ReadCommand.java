package takt.cli.jobs;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.BatchExport;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.RowExport;
import takt.client.TaktClient;
import takt.runtime.OutputSchema;

/** {@code takt read}. */
@Command(
    name = "read",
    sortOptions = false,
    description = "Prints a job's committed output, or its batches, as CSV.")
public final class ReadCommand extends JobCommand {
  private static final int MAX_THREADS = 8;

  @Option(
      names = "--output",
      paramLabel = "OUT",
      order = 2,
      description = "Prints this output's rows, batch after batch.")
  @Nullable String output;

  @Option(
      names = "--batches",
      order = 3,
      description = "Prints each batch's records, digest and times instead.")
  boolean batches;

  @Option(
      names = "--from-batch",
      paramLabel = "B",
      order = 4,
      description = "The first batch to print. Default: the job's first.")
  @Nullable Long fromBatch;

  @Option(
      names = "--follow",
      order = 5,
      description = "Prints batches as they are committed, until the job ends.")
  boolean follow;

  @Mixin CsvOptions csv = new CsvOptions();

  @Override
  void run(TaktClient client) throws IOException {
    if (batches == (output != null)) {
      throw misuse("give either --output OUT or --batches");
    }
    Reading reading =
        Reading.from(fromBatch != null ? fromBatch : firstBatch(client))
            .following(follow)
            .noticing(this::notice);
    try (JobReader reader = client.read(name, batches ? reading.withoutRows() : reading)) {
      if (output == null) {
        BatchExport.run(reader, stdout());
      } else {
        OutputSchema schema = reader.output(output);
        csv.rows(schema, stdout()).header().flush();
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        new RowExport(reader, schema, out -> csv.rows(schema, out), stdout()).run(threads);
      }
    }
  }

  private long firstBatch(TaktClient client) {
    long first = client.catalog().jobOrThrow(name).spec().firstBatch();
    if (first > 0) {
      notice("job '" + name + "' started from an export, so its first batch is " + first);
    }
    return first;
  }
}
