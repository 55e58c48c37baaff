package takt.engine.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.AttemptOwner;
import takt.engine.coordinator.job.AttemptSupervisor;
import takt.engine.coordinator.job.ReadyWorkers;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Hold;

/**
 * Upgrades a running job without a new attempt, where the new code can work on the live state. It
 * picks a batch shortly ahead, and has every worker promise to stop after it. Only then does it
 * change the record, after which the workers go on with the new code. So no batch runs both
 * revisions, and a batch's code follows from the record alone.
 *
 * <p>With pairs, one member of each place is enough. Others may run on with the old code, whose
 * frames the rest refuse. They may even be a whole grid, so the record changes only on the
 * condition that the log has not passed that batch.
 */
public final class LiveUpgrade {
  /**
   * An upgrade whose code the workers have preloaded.
   *
   * @param preload the number of the order for that
   * @param fits whether a record is still the one that it was checked against
   * @param change its further changes of the record
   * @param done called once all input that is still to come will meet the new code
   * @param otherwise called if the job has to stop for it after all
   */
  record Request(
      Code to,
      long preload,
      Predicate<JobRecord> fits,
      UnaryOperator<JobRecord> change,
      Runnable done,
      Runnable otherwise) {}

  /**
   * @param impatientAtMs from when a member of each place is enough
   */
  private record Proposal(Request request, long lastBatch, long impatientAtMs, Scope waiting) {}

  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;
  private final Supplier<@Nullable AttemptSupervisor> attempt;
  private @Nullable Proposal proposal;
  private long checkpointed = -1;

  public LiveUpgrade(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      AttemptOwner owner,
      Supplier<@Nullable AttemptSupervisor> attempt) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
    this.attempt = attempt;
  }

  void begin(Request request) {
    JobRecord job = owner.record();
    if (proposal != null
        || !job.mode().onSchedule()
        || job.spec().predecessors().size() >= WarmUpTuning.MAX_PREDECESSORS
        || !stillFits(request, job)
        || running().filter(AttemptSupervisor::isInStep).isEmpty()) {
      request.otherwise().run();
      return;
    }
    long stepMs =
        WarmUpTuning.UPGRADE_STEP_MS
            + WarmUpTuning.UPGRADE_STEP_MS_A_WORKER * readyWorkers.sessions().size();
    long atMs = term.context().clock().millis() + 2 * stepMs;
    long lastBatch = Math.floorDiv(atMs - job.originMs(), job.spec().settings().intervalMs()) - 1;
    Proposal made = new Proposal(request, lastBatch, scope.millis() + stepMs / 2, scope.child());
    proposal = made;
    made.waiting().every(WarmUpTuning.UPGRADE_RESEND_MS, () -> askForHolds(made));
    made.waiting().after(stepMs, this::giveUp);
    askForHolds(made);
  }

  public void heard(int seat, Heartbeat.Job state) {
    JobRecord job = owner.record();
    Hold hold = state.hold();
    if (state.committer() != null) {
      checkpointed = Math.max(checkpointed, state.committer().checkpointed());
    }
    if (state.revision() != job.spec().code().revision()) {
      term.send(seat, new Control.Load(term.epoch(), job.spec(), job.originMs(), true));
    } else if (hold != null && !isWanted(hold)) {
      owner.replace(hold.fence(), new RestartRequest("an upgrade was broken off"));
    }
  }

  /** The record as it should be stored now, while its attempt goes on. */
  public JobRecord amended(JobRecord job) {
    Proposal now = proposal;
    if (now == null || !stillFits(now.request(), job) || !allHold(now)) {
      return job.spec().predecessors().isEmpty()
          ? job
          : job.withSpec(job.spec().afterCheckpoint(checkpointed));
    }
    now.waiting().close();
    return now.request().change().apply(job).succeededBy(now.request().to(), now.lastBatch());
  }

  /** The batch that the log must not have passed when what {@link #amended} gave is stored. */
  public OptionalLong lastBatchToCheck() {
    Proposal now = proposal;
    return now != null
            && !now.waiting().isOpen()
            && running().filter(AttemptSupervisor::isPaired).isPresent()
        ? OptionalLong.of(now.lastBatch())
        : OptionalLong.empty();
  }

  /** Has the job stop for the upgrade. */
  public void giveUp() {
    Proposal now = requireNonNull(proposal);
    now.waiting().close();
    proposal = null;
    now.request().otherwise().run();
  }

  /** Hears that what {@link #amended} gave is stored. */
  public void stored(JobRecord job) {
    Proposal now = proposal;
    if (now != null && !now.waiting().isOpen()) {
      proposal = null;
      long leftMs = job.closesAtMs(now.lastBatch()) - term.context().clock().millis();
      term.scope().after(Math.max(0, leftMs), now.request().done());
    }
  }

  private static boolean stillFits(Request request, JobRecord job) {
    return job.state() == JobState.RUNNING && request.fits().test(job);
  }

  private boolean isWanted(Hold hold) {
    return proposal != null && hold.equals(holdOf(proposal, hold.fence()));
  }

  private void askForHolds(Proposal now) {
    running()
        .ifPresent(
            its -> loose(now, its).forEach(seat -> term.send(seat, holdOf(now, its.fence()))));
  }

  /** Whether enough workers have promised to stop. */
  private boolean allHold(Proposal now) {
    AttemptSupervisor its = attempt.get();
    return its != null
        && !its.seats().isEmpty()
        && (loose(now, its).findAny().isEmpty()
            || (scope.millis() >= now.impatientAtMs() && its.canDoWithout(loose(now, its))));
  }

  private Optional<AttemptSupervisor> running() {
    return Optional.ofNullable(attempt.get());
  }

  private IntStream loose(Proposal now, AttemptSupervisor its) {
    Hold wanted = holdOf(now, its.fence());
    return its.seats().stream()
        .filter(
            seat -> {
              Heartbeat.Job state = readyWorkers.stateOn(seat);
              return state == null || !wanted.equals(state.hold());
            });
  }

  private Hold holdOf(Proposal now, Fence fence) {
    return new Hold(
        term.epoch(), owner.record().id(), fence, now.request().preload(), now.lastBatch());
  }
}
