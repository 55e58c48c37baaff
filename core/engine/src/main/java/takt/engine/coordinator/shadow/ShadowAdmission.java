package takt.engine.coordinator.shadow;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Source;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.job.Shadowing;
import takt.engine.job.Submission;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.runtime.Program;

/** What a submission must have in common with a live job to be its shadow, and takes from it. */
public final class ShadowAdmission {
  private final LeaderTerm term;
  private final JobSupervisor live;

  /** As it was at the request, for the trial's thread. */
  private final JobRecord seen;

  private ShadowAdmission(LeaderTerm term, JobSupervisor live) {
    this.term = term;
    this.live = live;
    seen = live.record();
  }

  /**
   * Null unless the submission is a shadow's. Throws {@link IllegalArgumentException} to refuse.
   */
  public static @Nullable ShadowAdmission of(LeaderTerm term, Jobs jobs, Submission submission) {
    String name = submission.shadowOf();
    if (name.isEmpty()) {
      return null;
    }
    require(
        term.roster().hasLevel(6),
        "a shadow needs all nodes to have this release; upgrade them first");
    JobSupervisor live =
        jobs.all().stream()
            .filter(job -> job.record().spec().name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "there is no job " + name + " to shadow; `takt status` lists them"));
    JobRecord job = live.record();
    require(!job.spec().isShadow(), "job " + name + " is a shadow itself; name its live job");
    require(
        job.traits().allowsPairs(),
        "a shadow must make its live job's batches, so job %s would have to run by the clock, on sources that always cut their batches alike, as Kafka does unless it has cuts=none"
            .formatted(name));
    require(
        job.originMs() != JobRecord.NO_ORIGIN,
        "job " + name + " has not begun yet; try again once it runs");
    require(
        Stream.concat(Stream.of(submission.sink()), submission.sinks().values().stream())
            .allMatch(address -> address.isEmpty() || address.equals(Endpoint.STORE.label())),
        "a shadow keeps its rows in the store, and gets the live job's sinks when it is promoted; leave out --sink");
    require(
        submission.archive().isEmpty() && submission.from() == null,
        "a shadow makes its state from its sources, and gets the live job's archive when it is promoted; leave out --archive and --from");
    Stream.concat(
            submission.values().json().keySet().stream(),
            submission.values().files().keySet().stream())
        .forEach(parameter -> requireUnset(job, parameter));
    return new ShadowAdmission(term, live);
  }

  static void requireUnset(JobRecord live, String parameter) {
    require(
        !Parameter.valuesAt(live.parameters(), Long.MAX_VALUE).containsKey(parameter),
        "a shadow follows its live job's value of '%s'; set it on job %s, or give the shadow's parameter another name"
            .formatted(parameter, live.spec().name()));
  }

  /** The settings with the live job's key groups, and no pairs. */
  public Settings fit(Settings asked) {
    Settings its = seen.spec().settings();
    require(
        asked.intervalMs() == its.intervalMs(),
        "job %s has batches of %dms, not %dms, and its shadow needs the same; leave out --batch"
            .formatted(seen.spec().name(), its.intervalMs(), asked.intervalMs()));
    require(
        asked.keyGroups() == Settings.AUTOMATIC || asked.keyGroups() == its.keyGroups(),
        "job %s has %d key groups, not %d, and its shadow needs the same; leave out --key-groups"
            .formatted(seen.spec().name(), its.keyGroups(), asked.keyGroups()));
    require(asked.twin() != Settings.Twin.ON, "a shadow has no second copy; leave out --twin");
    return asked.withKeyGroups(its.keyGroups()).withTwin(Settings.Twin.OFF);
  }

  /** Refuses other input than the live job's, and a program that cannot take its values. Blocks. */
  public void check(LoadedJob job, Endpoint pinned) throws IOException {
    Source source = job.source();
    Program program = job.program();
    require(!program.iterates(), "an iterative job cannot be a shadow");
    require(
        kindsOf(pinned).equals(kindsOf(seen.spec().source()))
            && source.identity().equals(seen.traits().input())
            && source.paced()
            && source.bounded() == seen.traits().bounded()
            && source.cutsRepeatably(),
        "a shadow reads its live job's sources with their stored cuts, and may only start earlier in them; job %s reads %s"
            .formatted(seen.spec().name(), seen.spec().source().label()));
    source.checkOrigin(seen.originMs());
    Parameter.valuesAt(seen.parameters(), Long.MAX_VALUE)
        .forEach(
            (name, json) -> {
              if (program.hasParameter(name)) {
                program.checkParameter(name, json);
              }
            });
  }

  /**
   * Gives the spec of a shadow that joins the live job at its next batch, and that job's values
   * now.
   */
  public void join(JobSpec spec, BiConsumer<JobSpec, List<Parameter>> joined) {
    new MetastoreCalls(term.scope())
        .latest(
            MetastorePaths.head(seen.id()),
            found -> {
              // Without a head the live job has just been deleted, and the shadow will say so.
              long committed = found == null ? -1 : Head.FORMAT.decode(found.data()).committed();
              List<Parameter> values =
                  Parameter.valuesAt(live.record().parameters(), committed).entrySet().stream()
                      .map(value -> new Parameter(value.getKey(), value.getValue(), 0))
                      .toList();
              joined.accept(
                  spec.with(
                      new Shadowing(
                          seen.id(),
                          seen.spec().name(),
                          seen.originMs(),
                          committed + 1,
                          committed)),
                  values);
            });
  }

  private static List<String> kindsOf(Endpoint source) {
    return source.parts().stream().map(part -> part.name() + "=" + part.scheme()).toList();
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
