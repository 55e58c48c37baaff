package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Source;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.coordinator.AdminRequests;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.Spread;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.Code;
import takt.engine.job.Descent;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.log.Head;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.Intervals;
import takt.engine.policy.SpreadTuning;
import takt.runtime.Activity;
import takt.runtime.OutputSchema;
import takt.runtime.Program;
import takt.store.BlockId;
import takt.store.placement.Shelves;

/**
 * Admits a submitted job or an upgrade. It tries the code out, stores its jar, and only then writes
 * the job's record.
 */
public record JobAdmission(LeaderTerm term) {
  private record Tried(JobSpec spec, JobRecord.Traits traits, OptionalInt lanes) {
    Tried with(JobSpec next) {
      return new Tried(next, traits, lanes);
    }

    /** Lowers the number of key groups to what the lanes that the job needs can use. */
    Tried sized() {
      int most = lanes.isEmpty() ? Settings.MAX_KEY_GROUPS : JobSizing.keyGroups(lanes.getAsInt());
      Settings settings = spec.settings();
      return with(spec.with(settings.withKeyGroups(Math.min(most, settings.keyGroups()))));
    }
  }

  public void submit(Submission submission, CompletableFuture<Void> done) {
    String name = submission.name();
    if (term.reserved().containsValue(name)) {
      // Waits for the submission under way, since this may be a repeat of it, and it may yet be
      // refused.
      term.scope().after(Intervals.QUICK_LOOK_MS, () -> submit(submission, done));
      return;
    }
    for (JobSupervisor job : term.jobs()) {
      if (job.record().spec().name().equals(name)) {
        answerForTakenName(submission, job.record(), done);
        return;
      }
    }
    int up = term.roster().seats(standing -> standing == Roster.Standing.UP).length;
    if (submission.settings().twin() == Settings.Twin.ON
        && (up < 2 || submission.settings().spread() == 1)) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "--twin on needs 2 workers or more; add some, or use --twin auto"));
      return;
    }
    long id = JobSpec.newId(term.epoch(), term.scope().world().random());
    ExportImporter importer =
        submission.from() == null ? null : new ExportImporter(submission.from());
    Descent descent = importer == null ? null : importer.from().descent();
    boolean amongMany = Spread.activeJobs(term).size() >= SpreadTuning.FEW_JOBS;
    int keyGroups =
        amongMany
            ? JobSizing.keyGroupsAmongMany(term.roster())
            : JobSizing.keyGroups(term.roster());
    Code code =
        importer == null
            ? Code.untried(submission.code(), submission.options(), 0)
            : Code.following(
                importer.from().code().shape(), submission.code(), submission.options(), 0);
    term.reserved().put(id, name);
    Callable<Tried> trial =
        () -> {
          Settings asked =
              importer == null ? submission.settings() : importer.fit(submission.settings());
          Settings settings =
              asked.keyGroups() == Settings.AUTOMATIC ? asked.withKeyGroups(keyGroups) : asked;
          JobLoader.Pinned pinned = term.context().loader().pin(id, submission);
          Tried tried =
              tryOut(
                  new JobSpec(id, name, code, pinned.source(), pinned.sink(), settings, descent),
                  submission.jar(),
                  submission.token(),
                  job -> {
                    if (importer != null) {
                      importer.check(job, pinned.source());
                    }
                    try {
                      job.source()
                          .checkStart(importer == null ? List.of() : importer.from().cuts());
                    } catch (IOException e) {
                      throw new IllegalArgumentException(e.getMessage(), e);
                    }
                  });
          return asked.keyGroups() == Settings.AUTOMATIC ? tried.sized() : tried;
        };
    prepare(
        trial,
        () -> null,
        submission.jar(),
        tried -> create(tried, importer, done),
        failure -> {
          term.reserved().remove(id);
          done.completeExceptionally(failure);
        });
  }

  public void upgrade(
      JobSupervisor job,
      String name,
      byte[] jar,
      Map<String, String> options,
      CompletableFuture<Void> done) {
    JobRecord old = job.record();
    requireUpgradable(old);
    JobSpec next =
        old.spec()
            .with(
                Code.following(
                    old.spec().code().shape(), name, options, old.latestCode().revision() + 1));
    RecentInput.find(
        term, old, input -> upgrade(job, old, next, jar, new UpgradeTrial(term, old, input), done));
  }

  private void upgrade(
      JobSupervisor job,
      JobRecord old,
      JobSpec next,
      byte[] jar,
      UpgradeTrial onInput,
      CompletableFuture<Void> done) {
    Code from = old.spec().code();
    AtomicBoolean sharesState = new AtomicBoolean();
    Callable<Tried> trial =
        () ->
            fitOutputs(
                old,
                jar,
                tryOut(
                    next,
                    jar,
                    old.traits().token(),
                    loaded -> {
                      Program program = loaded.program();
                      program.checkUpgrade(from.shape());
                      var unused =
                          OutputSchema.afterUpgrade(old.traits().outputs(), program.outputs());
                      Parameter.valuesAt(old.parameters(), Long.MAX_VALUE)
                          .forEach(program::checkParameter);
                      onInput.check(loaded);
                      sharesState.set(
                          program.sharesStateWith(from.shape(), from.stages())
                              && from.semantics() == next.code().semantics()
                              && !loaded.bringsConnectors());
                    }));
    prepare(
        trial,
        onInput::activity,
        jar,
        tried -> {
          Runnable withAStop = () -> replace(job, old, tried, done);
          LiveUpgrade.Request live =
              new LiveUpgrade.Request(
                  from,
                  tried.spec().code(),
                  record -> record.withOutputs(tried.traits().outputs()),
                  () -> done.complete(null),
                  withAStop);
          Preloading.run(
              term,
              job.record(),
              tried.spec(),
              sharesState.get() && keepsSink(old, tried)
                  ? () -> job.upgrades().begin(live)
                  : withAStop);
        },
        done::completeExceptionally);
  }

  /** Blocks. It comes after all checks, since it may change the sinks. */
  private Tried fitOutputs(JobRecord old, byte[] jar, Tried tried) throws IOException {
    JobSpec spec = tried.spec();
    UpgradedOutputs next =
        UpgradedOutputs.of(old, tried.traits().outputs(), term.context().loader(), spec, jar);
    return new Tried(
        spec.with(new JobLoader.Pinned(spec.source(), next.sink())),
        old.withOutputs(next.outputs()).traits(),
        tried.lanes());
  }

  private static void replace(
      JobSupervisor job, JobRecord old, Tried tried, CompletableFuture<Void> done) {
    job.change(
        record -> {
          requireUpgradable(record);
          if (!record.latestCode().equals(old.latestCode())) {
            throw new IllegalArgumentException("the job was upgraded meanwhile; try again");
          }
          if (record.spec().loginHash() != old.spec().loginHash()) {
            throw new IllegalArgumentException("the job was reconnected meanwhile; try again");
          }
          Code code = tried.spec().code();
          JobRecord wider =
              record
                  .withSpec(
                      record
                          .spec()
                          .with(new JobLoader.Pinned(old.spec().source(), tried.spec().sink())))
                  .withOutputs(tried.traits().outputs());
          if (record.state() == JobState.RUNNING) {
            return wider.withCode(record.spec().code(), code).withState(JobState.STOPPING, "");
          }
          // Unless it is settled, the old code still has batches to replay, which it does when the
          // job is resumed.
          boolean settled =
              record.state() == JobState.STOPPED || record.originMs() == JobRecord.NO_ORIGIN;
          return settled ? wider.withCode(code, null) : wider.withCode(record.spec().code(), code);
        },
        done);
  }

  /**
   * Whether the sinks stay as they are. Only then can the upgrade be live, since running publishers
   * cannot take other columns.
   */
  private static boolean keepsSink(JobRecord old, Tried tried) {
    return !old.spec().sink().isOutside()
        || (tried.spec().sink().equals(old.spec().sink())
            && tried.traits().outputs().equals(old.traits().outputs()));
  }

  private static void requireUpgradable(JobRecord record) {
    AdminRequests.requireState(
        record, JobState.RUNNING, JobState.STOPPED, JobState.FAILED, JobState.CANCELLED);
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

  /** Blocks. */
  private Tried tryOut(JobSpec spec, byte[] jar, String token, Consumer<LoadedJob> check)
      throws IOException {
    try (LoadedJob job = term.context().loader().load(spec, jar)) {
      Program program = job.program();
      check.accept(job);
      Source source = job.source();
      if (program.iterates() && !source.bounded()) {
        throw new IllegalArgumentException(
            "an iterative job loads all its input first, and "
                + spec.source().label()
                + " never ends; give it a bounded source");
      }
      JobRecord.Traits traits =
          new JobRecord.Traits(
              program.outputs(),
              program.iterates(),
              source.paced(),
              source.bounded(),
              term.context().clock().millis(),
              token,
              source.identity(),
              source.cutsRepeatably());
      if (spec.settings().twin() == Settings.Twin.ON && !traits.allowsTwins()) {
        throw new IllegalArgumentException(
            "--twin on needs a job that runs by the clock, on a source that always cuts its batches alike; use --twin auto");
      }
      Code code = spec.code();
      return new Tried(
          spec.with(code.withShape(program.shape(), program.stages(program.firstCarry()))),
          traits,
          JobSizing.lanes(job));
    }
  }

  private void prepare(
      Callable<Tried> trial,
      Supplier<@Nullable Activity> activity,
      byte[] jar,
      Consumer<Tried> ready,
      Consumer<IllegalArgumentException> refused) {
    UserCodeCall.run(term, trial, activity, tried -> storeJar(tried, jar, ready), refused);
  }

  private void storeJar(Tried tried, byte[] jar, Consumer<Tried> ready) {
    if (jar.length == 0) {
      ready.accept(tried);
      return;
    }
    Code code = tried.spec().code();
    RandomGenerator random = term.scope().world().random();
    BlockId id =
        new BlockId(
            tried.spec().id(),
            new Fence(term.epoch(), 0),
            BlockId.Kind.CODE,
            code.revision(),
            Shelves.wide(random.nextInt(SpreadTuning.MIN_KEY_GROUPS)),
            random.nextInt(1 << 30));
    new JarBlocks(term.scope(), term.context().blocks())
        .store(
            jar, id, blocks -> ready.accept(tried.with(tried.spec().with(code.withJar(blocks)))));
  }

  private void create(
      Tried tried, @Nullable ExportImporter importer, CompletableFuture<Void> done) {
    JobSpec spec = tried.spec();
    JobRecord record =
        new JobRecord(
            spec,
            tried.traits(),
            new Fence(term.epoch(), 0),
            importer == null ? JobState.RUNNING : JobState.IMPORTING,
            "",
            null,
            JobRecord.NO_ORIGIN,
            0,
            importer == null ? List.of() : importer.from().parameters(),
            List.of(),
            null,
            List.of());
    byte[] bytes = JobRecord.FORMAT.encode(record);
    int sizeBytes = bytes.length + (importer == null ? 0 : importer.lineage(0).length);
    if (sizeBytes > JobSupervisor.MAX_RECORD_BYTES / 2) {
      term.reserved().remove(spec.id());
      done.completeExceptionally(
          new IllegalArgumentException(
              "the job's options and its source's description take "
                  + sizeBytes
                  + " bytes; the limit is "
                  + JobSupervisor.MAX_RECORD_BYTES / 2));
      return;
    }
    if (importer == null) {
      store(
          record,
          List.of(
              new Metastore.Create(MetastorePaths.head(spec.id()), Head.FORMAT.encode(Head.EMPTY))),
          done);
    } else {
      importer.found(term, record, log -> store(record, log, done));
    }
  }

  private void store(JobRecord record, List<Metastore.Change> log, CompletableFuture<Void> done) {
    JobSpec spec = record.spec();
    String path = MetastorePaths.job(spec.name());
    byte[] bytes = JobRecord.FORMAT.encode(record);
    List<Metastore.Change> changes = new ArrayList<>(log);
    changes.add(new Metastore.Create(path, bytes));
    term.write(
        changes,
        path,
        bytes,
        () -> {
          term.reserved().remove(spec.id());
          term.add(record, 0);
          term.context().events().add(ClusterView.Kind.JOB, spec.name(), "submitted");
          done.complete(null);
        });
  }
}
