package takt.engine.coordinator.admission;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.ParameterChanges;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.runtime.Program;
import takt.runtime.Skip;

/**
 * One request to set a parameter. The job's latest code checks the value, off the loop, and no
 * other code runs with it.
 */
public final class ParameterChange {
  private final LeaderTerm term;
  private final JobSupervisor job;
  private final String name;
  private final ChangeToken token;
  private final CompletableFuture<Long> done;
  private final Code code;

  public ParameterChange(
      LeaderTerm term,
      JobSupervisor job,
      String name,
      ChangeToken token,
      CompletableFuture<Long> done) {
    this.term = term;
    this.job = job;
    this.name = name;
    this.token = token;
    this.done = done;
    code = job.record().latestCode();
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
    check(program -> program.checkNewParameter(name, json), () -> store(json, ""));
  }

  public void setFile(byte[] file) {
    String[] standIn = {""};
    check(
        program -> {
          program.checkFile(name, file.clone());
          standIn[0] = Export.fileReference(file); // Here, since it would hold the loop up.
        },
        () ->
            new FileDelivery(term, job, name)
                .deliver(
                    file, reference -> store(reference, standIn[0]), done::completeExceptionally));
  }

  private void store(String value, String standIn) {
    job.setParameter(
        new ParameterChanges.Change(name, value, standIn, code.revision(), token, done));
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
