package takt.engine.coordinator.admission;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.ParameterChanges;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.Findings;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.recompute.TrialMessages.Variant;
import takt.runtime.ParameterFiles;
import takt.runtime.Program;
import takt.runtime.Skip;

/**
 * One request to set a parameter. The job's latest code checks the value, off the loop, and no
 * other code runs with it.
 */
public final class ParameterChange {
  private static final int MAX_CHARS = 64 << 10;

  private final LeaderTerm term;
  private final JobSupervisor job;
  private final String name;
  private final CompletableFuture<?> done;
  private final Code code;

  /** Whether the value is to be set, so that workers should open its file ahead. */
  private final boolean sets;

  /** Gets the value once it has passed the check, and a file's stand-in. */
  private final BiConsumer<String, String> checked;

  private ParameterChange(
      LeaderTerm term,
      JobSupervisor job,
      String name,
      CompletableFuture<?> done,
      boolean sets,
      BiConsumer<String, String> checked) {
    this.term = term;
    this.job = job;
    this.name = name;
    this.done = done;
    this.sets = sets;
    this.checked = checked;
    code = job.record().latestCode();
  }

  /**
   * @param tries see {@link takt.engine.coordinator.Admin#trying}
   */
  public static ParameterChange toSet(
      LeaderTerm term,
      JobSupervisor job,
      String name,
      ChangeToken token,
      boolean tries,
      CompletableFuture<Long> done) {
    int revision = job.record().latestCode().revision();
    BiConsumer<String, String> set =
        (value, standIn) ->
            job.setParameter(
                new ParameterChanges.Change(name, value, standIn, revision, token, done));
    Consumer<String> refuse =
        why ->
            done.completeExceptionally(
                new IllegalArgumentException(
                    "the job's code fails on its recent input with this value, so it is not set: "
                        + why));
    BiConsumer<String, String> tryFirst =
        (value, standIn) ->
            new TrialRequest(term, job)
                .before(
                    job.record(),
                    variant(revision, name, value),
                    () -> set.accept(value, standIn),
                    refuse);
    return new ParameterChange(term, job, name, done, true, tries ? tryFirst : set);
  }

  /** A request that only says what the value would do. */
  public static ParameterChange toTry(
      LeaderTerm term, JobSupervisor job, String name, CompletableFuture<Findings> done) {
    int revision = job.record().latestCode().revision();
    return new ParameterChange(
        term,
        job,
        name,
        done,
        false,
        (value, standIn) ->
            new TrialRequest(term, job).only(variant(revision, name, value), done::complete));
  }

  private static Variant variant(int revision, String name, String value) {
    return new Variant(revision, List.of(new Parameter(name, value, 0)));
  }

  /** The values that new code goes on with. Throws if it can neither take nor drop one. Blocks. */
  static List<Parameter> keptBy(Program program, String olderShape, List<Parameter> values) {
    Predicate<Parameter> ends =
        value ->
            Skip.ofParameter(value.name())
                .map(skip -> program.endsSkip(skip, olderShape))
                .orElseGet(() -> program.dropsParameter(value.name()));
    List<Parameter> kept = values.stream().filter(ends.negate()).toList();
    kept.forEach(p -> program.checkParameter(p.name(), p.json()));
    return kept;
  }

  public void setJson(String json) {
    if (json.length() > MAX_CHARS) {
      throw new IllegalArgumentException(
          "the value has " + json.length() + " characters; the limit is " + MAX_CHARS);
    }
    if (json.isEmpty() || StoredFile.isReference(json)) {
      throw new IllegalArgumentException("the value is not JSON; give a file with --file");
    }
    check(program -> program.checkNewParameter(name, json), () -> checked.accept(json, ""));
  }

  public void setFile(byte[] file) {
    if (file.length > ParameterFiles.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the file has " + file.length + " bytes; the limit is 64 MiB");
    }
    String[] standIn = {""};
    FileDelivery delivery = new FileDelivery(term, job, name);
    Consumer<String> stored = reference -> checked.accept(reference, standIn[0]);
    check(
        program -> {
          program.checkFile(name, file.clone());
          standIn[0] = Export.fileReference(file); // Here, since it would hold the loop up.
        },
        () -> {
          if (sets) {
            delivery.deliver(file, stored, done::completeExceptionally);
          } else {
            delivery.store(file, stored, done::completeExceptionally);
          }
        });
  }

  private void check(Consumer<Program> check, Runnable passed) {
    Program running = job.programOf(code);
    if (running != null) {
      call(() -> passes(running, check), passed);
      return;
    }
    JobSpec spec = job.record().spec().with(code);
    new JarBlocks(job.scope(), term.context().blocks())
        .fetch(
            code,
            jar ->
                call(
                    () -> {
                      try (LoadedJob loaded = term.context().loader().load(spec, jar)) {
                        return passes(loaded.program(), check);
                      }
                    },
                    passed));
  }

  private static boolean passes(Program program, Consumer<Program> check) {
    check.accept(program);
    return true;
  }

  private void call(Callable<Boolean> check, Runnable passed) {
    UserCodeCall.run(term, check, () -> null, yes -> passed.run(), done::completeExceptionally);
  }
}
