package takt.engine.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.util.List;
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
 * picks a batch shortly ahead, and has every worker of every attempt promise to stop after it. Only
 * then does it change the record, after which the workers go on with the new code. So no batch runs
 * both revisions, and a batch's code follows from the record alone.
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
  private final Supplier<List<AttemptSupervisor>> attempts;
  private @Nullable Proposal proposal;
  private long checkpointed = -1;

  public LiveUpgrade(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      AttemptOwner owner,
      Supplier<List<AttemptSupervisor>> attempts) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
    this.attempts = attempts;
  }

  void begin(Request request) {
    JobRecord job = owner.record();
    if (proposal != null
        || !job.mode().onSchedule()
        || job.spec().predecessors().size() >= WarmUpTuning.MAX_PREDECESSORS
        || !stillFits(request, job)
        || attempts.get().stream().noneMatch(AttemptSupervisor::isInStep)) {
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
      attempts.get().stream()
          .filter(attempt -> attempt.fence().equals(hold.fence()))
          .findFirst()
          .ifPresent(
              held -> owner.replace(held.fence(), new RestartRequest("an upgrade was broken off")));
    }
  }

  /** The record as it should be stored now, while its attempts go on. */
  public JobRecord amended(JobRecord job) {
    Proposal now = proposal;
    if (now == null || !stillFits(now.request(), job) || !allHold(now, job)) {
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
            && attempts.get().stream().anyMatch(AttemptSupervisor::isPaired)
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
    for (AttemptSupervisor attempt : attempts.get()) {
      loose(now, attempt).forEach(seat -> term.send(seat, holdOf(now, attempt.fence())));
    }
  }

  /**
   * Whether all workers of all attempts have promised to stop. Every attempt that the record names
   * must have, since it can commit even if this leader has given it up.
   */
  private boolean allHold(Proposal now, JobRecord job) {
    List<AttemptSupervisor> all = attempts.get();
    return all.size() == (job.twin() == null ? 1 : 2)
        && all.stream()
            .allMatch(
                attempt ->
                    job.names(attempt.fence())
                        && !attempt.seats().isEmpty()
                        && (loose(now, attempt).findAny().isEmpty()
                            || (scope.millis() >= now.impatientAtMs()
                                && attempt.canDoWithout(loose(now, attempt)))));
  }

  private IntStream loose(Proposal now, AttemptSupervisor attempt) {
    Hold wanted = holdOf(now, attempt.fence());
    return attempt.seats().stream()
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
