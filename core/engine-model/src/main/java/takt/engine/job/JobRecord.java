package takt.engine.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.ReaderContext;
import takt.api.migrations.Rule;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Since;
import takt.base.StoredFormat;
import takt.base.Wire;
import takt.runtime.OutputSchema;
import takt.runtime.input.PartitionSet;
import takt.runtime.rows.RowFormat;
import takt.store.BlockRef;

/**
 * A job's entry in the metastore. Only the leading coordinator writes it. Every commit is
 * conditional on its version, and an attempt that it no longer names is fenced.
 *
 * @param failure why the job failed; empty otherwise
 * @param upgrade the code to go on with once the old code has taken a checkpoint
 * @param originMs the Unix time at which batch 0 opens, or {@link #NO_ORIGIN}
 * @param partitions how many the first source has; see {@link #partitionSet}
 * @param parameters oldest first; for batches before the last checkpoint, ask {@link EarlierValues}
 * @param earlierCode the latest revisions that upgrades replaced, oldest first
 * @param twin a second attempt that a release up to 0.5.0 ran. The next fence ends it.
 * @param changes the latest that came with a {@link ChangeToken}, oldest first
 * @param restarts how often it has left the state {@link JobState#FAILED}
 * @param archive the latest {@link CodeArchive}
 * @param endedIn the attempt in which it last stopped, finished, failed or was cancelled. Its
 *     {@code fence} is then raised once more, to one under which nothing runs.
 * @param stopsAfterUpgrade whether it is at work only to bring an upgrade into its archive
 * @param displaced the upgrade that the waiting one has replaced before it ran, for a rollback
 * @param expiresOnRequest whether its retention was set since it last ran, and so applies even if
 *     it would otherwise keep its output
 * @param sinkRules rises when a pinned sink changes so that some later rows go to another log
 * @param earlierValues the blocks of {@link EarlierValues}, oldest first
 */
