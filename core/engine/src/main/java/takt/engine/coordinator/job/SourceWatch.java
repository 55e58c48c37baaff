package takt.engine.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.api.connector.Source;
import takt.engine.code.CodeLoading;
import takt.engine.code.JobCode;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.admission.JobSizing;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.protocol.ClusterClock;
import takt.runtime.Program;
import takt.runtime.input.CombinedSource;
import takt.runtime.input.PartitionSet;

/**
 * The coordinator's own copy of an active job's code. It asks the source where it begins, and
 * whether it has new partitions.
 */
final class SourceWatch {
  /** What the watch needs of its job. */
  interface Job {
    JobRecord record();

    /**
     * Whether the workers could start now. A paced source's clock must not be started before that.
     */
    boolean workersReady();

    /** How long it takes from now to get a first attempt going. */
    long leadMs();

    /** Whether it is too heavy for cold code, and has had no dry run. */
    boolean wantsDryRun();

    /** The workers are not ready until that is over. */
    void runDry(DryRun.Input input);

    void inputIs(long originMs, PartitionSet partitions);

    /** Hears that the job should start on about this many lanes. */
    void needsLanes(int lanes);

    void fail(String why);
  }

  private final Scope scope;
  private final ClusterClock clock;
  private final Job job;
  private final CodeLoading code;
  private final int revision;
  private @Nullable LoadedJob loaded;
  private String trouble = "";

  SourceWatch(LeaderTerm term, Scope ofJob, Job job) {
    this.job = job;
    scope = ofJob.child();
    clock = term.context().clock();
    JobSpec spec = job.record().spec();
    revision = spec.code().revision();
    code =
        new CodeLoading(
            scope,
            term.context().blocks(),
            term.context().loader(),
            spec,
            this::loaded,
            why -> trouble = "the coordinator, which " + why);
  }

  int revision() {
    return revision;
  }

  /** Why the source gives this coordinator no answer, if it does not. */
  Optional<WaitCause> cause() {
    return trouble.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new WaitCause(
                trouble, "Check that the source runs, and that the coordinators can reach it."));
  }

  /** Null until the code is loaded. */
  @Nullable Program program() {
    return loaded == null ? null : loaded.program();
  }

  void close() {
    scope.close();
    code.close();
  }

  private void loaded(LoadedJob its) {
    loaded = its;
    JobSizing.lanes(its).ifPresent(job::needsLanes);
    ask(its.source());
  }

  private void ask(Source source) {
    long knownMs = job.record().originMs();
    long pauseMs =
        knownMs == JobRecord.NO_ORIGIN ? Intervals.QUICK_LOOK_MS : Intervals.PARTITIONS_MS;
    if (knownMs == JobRecord.NO_ORIGIN && !job.workersReady()) {
      scope.after(10, () -> ask(source));
      return;
    }
    long leadMs = knownMs == JobRecord.NO_ORIGIN ? job.leadMs() : 0;
    boolean wantsDryRun = job.wantsDryRun();
    code.strand()
        .execute(
            () -> {
              if (!wantsDryRun || !offerDryRun(source)) {
                JobCode.run(() -> look(source, knownMs, leadMs), this::failed);
              }
              scope.execute(() -> scope.after(pauseMs, () -> ask(source)));
            });
  }

  /**
   * Returns whether the source has input for one. A failure is left for the job to meet. Blocks.
   */
  private boolean offerDryRun(Source source) {
    List<DryRun.Input> offered = new ArrayList<>();
    JobCode.run(
        () -> {
          Optional<Source> dry = source.forDryRun();
          if (dry.isPresent()) {
            offered.add(new DryRun.Input(CombinedSource.partitionsOf(dry.get()), lastsMs(source)));
          }
        },
        thrown -> {});
    offered.forEach(input -> scope.execute(() -> job.runDry(input)));
    return !offered.isEmpty();
  }

  private static long lastsMs(Source source) {
    double records = (double) source.estimatedRecords().orElse(Long.MAX_VALUE);
    return (long) (1000 * records / Math.max(1, source.expectedRate().orElse(1)));
  }

  /** Blocks. */
  private void look(Source source, long knownMs, long leadMs) throws IOException {
    PartitionSet partitions = CombinedSource.partitionsOf(source);
    OptionalLong origin =
        knownMs == JobRecord.NO_ORIGIN
            ? requireNonNull(source.origin(clock.millis() + leadMs), "its origin is null")
            : OptionalLong.of(knownMs);
    scope.execute(
        () -> {
          trouble = "";
          origin.ifPresent(originMs -> job.inputIs(originMs, partitions));
        });
  }

  private void failed(Throwable thrown) {
    String why = JobCode.describe(thrown);
    if (thrown instanceof InputLostException) {
      scope.execute(() -> job.fail(why));
    } else {
      scope.execute(() -> trouble = "the source, which failed with: " + why);
    }
  }
}
