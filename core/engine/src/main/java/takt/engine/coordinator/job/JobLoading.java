package takt.engine.coordinator.job;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.EarlierAttempt;
import takt.engine.job.Descent;
import takt.engine.job.JobRecord;
import takt.engine.job.Shadowing;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Heartbeat;
import takt.runtime.Program;
import takt.runtime.input.PartitionSet;

/**
 * Has an active job's code loaded on this coordinator and on the workers, and stores the source's
 * origin and partitions in the job's record.
 */
final class JobLoading implements SourceWatch.Job {
  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;
  private final Supplier<JobRecord> record;
  private final BooleanSupplier hasEarlierAttempt;
  private @Nullable SourceWatch source;
  private @Nullable DryRun dryRun;
  private int loginHash;
  private long sinceMs;
  private boolean cold;

  /** Whether the source has not been asked since the job was last inactive. */
  private boolean stale;

  JobLoading(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      AttemptOwner owner,
      Supplier<JobRecord> record,
      BooleanSupplier hasEarlierAttempt) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
    this.record = record;
    this.hasEarlierAttempt = hasEarlierAttempt;
  }

  /** Whether something is loaded here that the record no longer asks for. */
  boolean isOutdated() {
    return source != null
        && (!record().state().isActive()
            || source.revision() != record().spec().code().revision()
            || loginHash != record().spec().loginHash());
  }

  void loadIfActive() {
    stale |= !record().state().isActive();
    if (record().state().isActive() && source == null) {
      source = new SourceWatch(term, scope, this);
      loginHash = record().spec().loginHash();
      sinceMs = scope.millis();
      cold = !readyWorkers.mostTakePart();
    }
  }

  void unload() {
    if (source != null) {
      source.close();
      source = null;
    }
    if (dryRun != null) {
      dryRun.close();
      dryRun = null;
    }
  }

  void heard(DryRounds.Report report) {
    if (dryRun != null) {
      dryRun.heard(report);
    }
  }

  /** See {@link DryRun#placement}. */
  @Nullable EarlierAttempt dryPlacement() {
    return dryRun == null ? null : dryRun.placement();
  }

  /** Answers the heartbeat of a worker that does not have the job. */
  void lacksJob(int seat, boolean hasRun) {
    if (readyWorkers.spares().has(seat)) {
      // Only a worker without any job is told. One with other jobs does not rehearse anyway, and
      // would be told once for each job that it lacks.
      Heartbeat latest = term.context().heartbeatTable().of(term.roster().member(seat));
      if (latest != null && latest.jobs().isEmpty()) {
        term.send(seat, new Control.StandBy(term.epoch()));
      }
      return;
    }
    boolean warmUp = hasRun && record().mode().onSchedule() && readyWorkers.mostTakePart();
    term.send(seat, new Control.Load(term.epoch(), record().spec(), record().originMs(), warmUp));
    if (scope.millis() - sinceMs > FailureTuning.HEARD_WITHIN_MS) {
      term.membership().doubt(seat);
    }
  }

  /**
   * Whether the job's code is new to most workers, whose cores are then busy compiling it. That
   * ends when the job is first on time.
   */
  boolean isCold() {
    return cold && record().state().isActive() && scope.millis() - sinceMs < FailureTuning.COLD_MS;
  }

  void wasOnTime() {
    cold = false;
  }

  @Nullable Program programOf(int revision) {
    return source == null || source.revision() != revision ? null : source.program();
  }

  boolean mayStartAttempt() {
    return record().state().isActive()
        && record().originMs() != JobRecord.NO_ORIGIN
        && workersReady()
        && (!stale || scope.millis() - sinceMs >= Intervals.RESUME_LOOK_MS);
  }

  Optional<WaitCause> sourceTrouble() {
    return Optional.ofNullable(source).flatMap(SourceWatch::cause);
  }

  /** What the job waits for while it has no attempt. */
  WaitCause cause() {
    if (isDry()) {
      return WaitCause.WARM_UP;
    }
    if (record().originMs() == JobRecord.NO_ORIGIN && workersReady()) {
      return WaitCause.FIRST_RECORD;
    }
    return readyWorkers.isWarmingUp()
        ? WaitCause.WARM_UP
        : new WaitCause("workers to load the job", WaitCause.CHECK_WORKERS);
  }

  @Override
  public JobRecord record() {
    return record.get();
  }

  @Override
  public void fail(String why) {
    owner.fail(why);
  }

  @Override
  public boolean workersReady() {
    return !isDry()
        && readyWorkers.suffices(hasEarlierAttempt.getAsBoolean(), scope.millis() - sinceMs);
  }

  private boolean isDry() {
    return dryRun != null && !dryRun.isOver();
  }

  @Override
  public boolean wantsDryRun() {
    return dryRun == null && leadMs() > 0 && DryRun.suits(record()) && term.roster().hasLevel(6);
  }

  @Override
  public void runDry(DryRun.Input input) {
    if (workersReady() && wantsDryRun()) {
      long leftMs = sinceMs + WarmUpTuning.DRY_RUN_LIMIT_MS - leadMs() - scope.millis();
      dryRun = new DryRun(term, scope, readyWorkers, record(), input, leftMs);
    }
  }

  @Override
  public long leadMs() {
    return readyWorkers.leadMs();
  }

  @Override
  public void needsLanes(int lanes) {
    readyWorkers.spread().startWith(lanes);
  }

  @Override
  public void inputIs(long sourceOriginMs, PartitionSet partitions) {
    stale = false;
    Descent descent = record().spec().descent();
    Shadowing shadowOf = record().spec().shadowOf();
    long originMs =
        shadowOf != null
            ? shadowOf.originMs()
            : descent == null ? sourceOriginMs : descent.originMs();
    PartitionSet known = record().partitionSet();
    if (record().originMs() == JobRecord.NO_ORIGIN || !known.union(partitions).equals(known)) {
      owner.change(
          now ->
              now.withInput(
                  now.originMs() == JobRecord.NO_ORIGIN ? originMs : now.originMs(),
                  partitions.union(now.partitionSet())));
    }
  }
}