public record JobRecord(
    JobSpec spec,
    Traits traits,
    Fence fence,
    JobState state,
    String failure,
    @Nullable Code upgrade,
    long originMs,
    int partitions,
    List<Parameter> parameters,
    List<Code> earlierCode,
    @Since(2) @Nullable Fence twin,
    @Since(2) List<LaterSource> laterSources,
    @Since(3) List<Change> changes,
    @Since(3) int restarts,
    @Since(3) @Nullable BlockRef archive,
    @Since(3) @Nullable Fence endedIn,
    @Since(5) @Added(5) boolean stopsAfterUpgrade,
    @Since(5) @Added(5) boolean expiresOnRequest,
    @Since(5) @Added(5) @Nullable Code displaced,
    @Since(5) @Added(5) int sinkRules,
    @Since(6) @Added(6) List<BlockRef> earlierValues) {
  public static final StoredFormat<JobRecord> FORMAT =
      new StoredFormat<>("job record", 4, 6, JobRecord.class);
  public static final long NO_ORIGIN = Long.MIN_VALUE;

  /** No request may make a record larger. The metastore takes more, which leaves room to fail. */
  public static final int MAX_BYTES = 600_000;

  /** See {@link #fitsAsARemedy}, which is the one exception. */
  private static final int REMEDY_BYTES = 50_000;

  /**
   * The record travels in every attempt's start, so beyond this size the oldest revisions are left
   * to an archive.
   */
  private static final int MAX_EARLIER_CODE_BYTES = 16 << 10;

  /** The latest few may take more, so that long options do not rule out a rollback. */
  private static final int FEW_REVISIONS = 8;

  private static final int MAX_FEW_REVISIONS_BYTES = 150_000;

  /**
   * What a reader must know of the program and the source, without loading them.
   *
   * @param token the {@link Submission}'s
   * @param input see {@link takt.api.connector.Source#identity}
   * @param repeatable see {@link takt.api.connector.Source#cutsRepeatably}
   */
  public record Traits(
      List<OutputSchema> outputs,
      boolean iterates,
      boolean paced,
      boolean bounded,
      long submittedAtMs,
      String token,
      Map<String, String> input,
      @Since(2) boolean repeatable) {
    public JobMode mode() {
      return JobMode.of(paced, iterates);
    }

    /** Whether every job on the input makes the same batches. No clock cuts a bounded one. */
    public boolean repeatsBatches() {
      return repeatable || (bounded && !paced);
    }

    public boolean allowsPairs() {
      return mode().onSchedule() && repeatable;
    }
  }

  /** One of the sources after the first. */
  public record LaterSource(int partitions) {}

  /**
   * A change that a request has made.
   *
   * @param result an upgrade's revision, or the first batch of a parameter's value
   */
  public record Change(long token, long result) {}

  /** The record of a job that has not run yet. */
  public static JobRecord of(JobSpec spec, Traits traits, Fence fence, JobState state) {
    return new JobRecord(
        spec, traits, fence, state, "", null, NO_ORIGIN, 0, List.of(), List.of(), null, List.of(),
        List.of(), 0, null, null, false, false, null, 0, List.of());
  }

  /** For an upgrade or a skip. A held job needs one however many values it has had. */
  public boolean fitsAsARemedy() {
    int over = sizeBytes() - MAX_BYTES;
    return over <= 0
        || (over <= REMEDY_BYTES && withParameters(List.of()).sizeBytes() <= MAX_BYTES);
  }

  public int sizeBytes() {
    return FORMAT.encode(this).length;
  }

  /** The partitions that the job reads, of all its sources. */
  public PartitionSet partitionSet() {
    return new PartitionSet(
        Stream.concat(Stream.of(partitions), laterSources.stream().map(LaterSource::partitions))
            .toList());
  }

  /** The attempt that runs, or the last that did. */
  public Fence lastAttempt() {
    return state.isActive() || endedIn == null ? fence : endedIn;
  }

  public JobMode mode() {
    return traits.mode();
  }

  /**
   * Whether a job that does not run ran last with code of semantics V1. An upgrade of a stopped job
   * replaces its code at once, and code of V3 has run only if {@link #endedIn} is known.
   */
  public boolean ranLastAsV1() {
    if (endedIn != null || !Rule.ENDS_ARE_RECORDED.holdsIn(spec.code().semantics())) {
      return !Rule.STOPPED_OUTPUT_EXPIRES.holdsIn(spec.code().semantics());
    }
    return earlierCode.stream()
        .map(Code::semantics)
        .filter(semantics -> !Rule.ENDS_ARE_RECORDED.holdsIn(semantics))
        .reduce((earlier, later) -> later)
        .map(semantics -> !Rule.STOPPED_OUTPUT_EXPIRES.holdsIn(semantics))
        .orElse(archive != null);
  }

  public long id() {
    return spec.id();
  }

  /** The code that the job's next batch will run. */
  public Code latestCode() {
    return upgrade == null ? spec.code() : upgrade;
  }

  /** The first batch after this committed one from which all will run the {@link #latestCode}. */
  public long firstBatchOfLatestCode(long committed) {
    return Math.max(committed + 1, upgrade == null ? spec.firstBatchOfCode() : 0);
  }

  /**
   * A hash of all in the record that decides the job's results and can change. It covers no
   * password.
   */
  public long decisions() {
    record Decisions(long job, int revision, long originMs, List<Parameter> parameters) {}
    return sinkRules
        + RowFormat.hash(
            Wire.encode(new Decisions(id(), spec.code().revision(), originMs, parameters)));
  }

  /** Whether a replay may give other results than were committed. */
  public boolean acceptsReplay() {
    return upgrade != null && upgrade.acceptsReplay();
  }

  /** When a paced batch's interval ends. */
  public long closesAtMs(long batch) {
    return originMs + (batch + 1) * spec.settings().intervalMs();
  }

  /** How many batches have closed by this time, if the job is paced. */
  public long batchesClosedBy(long timeMs) {
    return Math.floorDiv(timeMs - originMs, spec.settings().intervalMs());
  }

  /** For a reader whose records give this job's output. */
  public ReaderContext readerContext(LongSupplier clockMs, Runnable wake) {
    return new ReaderContext(originMs, clockMs, wake, 0, traits.submittedAtMs, spec.isShadow());
  }

  /** Whether its batches are due by the clock, and it is known from when. */
  public boolean hasSchedule() {
    return mode().onSchedule() && originMs != NO_ORIGIN;
  }

  /** When a batch is due, or 0 if no clock says so. */
  public long dueAtMs(long batch) {
    return mode().onSchedule() ? closesAtMs(batch) : 0;
  }

  /** Whether the job runs by the clock, and the batch after this one was due before that time. */
  public boolean isBehind(long committed, long timeMs) {
    return mode().onSchedule() && closesAtMs(committed + 1) < timeMs;
  }

  /** The time since the batch after this one closed; 0 if it has not, or no clock says so. */
  public long lagMs(long committed, long nowMs) {
    return hasSchedule() ? Math.max(0, nowMs - closesAtMs(committed + 1)) : 0;
  }

  /** The record that names no attempt but this one. */
  public JobRecord withFence(Fence next) {
    return edit(
        draft -> {
          draft.fence = next;
          draft.twin = null;
        });
  }

  /** The attempts that may commit. */
  public List<Fence> attempts() {
    return twin == null ? List.of(fence) : List.of(fence, twin);
  }

  public JobRecord withSpec(JobSpec next) {
    return edit(draft -> draft.spec = next);
  }

  /** See {@link #sinkRules}. */
  public JobRecord withOtherSinkRules() {
    return edit(draft -> draft.sinkRules++);
  }

  public JobRecord withState(JobState next, String why) {
    return edit(
        draft -> {
          draft.restarts += state == JobState.FAILED && next != state ? 1 : 0;
          draft.endedIn = state.isActive() && !next.isActive() ? fence : endedIn;
          draft.state = next;
          draft.failure = Excerpt.of(why);
          draft.stopsAfterUpgrade = false;
          draft.expiresOnRequest &= !next.isActive();
        });
  }

  /** The record of a job that takes its pending upgrade, and then stops. */
  public JobRecord stoppingAfterUpgrade() {
    return withState(JobState.STOPPING, "").edit(draft -> draft.stopsAfterUpgrade = true);
  }

  public JobRecord displacing(@Nullable Code waiting) {
    return edit(draft -> draft.displaced = waiting == null ? null : waiting.replaced());
  }

  public JobRecord expiringOnRequest() {
    return edit(draft -> draft.expiresOnRequest = !state.isActive());
  }

  /** All revisions that the record holds, oldest first. */
  public List<Code> listedCode() {
    return Stream.of(earlierCode.stream(), Stream.of(spec.code()), Stream.ofNullable(upgrade))
        .flatMap(codes -> codes)
        .toList();
  }

  /** -1 if the job has no archive. */
  public long lastArchivedRevision() {
    return archive == null ? -1 : archive.id().batch();
  }

  public JobRecord withCode(Code current, @Nullable Code next) {
    List<Code> earlier = new ArrayList<>(earlierCode);
    if (current.revision() != spec.code().revision()) {
      earlier.add(spec.code().replaced());
    }
    return edit(draft -> {
          draft.spec = spec.with(current);
          draft.upgrade = next;
          draft.displaced = null;
          draft.earlierCode = earlier;
        })
        .withoutSurplusCode(lastArchivedRevision());
  }

  /** Whether it holds more earlier revisions than it should, since no archive has them. */
  public boolean needsArchive() {
    return isTooMuch(earlierCode);
  }

  public JobRecord withArchive(BlockRef next) {
    return edit(draft -> draft.archive = next).withoutSurplusCode(next.id().batch());
  }

  /** The record as small as an archive through this revision lets it be. */
  public JobRecord withoutSurplusCode(long lastArchived) {
    List<Code> earlier = new ArrayList<>(earlierCode);
    while (isTooMuch(earlier) && earlier.get(0).revision() <= lastArchived) {
      earlier.remove(0);
    }
    return edit(draft -> draft.earlierCode = List.copyOf(earlier));
  }

  private static boolean isTooMuch(List<Code> earlier) {
    return earlier.stream().mapToInt(code -> Wire.encode(code).length).sum()
        > (earlier.size() > FEW_REVISIONS ? MAX_EARLIER_CODE_BYTES : MAX_FEW_REVISIONS_BYTES);
  }

  /** The record after a live upgrade, in which the next code takes over the state after a batch. */
  public JobRecord succeededBy(Code next, long lastBatch) {
    return withCode(next, null).withSpec(spec.succeededBy(next, lastBatch));
  }

  public JobRecord withOutputs(List<OutputSchema> outputs) {
    Traits next =
        new Traits(
            outputs,
            traits.iterates,
            traits.paced,
            traits.bounded,
            traits.submittedAtMs,
            traits.token,
            traits.input,
            traits.repeatable);
    return edit(draft -> draft.traits = next);
  }

  public JobRecord withInput(long origin, PartitionSet read) {
    List<LaterSource> later = read.counts().stream().skip(1).map(LaterSource::new).toList();
    return edit(
        draft -> {
          draft.originMs = origin;
          draft.partitions = read.count(0);
          draft.laterSources = later;
        });
  }

  public JobRecord withParameters(List<Parameter> next) {
    return edit(draft -> draft.parameters = next);
  }

  JobRecord withEarlierValues(List<BlockRef> next) {
    return edit(draft -> draft.earlierValues = next);
  }

  public boolean differsOnlyInTokensFrom(JobRecord other) {
    return withChanges(other.changes).equals(other);
  }

  JobRecord withChanges(List<Change> next) {
    return edit(draft -> draft.changes = next);
  }

  private JobRecord edit(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.finish();
  }

  /** A copy whose components can be changed. */
  private final class Draft {
    JobSpec spec = JobRecord.this.spec;
    Traits traits = JobRecord.this.traits;
    Fence fence = JobRecord.this.fence;
    JobState state = JobRecord.this.state;
    String failure = JobRecord.this.failure;
    @Nullable Code upgrade = JobRecord.this.upgrade;
    long originMs = JobRecord.this.originMs;
    int partitions = JobRecord.this.partitions;
    List<Parameter> parameters = JobRecord.this.parameters;
    List<Code> earlierCode = JobRecord.this.earlierCode;
    @Nullable Fence twin = JobRecord.this.twin;
    List<LaterSource> laterSources = JobRecord.this.laterSources;
    List<Change> changes = JobRecord.this.changes;
    int restarts = JobRecord.this.restarts;
    @Nullable BlockRef archive = JobRecord.this.archive;
    @Nullable Fence endedIn = JobRecord.this.endedIn;
    boolean stopsAfterUpgrade = JobRecord.this.stopsAfterUpgrade;
    boolean expiresOnRequest = JobRecord.this.expiresOnRequest;
    @Nullable Code displaced = JobRecord.this.displaced;
    int sinkRules = JobRecord.this.sinkRules;
    List<BlockRef> earlierValues = JobRecord.this.earlierValues;

    JobRecord finish() {
      return new JobRecord(
          spec,
          traits,
          fence,
          state,
          failure,
          upgrade,
          originMs,
          partitions,
          parameters,
          earlierCode,
          twin,
          laterSources,
          changes,
          restarts,
          archive,
          endedIn,
          stopsAfterUpgrade,
          expiresOnRequest,
          displaced,
          sinkRules,
          earlierValues);
    }
  }
}
