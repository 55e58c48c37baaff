package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.admission.CodeTrial.Tried;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.coordinator.shadow.ShadowAdmission;
import takt.engine.job.Archiving;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.Descent;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.job.SinkTopics;
import takt.engine.job.Submission;
import takt.engine.log.Head;
import takt.engine.meta.MetastorePaths;
import takt.engine.migrations.EarlierFields;
import takt.engine.policy.Intervals;
import takt.engine.policy.SpaceTuning;
import takt.engine.policy.SpreadTuning;

/**
 * Admits a submitted job. It tries the code out, stores its jar, and only then writes the job's
 * record.
 */
public record JobAdmission(LeaderTerm term, Jobs jobs) {
  /** Leaves room for parameters and earlier code. */
  private static final int MAX_NEW_BYTES = JobRecord.MAX_BYTES / 2;

  /** All that the exported job may have held, and what its successor notes about it. */
  private static final int MAX_IMPORTED_BYTES = JobRecord.MAX_BYTES + 150_000;

  /** More than an entry's path takes of a write, and more than a write's conditions do. */
  private static final int OVERHEAD_BYTES = 1_000;

  public void submit(
      Submission submission, Consumer<String> notices, CompletableFuture<Void> done) {
    String name = submission.name();
    if (term.tombstones().has(name, ChangeToken.of(submission.token()))) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "this token has made a job "
                  + name
                  + ", which has been deleted; a new job needs a new token"));
      return;
    }
    if (term.reserved().containsValue(name)) {
      // Waits for the submission under way, since this may be a repeat of it, and it may yet be
      // refused.
      term.scope().after(Intervals.QUICK_LOOK_MS, () -> submit(submission, notices, done));
      return;
    }
    for (JobSupervisor job : jobs.all()) {
      if (job.record().spec().name().equals(name)) {
        answerForTakenName(submission, job.record(), done);
        return;
      }
    }
    if (term.jobs().size() + term.reserved().size() >= SpaceTuning.MOST_JOBS) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "the cluster has %d jobs, and takes at most %d; remove some that have ended with `takt delete`"
                  .formatted(term.jobs().size(), SpaceTuning.MOST_JOBS)));
      return;
    }
    int up = term.roster().seats(standing -> standing == Roster.Standing.UP).length;
    if (submission.settings().twin() == Settings.Twin.ON
        && (up < 2 || submission.settings().spread() == 1)) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "--twin on needs 2 workers or more; add some, or use --twin auto"));
      return;
    }
    ShadowAdmission shadow;
    try {
      shadow = ShadowAdmission.of(term, jobs, submission);
    } catch (IllegalArgumentException refusal) {
      done.completeExceptionally(refusal);
      return;
    }
    long id = JobSpec.newId(term.epoch(), term.scope().world().random());
    ExportImporter importer =
        submission.from() == null ? null : new ExportImporter(submission.from());
    Descent descent = importer == null ? null : importer.from().descent();
    boolean amongMany = term.activeJobs().count() >= SpreadTuning.FEW_JOBS;
    int keyGroups =
        amongMany
            ? JobSizing.keyGroupsAmongMany(term.roster())
            : JobSizing.keyGroups(term.roster());
    Code code =
        (importer == null
                ? Code.untried(submission.code(), submission.options(), 0)
                : Code.following(
                    importer.from().code().shape(), submission.code(), submission.options(), 0))
            .forLevelOf(term.roster());
    term.reserved().put(id, name);
    ArchiveChoice archive = new ArchiveChoice(submission);
    long askedAtMs = term.context().clock().millis();
    CodeTrial codeTrial = new CodeTrial(term, submission.jar());
    SubmittedValues values = new SubmittedValues(term, submission.values());
    AtomicBoolean keepsTime = new AtomicBoolean();
    List<Endpoint> otherSources =
        jobs.all().stream().map(job -> job.record().spec().source()).toList();
    Callable<Tried> trial =
        () -> {
          Settings asked =
              shadow != null
                  ? shadow.fit(submission.settings())
                  : importer == null ? submission.settings() : importer.fit(submission.settings());
          Settings settings =
              asked.keyGroups() == Settings.AUTOMATIC ? asked.withKeyGroups(keyGroups) : asked;
          term.context().loader().recallCuts(submission, otherSources);
          JobLoader.Pinned pinned = term.context().loader().pin(id, submission, code.semantics());
          if (importer != null && pinned.moved() != null) {
            importer.moveTo(pinned.moved());
          }
          Archiving archiving = archive.choose(term.context().loader(), pinned, id, askedAtMs);
          Tried tried =
              codeTrial.tryOut(
                  new JobSpec(
                          id,
                          name,
                          archive.withSemantics(code),
                          pinned.source(),
                          pinned.sink(),
                          settings,
                          descent)
                      .withArchiving(archiving),
                  submission.token(),
                  job -> {
                    keepsTime.set(job.program().feedsBack());
                    values.check(job.program());
                    if (importer != null) {
                      importer.check(job, pinned.source());
                      EarlierFields.requireFor(
                          submission, importer.from(), pinned.source(), term.context().loader());
                    }
                    try {
                      if (shadow != null) {
                        shadow.check(job, pinned.source());
                      }
                      job.source().checkStart(importer == null ? List.of() : importer.cuts());
                      job.source().notices().forEach(notices);
                    } catch (IOException e) {
                      throw new IllegalArgumentException(e.getMessage(), e);
                    }
                  });
          archive.check(tried, notices);
          if (importer != null) {
            importer.notices().forEach(notices);
            return tried.with(importer.takenOverBy(tried.spec().code()));
          }
          return asked.keyGroups() == Settings.AUTOMATIC ? sized(tried) : tried;
        };
    Consumer<IllegalArgumentException> refused =
        failure -> {
          term.reserved().remove(id);
          done.completeExceptionally(failure);
        };
    Consumer<Tried> admit =
        tried -> {
          var newcomer =
              new SinkTopics.Newcomer(
                  tried.spec(),
                  tried.traits(),
                  submission.from(),
                  importer == null ? List.of() : importer.cuts(),
                  keepsTime.get());
          new SinkTurns(term, refused)
              .beforeSubmit(
                  newcomer,
                  () ->
                      create(
                          tried,
                          importer,
                          archive,
                          values.over(
                              importer == null ? List.of() : importer.parameters(), tried.spec()),
                          done));
        };
    Consumer<Tried> next =
        shadow == null
            ? admit
            : tried ->
                shadow.join(
                    tried.spec(),
                    (spec, followed) ->
                        create(tried.with(spec), null, archive, values.over(followed, spec), done));
    codeTrial.run(
        trial,
        () -> null,
        tried -> values.storeFiles(tried.spec(), () -> next.accept(tried), refused),
        refused);
  }

  /** Lowers the number of key groups to what the lanes that the job needs can use. */
  private static Tried sized(Tried tried) {
    OptionalInt lanes = tried.lanes();
    int most = lanes.isEmpty() ? Settings.MAX_KEY_GROUPS : JobSizing.keyGroups(lanes.getAsInt());
    Settings settings = tried.spec().settings();
    return tried.with(
        tried.spec().with(settings.withKeyGroups(Math.min(most, settings.keyGroups()))));
  }

  private static void answerForTakenName(
      Submission submission, JobRecord holder, CompletableFuture<Void> done) {
    if (!submission.token().isEmpty() && submission.token().equals(holder.traits().token())) {
      done.complete(null);
    } else {
      done.completeExceptionally(
          new IllegalArgumentException(
              "there is a job named "
                  + submission.name()
                  + " already; choose another name, or remove that job and its output with `takt delete`"));
    }
  }

  private void create(
      Tried tried,
      @Nullable ExportImporter importer,
      ArchiveChoice archive,
      List<Parameter> values,
      CompletableFuture<Void> done) {
    JobSpec spec = tried.spec();
    JobRecord record =
        archive
            .withInherited(
                JobRecord.of(
                    spec,
                    tried.traits(),
                    new Fence(term.epoch(), 0),
                    importer == null ? JobState.RUNNING : JobState.IMPORTING))
            .withParameters(values);
    List<Metastore.Create> entries = archive.entriesOf(record, term.context().clock().millis());
    int sizeBytes = record.sizeBytes();
    int limitBytes = importer == null ? MAX_NEW_BYTES : MAX_IMPORTED_BYTES;
    if (sizeBytes > limitBytes) {
      term.reserved().remove(spec.id());
      done.completeExceptionally(
          new IllegalArgumentException(
              "the job's options, its values and its source's description take %d bytes; the limit is %d"
                  .formatted(sizeBytes, limitBytes)));
      return;
    }
    Optional<String> rival = archive.mustWinItsSinks() ? rivalOf(spec) : Optional.empty();
    if (rival.isPresent()) {
      term.reserved().remove(spec.id());
      done.completeExceptionally(
          new IllegalArgumentException(
              "job '%s' goes on in the same sinks, and each of the two could win one and fail; let it run, or delete it first, or give other sinks"
                  .formatted(rival.get())));
      return;
    }
    term.admitted().put(spec.id(), record);
    Consumer<List<Metastore.Create>> withLog =
        log -> store(record, Stream.concat(log.stream(), entries.stream()).toList(), done);
    if (importer == null || spec.beganEmpty()) {
      withLog.accept(
          List.of(
              new Metastore.Create(
                  MetastorePaths.head(spec.id()), Head.FORMAT.encode(Head.EMPTY))));
    } else {
      importer.found(term, record, withLog);
    }
  }

  /**
   * A job from the same export that is at work on several of these sinks. Each sink goes to the job
   * that first writes to it, and none waits for another.
   */
  private Optional<String> rivalOf(JobSpec spec) {
    List<Endpoint.Member> sinks = spec.sink().outsideParts();
    return Stream.concat(
            jobs.all().stream().map(JobSupervisor::record), term.admitted().values().stream())
        .filter(other -> other.state().isActive() || other.state() == JobState.IMPORTING)
        .map(JobRecord::spec)
        .filter(other -> Objects.equals(other.descent(), spec.descent()))
        .filter(other -> other.sink().outsideParts().stream().filter(sinks::contains).count() > 1)
        .map(JobSpec::name)
        .findFirst();
  }

  /** Entries that do not fit in the record's write go ahead of it, so no job ever lacks one. */
  private void store(JobRecord record, List<Metastore.Create> log, CompletableFuture<Void> done) {
    JobSpec spec = record.spec();
    String path = MetastorePaths.job(spec.name());
    byte[] bytes = JobRecord.FORMAT.encode(record);
    long logBytes = log.stream().mapToLong(entry -> entry.data().length + OVERHEAD_BYTES).sum();
    if (logBytes + bytes.length + 2 * OVERHEAD_BYTES > Metastore.MAX_WRITE_BYTES) {
      Metastore.Create first = log.get(0);
      term.write(
          List.of(first),
          first.path(),
          first.data(),
          () -> store(record, log.subList(1, log.size()), done));
      return;
    }
    List<Metastore.Change> changes = new ArrayList<>(log);
    changes.add(new Metastore.Create(path, bytes));
    changes.add(term.tombstones().lift(spec.id()));
    term.write(
        changes,
        path,
        bytes,
        () -> {
          term.reserved().remove(spec.id());
          term.admitted().remove(spec.id());
          jobs.add(term, record, 0);
          term.context().events().add(ClusterView.Kind.JOB, spec.name(), "submitted");
          done.complete(null);
        });
  }
}
