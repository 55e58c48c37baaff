package takt.engine.migrations;

import java.util.List;
import java.util.function.Consumer;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.admission.UserCodeCall;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.Submission;
import takt.engine.meta.Scope;
import takt.engine.policy.WarmUpTuning;
import takt.runtime.Drops;

/**
 * Finds the {@link Code#inputFields} that new code must be able to follow. Earlier releases stored
 * none, and where records have no names, new code could then misread them unnoticed.
 */
public final class EarlierFields {
  private static final String WAY_ON =
      "if the new code reads the same fields, in the same order and with the same types, add --drop "
          + Drops.LAYOUT;

  private EarlierFields() {}

  /** For an upgrade. If they are needed and not stored, the earlier code is loaded to tell them. */
  public static void find(
      LeaderTerm term,
      Scope parent,
      JobSpec earlier,
      Code next,
      Consumer<List<String>> found,
      Consumer<IllegalArgumentException> refused) {
    Code code = earlier.code();
    JobLoader loader = term.context().loader();
    if (!code.inputFields().isEmpty()
        || Drops.waivesLayout(next.options())
        || !loader.needsFieldsOfCode(earlier.source().parts(), code.revision() == 0)) {
      found.accept(code.inputFields());
      return;
    }
    Consumer<String> unknown =
        why ->
            refused.accept(
                new IllegalArgumentException(
                    ("an earlier release stored the job's code without its input's fields, and that"
                            + " code cannot tell them: %s. The input's records have no names; %s")
                        .formatted(why, WAY_ON)));
    Scope fetching = parent.child();
    fetching.after(
        WarmUpTuning.TRIAL_FILES_MS,
        () -> {
          fetching.close();
          unknown.accept("its jar has not come from the store, though it may on another try");
        });
    new JarBlocks(fetching, term.context().blocks())
        .fetch(
            code,
            stored -> {
              fetching.close();
              UserCodeCall.run(
                  term,
                  () -> loader.fieldsOfCode(earlier, stored),
                  () -> null,
                  parent.guarded(found),
                  failure -> unknown.accept(failure.getMessage()));
            });
  }

  /**
   * Refuses code that may read other fields than the exported job did, if the export lacks those.
   * Its code cannot be loaded to tell them, since an export has no values of options.
   */
  public static void requireFor(
      Submission submission, Export from, Endpoint source, JobLoader loader) {
    List<Endpoint.Member> parts = source.parts();
    List<Endpoint.Member> exported = parts.subList(0, Math.min(parts.size(), from.sourceCount()));
    if (!from.code().inputFields().isEmpty()
        || Drops.waivesLayout(submission.options())
        || !loader.needsFieldsOfCode(exported, false)) {
      return;
    }
    String lack =
        "the export is of an earlier release's job, and does not say which fields its code read."
            + " The input's records have no names, ";
    if (!from.code().describes(submission)) {
      throw new IllegalArgumentException(
          lack + "so submit the exported code with its options, and then upgrade it; or " + WAY_ON);
    }
    // If the export has no facts either, its source has made the user vouch for the options.
    List<String> options =
        from.code().options().stream().filter(name -> !name.equals(Drops.OPTION)).toList();
    if (from.connectors() != null && !options.isEmpty()) {
      throw new IllegalArgumentException(
          lack + "and the values of the options " + options + " may choose the fields; " + WAY_ON);
    }
  }
}
