package takt.cli.jobs;

import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.TaktClient;
import takt.engine.job.Export;

/** {@code takt export}. */
@Command(
    name = "export",
    sortOptions = false,
    description =
        "Copies a job's latest checkpoint to a folder or a bucket, for 'submit --from' or 'replay --from'.",
    footer = "%nTo move a job, 'takt stop' it first: its checkpoint is then at its last batch.")
@SuppressWarnings("NullAway.Init")
public final class ExportCommand extends JobCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      order = 2,
      description = "A folder that is missing or empty, or s3://BUCKET/PREFIX.")
  String folder;

  @Override
  void run(TaktClient client) throws IOException {
    Export export = new ExportPlace(folder).write(client, name, this::notice);
    long first = export.descent().firstBatch();
    tell(
        String.format(
            Locale.ROOT,
            "%s: exported the state after batch %d (%,d bytes) to %s; a job that starts from it goes on at batch %d",
            name,
            first - 1,
            export.stateBytes(),
            folder,
            first));
    print(Long.toString(first));
  }
}
