package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.CsvRows;
import takt.client.ExportFolder;
import takt.client.JobHistory;
import takt.client.JobReader;
import takt.client.OvertakenException;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.runtime.rows.Output;
import takt.server.replay.OfflineReplay;

/** {@code takt replay}. */
@Command(
    name = "replay",
    sortOptions = false,
    description = "Makes past batches again from their lineage, and confirms their digests.",
    footer =
        "%nIt runs the job's code in this process, which must reach the job's source and hold its state. It changes nothing.")
public final class ReplayCommand extends JobCommand {
  /** More than a job keeps layers of checkpoints. */
  private static final int MOST_TRIES = 32;

  @Option(
      names = "--from-batch",
      required = true,
      paramLabel = "A",
      order = 2,
      description = "The first batch to print.")
  long fromBatch;

  @Option(
      names = "--to-batch",
      paramLabel = "B",
      order = 3,
      description = "The last batch to print. Default: A.")
  @Nullable Long toBatch;

  @Option(
      names = "--output",
      paramLabel = "OUT",
      order = 4,
      description = "Prints this output's rows, instead of each batch's digest.")
  @Nullable String output;

  @Option(
      names = "--from",
      paramLabel = "FOLDER",
      order = 5,
      description = "An export of the job, to start from if the cluster has no nearer checkpoint.")
  @Nullable String from;

  @Mixin CsvOptions printing = new CsvOptions();

  @Override
  void run(TaktClient client) throws IOException {
    long last = requireNonNullElse(toBatch, fromBatch);
    if (fromBatch < 0 || last < fromBatch) {
      throw misuse("there are no batches " + fromBatch + " to " + last + "; they count up from 0");
    }
    ExportFolder export = from == null ? null : new ExportPlace(from).open();
    Path scratch = Files.createTempDirectory("takt-replay-");
    OutputStream out = new BufferedOutputStream(stdout());
    CommittedRejects rejects = new CommittedRejects(client, name);
    try (rejects) {
      replay(client, export, last, scratch, rejects, out);
    } catch (OutOfMemoryError e) {
      throw new TaktException(
          "the job's state does not fit in this process; give it more memory, as in TAKT_JAVA_OPTS=-Xmx40g",
          e);
    } finally {
      out.flush();
      FileUtils.deleteQuietly(scratch.toFile());
    }
    tell(
        name
            + ": batches "
            + fromBatch
            + " to "
            + last
            + " came out as they were committed"
            + rejects.doubt().map(doubt -> ", but " + doubt).orElse(""));
  }

  /** Starts anew from another checkpoint if one is lost. No batch has been printed then. */
  private void replay(
      TaktClient client,
      @Nullable ExportFolder export,
      long last,
      Path scratch,
      CommittedRejects rejects,
      OutputStream out)
      throws IOException {
    OfflineReplay.Listener printer = null;
    for (int tries = 1; ; tries++) {
      try (JobHistory history = client.history(name, this::notice)) {
        OfflineReplay replay = new OfflineReplay(history, export, fromBatch, last);
        if (printer == null) {
          printer =
              output == null ? digests(out) : rows(JobReader.outputOf(history.job(), output), out);
          printer = Output.REJECTS.equals(output) ? rejects.into(printer) : printer;
        }
        tell(name + ": replaying from " + replay.start());
        replay.run(
            scratch, printer, batch -> tellNowAndThen(() -> name + ": confirmed batch " + batch));
        return;
      } catch (OvertakenException e) {
        if (!e.isByLoss() || tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  private static OfflineReplay.Listener digests(OutputStream out) throws IOException {
    out.write("batch,records,digest,revision\n".getBytes(UTF_8));
    return (batch, records, digest, revision, rows) ->
        out.write(
            String.format(Locale.ROOT, "%d,%d,%016x,%d\n", batch, records, digest, revision)
                .getBytes(UTF_8));
  }

  private OfflineReplay.Listener rows(OutputSchema schema, OutputStream out) throws IOException {
    CsvRows csv = printing.rows(schema, out);
    csv.header().flush();
    RowReader row = new RowReader(schema);
    return (batch, records, digest, revision, rows) -> {
      for (byte[] bytes : rows) {
        for (row.open(bytes); row.next(); ) {
          csv.write(row);
        }
      }
      csv.flush();
    };
  }
}
