package takt.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.meta.Protection;
import takt.engine.meta.StandstillMessages.StandstillsAre.Running;
import takt.runtime.OutputSchema;
import takt.runtime.Programs;

/**
 * A job at one moment. Batches are as users count them.
 *
 * @param committedBatch -1 before the first
 * @param iterates whether the batches are iterations, which follow a load
 * @param failure empty unless the job has failed
 * @param waitingFor why the job or its sink stands still, since when, and what to do; else empty
 * @param silentSource the one that the watermark waits for while others replay history; else empty
 * @param job a built-in job's name, or the jar's file name
 * @param revision 0 at submit, and one more with each upgrade
 * @param attempt the epoch and a count, which every recovery raises
 * @param firstBatch 0, unless the job started from an export
 * @param firstKeptBatch the oldest that retention has left
 * @param checkpointBatch the last batch that the latest checkpoint covers, or -1
 * @param late records that surfaced after their own batch had closed
 * @param lateForWindows records that came after one of their windows had closed, or that came
 *     behind the watermark from a source that feeds timers
 * @param counters the job's own; one with a label is called {@code NAME.LABEL}
 * @param archive null if the job has none
 * @param pairs for each place of a job that runs in pairs, the ids of the workers that hold it
 * @param protection null unless the job is running and a leader answers
 * @param shadow null unless the job is one
 * @param promoted the last shadow whose code and state the job has taken; null if there is none
 */
public record JobStatus(
    String name,
    JobState state,
    long committedBatch,
    boolean iterates,
    String failure,
    String waitingFor,
    String silentSource,
    String job,
    int revision,
    String source,
    String sink,
    List<String> outputs,
    long batchMs,
    long retainMs,
    int partitions,
    int keyGroups,
    String attempt,
    long firstBatch,
    long firstKeptBatch,
    long checkpointBatch,
    long records,
    long rejects,
    long late,
    long lateForWindows,
    long outputBytes,
    Map<String, Long> counters,
    long submittedAtMs,
    List<Parameter> parameters,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Archive archive,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shadow shadow,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Promoted promoted,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> pairs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Protection protection) {
  public JobStatus {
    pairs = requireNonNullElse(pairs, List.of());
  }

  /**
   * What a shadow follows.
   *
   * @param joinedAtBatch its first that has the live job's own parameters; earlier ones are history
   */
  public record Shadow(String of, long joinedAtBatch) {}

  /** A shadow whose code the job has run from a batch on, as one of its revisions. */
  public record Promoted(String shadow, long fromBatch, int revision) {}

  /**
   * How a job's archive stands.
   *
   * @param nextBatch the one at which a job from it would go on
   * @param lagMs since it last had the job's latest checkpoint; 0 if nothing is committed since
   * @param trouble why it falls behind, if that is known; else empty
   */
  public record Archive(String address, long nextBatch, long lagMs, String trouble) {
    static Archive of(JobRecord job, Head head, Archived archived) {
      long batch = archived.checkpointBatch();
      return new Archive(
          requireNonNull(job.spec().archiving()).address(),
          batch < 0 ? 0 : batch + 1 - head.shownZero(job.mode()),
          archived.lagMs(head, System.currentTimeMillis()),
          archived.trouble());
    }
  }

  /** Without what the job waits for, and without its archive. */
  public static JobStatus of(JobRecord job, Head head) {
    return of(job, head, "", "", Optional.empty());
  }

  public static JobStatus of(
      JobRecord job,
      Head head,
      String waitingFor,
      String silentSource,
      Optional<Archived> archived) {
    return of(job, head, waitingFor, silentSource, archived, Running.UNKNOWN);
  }

  public static JobStatus of(
      JobRecord job,
      Head head,
      String waitingFor,
      String silentSource,
      Optional<Archived> archived,
      Running running) {
    long zero = head.shownZero(job.mode());
    return new JobStatus(
        job.spec().name(),
        job.state(),
        head.shownCommitted(job.mode()),
        job.mode().iterates(),
        job.failure(),
        waitingFor,
        silentSource,
        job.spec().code().name(),
        revisionOf(job, head, archived),
        job.spec().source().label(),
        job.spec().sink().label(),
        job.traits().outputs().stream().map(OutputSchema::name).toList(),
        job.spec().settings().intervalMs(),
        job.spec().settings().retainMs(),
        job.partitionSet().size(),
        job.spec().settings().keyGroups(),
        job.lastAttempt().toString(),
        job.spec().firstBatch(),
        Math.max(
            job.spec().firstBatch(),
            head.firstKept() == 0 ? 0 : Math.max(1, head.firstKept() - zero)),
        Math.max(-1, head.checkpoint().batch() - zero),
        head.totals().records(),
        head.totals().rejects(),
        head.totals().late(),
        head.totals().lateForWindows(),
        head.totals().outputBytes(),
        head.counts().named(Programs.counters(job.spec().code().shape())),
        job.traits().submittedAtMs(),
        Parameter.notDropped(job.parameters()).stream()
            .map(p -> new Parameter(p.name(), p.json(), Math.max(0, p.fromBatch() - zero)))
            .toList(),
        archived.map(its -> Archive.of(job, head, its)).orElse(null),
        Optional.ofNullable(job.spec().shadowOf())
            .map(its -> new Shadow(its.liveName(), its.joinsAt()))
            .orElse(null),
        job.spec().promotions().stream()
            .reduce((earlier, later) -> later)
            .map(its -> new Promoted(its.shadowName(), its.afterBatch() + 1, its.revision()))
            .orElse(null),
        running.pairs(),
        running.protection());
  }

  /** It rises only once the archive has the code, since users take that for the upgrade's end. */
  private static int revisionOf(JobRecord job, Head head, Optional<Archived> archived) {
    int own = (job.state().isActive() ? job.spec().code() : job.latestCode()).revision();
    return archived
        .filter(its -> its.nextRevision() > 0 && !its.hasCode(own, job, head))
        .map(its -> its.nextRevision() - 1)
        .orElse(own);
  }

  public String stateName() {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
