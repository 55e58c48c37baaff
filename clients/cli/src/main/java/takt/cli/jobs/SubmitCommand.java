package takt.cli.jobs;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.ExportFolder;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.commands.SettingsOptions;
import takt.engine.job.Export;
import takt.engine.job.ExportedSinks;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.job.TentativeChange;
import takt.s3.S3Address;
import takt.server.source.SeedProvider;

/** {@code takt submit}. */
@Command(name = "submit", sortOptions = false, description = "Starts a job.")
@SuppressWarnings("NullAway.Init")
public final class SubmitCommand extends JobCommand {
  @Mixin CodeOptions code;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "[NAME=]SRC",
      order = 2,
      description =
          "synthetic:PROFILE.json, files:DIR, parquet:PLACE, job:NAME/OUTPUT or kafka://HOST:PORT/TOPIC?format=json. Give it once for each of the job's sources.")
  List<String> sources;

  @Option(
      names = "--seed",
      paramLabel = "NAME=SRC",
      order = 2,
      description =
          "A source that is read whole before any other's records, and is then no longer needed.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--sink",
      paramLabel = "[OUTPUT=]SINK",
      order = 3,
      description =
          "store (the default), discard, parquet:PLACE or kafka://HOST:PORT/TOPIC?format=json. Without OUTPUT, it takes the outputs that have no sink of their own.")
  List<String> sinks = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "FOLDER",
      order = 4,
      description =
          "Goes on from what 'takt export' wrote, or from an archive, with the same source. It may be s3://BUCKET/PREFIX. JOB may then be left out.")
  @Nullable String from;

  @Option(
      names = "--output-order",
      paramLabel = "OUTPUT",
      split = ",",
      order = 4,
      description =
          "The order in which a jar's sink has its outputs, for an export that does not say.")
  List<String> outputOrder = new ArrayList<>();

  // Gains a job that outlives its cluster. Off because it needs a bucket. Turn it on for any job
  // whose state matters. See journal/decisions/archive.md.
  @Option(
      names = "--archive",
      paramLabel = "s3://BUCKET/PREFIX",
      order = 4,
      description = "Keeps all that the job needs to go on in an object store.")
  @Nullable String archive;

  @Option(
      names = "--original-stopped",
      order = 4,
      description =
          "Says that the archived job's cluster is stopped for good. A restore needs that if no source has stored cuts.")
  boolean originalStopped;

  /** What a job did with a change that its archive has only as tentative. */
  enum LastChange {
    KEPT,
    WITHDRAWN
  }

  @Option(
      names = "--last-change",
      paramLabel = "kept|withdrawn",
      order = 4,
      description = "Says what became of the archived job's last change, if the submit asks.")
  @Nullable LastChange lastChange;

  @Option(
      names = "--shadow-of",
      paramLabel = "NAME",
      order = 4,
      description =
          "Runs the job behind a live one, on the same sources, batches and parameters, and without a sink. See 'takt compare' and 'takt promote'.")
  @Nullable String shadowOf;

  @Option(
      names = "--wait",
      order = 4,
      description = "Returns when the job has ended, and fails unless it has finished.")
  boolean wait;

  @Mixin ValueOptions values;

  @Mixin SettingsOptions settings;

  @Override
  void run(TaktClient client) throws IOException {
    ExportFolder folder = openExport();
    Map<String, String> namedSources = byName("--source", sources);
    for (Map.Entry<String, String> seed : byName("--seed", seeds).entrySet()) {
      if (namedSources.put(seed.getKey(), SeedProvider.SPENT + seed.getValue()) != null) {
        throw misuse("each --seed needs the name of a source that has no --source");
      }
    }
    String source = requireNonNullElse(namedSources.remove(""), "");
    Map<String, String> namedSinks = byName("--sink", sinks);
    String sink = requireNonNullElse(namedSinks.remove(""), "store");
    ExportFolder codeFrom = code.isGiven() ? null : folder;
    Submission submission =
        new Submission(
                name,
                codeFrom == null ? code.name() : codeFrom.export().code().name(),
                codeFrom == null ? code.jar() : codeFrom.jar(),
                code.options(),
                source,
                sink,
                folder == null
                    ? settings.settings(usualIntervalMs(client))
                    : settingsAfter(folder.export()))
            .withArchive(archive == null ? "" : S3Address.parse(archive).toString())
            .withOriginalStopped(originalStopped)
            .withSources(namedSources)
            .withSinks(namedSinks)
            .withValues(values.read())
            .shadowing(requireNonNullElse(shadowOf, ""));
    if (folder == null) {
      client.submit(submission, this::notice);
      if (shadowOf == null) {
        tell(name + ": submitted");
        new WarmUpWait(client, name, this::tell).await();
      } else {
        tell(name + ": submitted; 'takt status' shows when it is level with " + shadowOf);
      }
    } else {
      requireWhatExportsLack(folder.export());
      client.submit(submission, folder, this::notice);
      tell(name + ": submitted; it goes on at batch " + folder.export().descent().firstBatch());
      if (folder.export().growth() != null) {
        tellOfArchive(client.job(name).archive());
      }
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

  private long usualIntervalMs(TaktClient client) {
    return (shadowOf == null
            ? Settings.DEFAULT
            : client.catalog().jobOrThrow(shadowOf).spec().settings())
        .intervalMs();
  }

  private @Nullable ExportFolder openExport() throws IOException {
    ExportFolder folder = from == null ? null : new ExportPlace(from).open();
    if (lastChange != null) {
      if (folder == null) {
        throw misuse("--last-change is about an archive, so it needs --from");
      }
      if (lastChange == LastChange.WITHDRAWN && !TentativeChange.isInDoubt(folder.export())) {
        notice("the archive has no change in doubt, so --last-change takes none back");
      }
      folder = folder.withLastChange(lastChange == LastChange.KEPT);
    }
    if (outputOrder.isEmpty()) {
      return folder;
    }
    if (folder == null) {
      throw misuse("--output-order is about an export, so it needs --from");
    }
    return new ExportFolder(
        folder.store(), new ExportedSinks(folder.export()).inOrder(outputOrder));
  }

  private Settings settingsAfter(Export export) {
    return export.growth() == null
        ? settings.settings(export.intervalMs())
        : settings.over(export.growth().settings());
  }

  private void tellOfArchive(JobStatus.@Nullable Archive kept) {
    tell(
        name
            + (kept == null
                ? ": it keeps no archive, as it has no --archive"
                : ": its archive is " + kept.address()));
  }

  /** A default in the place of what the exported job was given would change the output unseen. */
  private void requireWhatExportsLack(Export export) {
    Optional<String> refusal =
        export.code().refusalOf(code.options().keySet(), option -> !code.isGiven());
    if (refusal.isPresent()) {
      throw misuse(refusal.get());
    }
    if (sinks.isEmpty()
        ? !export.sink().equals("store")
        : new ExportedSinks(export).needSinkWithoutName(byName("--sink", sinks).keySet())) {
      throw misuse(
          "the exported job's sink was "
              + export.sink()
              + "; say with --sink where this one's output goes"
              + (sinks.isEmpty()
                  ? ""
                  : ", also that of the sink without a name, which may be store"));
    }
  }
}
