package takt.cli.jobs;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.cli.text.Milliseconds;
import takt.client.ExportFolder;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.Export;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.server.job.Addresses;

/** {@code takt submit}. */
@Command(name = "submit", sortOptions = false, description = "Starts a job.")
@SuppressWarnings("NullAway.Init")
public final class SubmitCommand extends JobCommand {
  @Mixin CodeOptions code;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "SRC",
      order = 2,
      description = "synthetic:PROFILE.json, files:DIR or kafka://HOST:PORT/TOPIC?format=json.")
  String source;

  @Option(
      names = "--sink",
      paramLabel = "SINK",
      order = 3,
      description = "store (the default), discard or kafka://HOST:PORT/TOPIC?format=json.")
  @Nullable String sink;

  @Option(
      names = "--from",
      paramLabel = "FOLDER",
      order = 4,
      description =
          "Goes on from what 'takt export' wrote, with the same source. JOB may then be left out.")
  @Nullable Path from;

  @Option(
      names = "--wait",
      order = 4,
      description = "Returns when the job has ended, and fails unless it has finished.")
  boolean wait;

  @Option(
      names = "--batch",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "The batch interval, 1ms to 1d. Default: 100ms.")
  @Nullable Long intervalMs;

  @Option(
      names = "--group",
      paramLabel = "N",
      description =
          "Batches that are planned at once; 1 sends no plan ahead. Default: tunes itself.")
  @Nullable Integer group;

  @Option(
      names = "--checkpoint",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "The time between checkpoints. Default: by how long a replay would take.")
  @Nullable Long checkpointMs;

  @Option(
      names = "--retain",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "How long output is kept at least. Default: 1d.")
  long retainMs = Settings.DEFAULT.retainMs();

  @Option(
      names = "--key-groups",
      paramLabel = "N",
      description =
          "A power of two that bounds how far the job can spread. Default: by the cluster's size.")
  @Nullable Integer keyGroups;

  @Option(
      names = "--shuffle",
      paramLabel = "WAY",
      description = "direct, grid or automatic (the default).")
  Settings.Shuffling shuffling = Settings.DEFAULT.shuffling();

  @Option(
      names = "--full-recovery",
      description =
          "Keeps no shuffled data, so a lost worker rebuilds all state and not only its own.")
  boolean fullRecovery;

  @Override
  void run(TaktClient client) throws IOException {
    ExportFolder folder = from == null ? null : ExportFolder.open(from);
    Export export = folder == null ? null : folder.export();
    Settings settings =
        new Settings(
            requireNonNullElse(
                intervalMs, export == null ? Settings.DEFAULT.intervalMs() : export.intervalMs()),
            (int) orAutomatic("--group", group),
            (int) orAutomatic("--key-groups", keyGroups),
            orAutomatic("--checkpoint", checkpointMs),
            retainMs,
            shuffling,
            !fullRecovery);
    Path here = Path.of("").toAbsolutePath();
    ExportFolder codeFrom = code.isGiven() ? null : folder;
    Submission submission =
        new Submission(
            name,
            codeFrom == null ? code.name() : codeFrom.export().code().name(),
            codeFrom == null ? code.jar() : codeFrom.jar(),
            code.options(),
            Addresses.absolute(source, here),
            Addresses.absolute(requireNonNullElse(sink, "store"), here),
            settings);
    if (folder == null) {
      client.submit(submission);
      tell(name + ": submitted");
    } else {
      requireWhatExportsLack(folder.export());
      client.submit(submission, folder, this::notice);
      tell(name + ": submitted; it goes on at batch " + folder.export().descent().firstBatch());
    }
    if (wait) {
      JobStatus job = awaitEnd(client);
      if (job.state() != JobState.FINISHED) {
        throw new TaktException(
            "job '"
                + name
                + "' was "
                + job.stateName()
                + " before its end; 'takt resume' goes on with it");
      }
    }
  }

  /** A default in the place of what the exported job was given would change the output unseen. */
  private void requireWhatExportsLack(Export export) {
    List<String> missing = new ArrayList<>(export.code().options());
    missing.removeAll(code.options().keySet());
    if (!missing.isEmpty() && !code.isGiven()) {
      throw misuse(
          "the exported job had the options "
              + missing
              + ", whose values an export does not hold; give each again with --option");
    }
    if (sink == null && !export.sink().equals("store")) {
      throw misuse(
          "the exported job's sink was "
              + export.sink()
              + "; say with --sink where this one's output goes");
    }
  }

  private long orAutomatic(String option, @Nullable Number given) {
    if (given != null && given.longValue() < 1) {
      throw misuse(option + " is " + given + "; give 1 or more, or leave it out");
    }
    return given == null ? Settings.AUTOMATIC : given.longValue();
  }
}
