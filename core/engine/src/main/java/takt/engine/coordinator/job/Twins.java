package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.Remedy;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.coordinator.recovery.ResumePoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.policy.TwinTuning;
import takt.engine.protocol.Control;
import takt.store.TrimMarks;

/**
 * Manages a job's second attempt, which runs the same batches on the other half of the workers.
 * Either twin may commit a batch. One that loses a worker, or should be rearranged, ends, and the
 * other goes on as the first. It is then {@linkplain HaltedTwin repaired} as the second. If it
 * cannot be, a new one starts from the checkpoint.
 */
final class Twins {
  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;
  private final CheckpointFallback firstFallback;
  private @Nullable AttemptSupervisor second;
  private @Nullable HaltedTwin halted;

  /** Why the last twin ended, and what the next should change. */
  private RestartRequest request = new RestartRequest("");

  private long startedAtMs;

  /** When both twins were last in step, or neither was. */
  private long levelAtMs;

  private boolean wasInStep;
  private long pauseMs = TwinTuning.FIRST_PAUSE_MS;
  private long startAtMs = Long.MIN_VALUE;

  Twins(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      AttemptOwner owner,
      CheckpointFallback firstFallback) {
    this.firstFallback = firstFallback;
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
  }

  @Nullable AttemptSupervisor second() {
    return second;
  }

  /** Whether the second twin could go on alone with no batch late. */
  boolean isInStep() {
    return second != null && second.isInStep();
  }

  /** Whether going on with the second twin is quicker than repairing the first. */
  boolean mayTakeOver(AttemptSupervisor first) {
    return second != null && (second.isInStep() || second.isLevelWith(first));
  }

  /** Whether this worker is loading a new twin's state. */
  boolean isLoadingOn(int seat) {
    return second != null && second.isLoadingTwin() && second.mayNeed(seat);
  }

  /** Whether an attempt may be replaced or moved for a better placement now. */
  boolean mayRearrange(AttemptSupervisor first) {
    return second == null
        || (isInStep()
            && first.isInStep()
            && (first.hasLeaver() || scope.millis() - startedAtMs >= TwinTuning.REARRANGE_MS));
  }

  /** Takes over the second twin that an earlier leader started. */
  void adopt(JobRecord record) {
    if (record.twin() != null) {
      startedAtMs = scope.millis();
      levelAtMs = startedAtMs;
      AttemptSupervisor adopted =
          new AttemptSupervisor(
              term,
              scope.child(),
              owner,
              readyWorkers,
              record.asTwin(),
              readyWorkers.sessions(),
              null);
      second = adopted;
      adopted.adopt(new RestartRequest("epoch " + term.epoch() + " cannot take the twin on"));
    }
  }

  /** Ends the second twin, if there is one. The job's record must then be rewritten without it. */
  void drop(RestartRequest why) {
    if (second != null) {
      second.close();
      ended(second, why);
    }
  }

  /** Ends the first twin, and returns the second, which takes its place. */
  AttemptSupervisor promote(AttemptSupervisor first, RestartRequest why) {
    AttemptSupervisor promoted = Objects.requireNonNull(second);
    first.close();
    promoted.becomeFirst();
    ended(first, why);
    return promoted;
  }

  /** Whether a worker has state that a repair may need. */
  boolean keepsStateOn(int seat) {
    return halted != null && halted.twin().mayNeed(seat);
  }

  void heard(Control.Halted answer) {
    if (halted != null) {
      halted.heard(answer);
    }
  }

  /**
   * Once both twins have ended, returns the one that the job goes on from: only that which made the
   * last commit is sure to have run it. The other is left for a repair.
   */
  AttemptSupervisor lastToCommit(AttemptSupervisor first, Head head) {
    if (halted == null || !halted.twin().fence().equals(head.writtenBy())) {
      return first;
    }
    AttemptSupervisor last = halted.twin();
    halted = first.seats().isEmpty() ? null : new HaltedTwin(term, first);
    return last;
  }

  /**
   * The seats that an attempt after this one leaves alone, so that the other twin's state lasts.
   */
  BitSet reservedBeside(AttemptSupervisor previous) {
    BitSet reserved =
        halted == null ? new BitSet() : otherHalf(previous.lastHolders(), previous.lastHolders());
    halted = reserved.isEmpty() ? null : halted;
    return reserved;
  }

  /** Has the workers of an ended twin halt, or gives its state up. */
  void reviewHalted(AttemptSupervisor first) {
    if (halted == null) {
      return;
    }
    if ((second == null || second.seats().isEmpty())
        && halted.mayBeRepaired(owner.record())
        && readyWorkers.wantsTwins(first.lastHolders())) {
      halted.ask(owner.record());
    } else {
      halted = null;
    }
  }

  /**
   * Replaces a twin that stays behind, and ends the second if the job should no longer have twins.
   */
  void review(AttemptSupervisor first) {
    reviewHalted(first);
    AttemptSupervisor now = second;
    if (now == null) {
      return;
    }
    wasInStep |= now.isInStep();
    if (first.isInStep() == now.isInStep()) {
      levelAtMs = scope.millis();
    }
    long apartMs = scope.millis() - levelAtMs;
    if (!readyWorkers.wantsTwins(first.holders())) {
      owner.replace(now.fence(), new RestartRequest("there is no room for twins"));
    } else if (now.isLoadingTwin() && !readyWorkers.lag().allows(Remedy.LOAD_TWIN)) {
      owner.replace(
          now.fence(), new RestartRequest("the job is behind, and a twin's loading adds to that"));
    } else if (now.hasLeaver()) {
      owner.replace(now.fence(), new RestartRequest("a worker is leaving"));
    } else if (first.isInStep() && apartMs > TwinTuning.SECOND_LATE_MS) {
      discard(now, new RestartRequest("the second twin stays behind"));
    } else if (now.isInStep() && apartMs > TwinTuning.FIRST_LATE_MS) {
      discard(first, new RestartRequest("the first twin stays behind"));
    }
  }

  /** The sessions of the workers on which a second twin should start now; empty if none should. */
  Map<Integer, Long> team(JobRecord record, AttemptSupervisor first) {
    if (second != null
        || record.state() != JobState.RUNNING
        || term.room().pausesJobs()
        || (record.spec().code().isTolerant() && owner.onlyPublishes())
        || scope.millis() < startAtMs
        || !readyWorkers.lag().allows(Remedy.START_TWIN)
        || !(first.isInStep() || first.awaitsClock())
        || first.lacksCheckpoint()
        || (halted != null && halted.awaitsAnswers())) {
      return Map.of();
    }
    BitSet team = otherHalf(first.holders(), first.seats());
    Map<Integer, Long> sessions = readyWorkers.sessions();
    sessions.keySet().removeIf(seat -> !team.get(seat));
    return sessions;
  }

  /**
   * Starts the second twin that the record names.
   *
   * @param head as it was read after the record had been stored
   */
  void start(
      JobRecord record,
      int recordVersion,
      Head head,
      int headVersion,
      List<TrimMarks.Spent> spent,
      AttemptSupervisor first) {
    Map<Integer, Long> team = team(record, first);
    if (team.isEmpty() || head.ended()) {
      startAtMs = scope.millis() + pauseMs;
      return;
    }
    reviewHalted(first);
    HaltedTwin.Repair repair = halted == null ? null : halted.repair(record, head, team.keySet());
    halted = repair == null ? null : halted;
    Scope its = scope.child();
    AttemptSupervisor started =
        new AttemptSupervisor(
            term,
            its,
            owner,
            readyWorkers,
            record.asTwin(),
            team,
            repair == null ? null : repair.of());
    started.learnFrom(first);
    second = started;
    startedAtMs = scope.millis();
    levelAtMs = startedAtMs;
    // A second twin does not fall back on an older checkpoint. The first has the state in memory,
    // and its next attempt saves all of it.
    CheckpointFallback fallback =
        new CheckpointFallback(
            term,
            its,
            record.id(),
            why -> {
              if (repair != null) {
                discard(started, why);
              } else {
                firstFallback.noteDamage(head.checkpoint().batch());
                owner.restart(why);
              }
            });
    started.recover(
        new FencedJob(
            record.asTwin(),
            recordVersion,
            head,
            headVersion,
            spent,
            repair == null ? ResumePoint.endOf(head) : repair.resume(),
            repair == null
                ? fallback.choose(record, head)
                : fallback.choose(head, List.of(repair.base())),
            fallback,
            List.of(),
            owner.singlyBefore()),
        repair == null
            ? new RestartRequest("a twin starts", Map.of(), request.avoidSeat())
            : new RestartRequest("a twin is repaired", request.moves(), request.avoidSeat()));
  }

  private BitSet otherHalf(BitSet holders, BitSet seats) {
    return readyWorkers.otherHalf(
        holders, seats, halted == null ? new BitSet() : halted.twin().holders());
  }

  /** Ends a twin that a repair would not help. */
  private void discard(AttemptSupervisor twin, RestartRequest why) {
    owner.replace(twin.fence(), why);
    halted = null;
  }

  private void ended(AttemptSupervisor gone, RestartRequest why) {
    second = null;
    if (!gone.seats().isEmpty()) {
      // A twin that has not got anywhere, with all its workers, would meet the same trouble again.
      boolean isStuck = !gone.hasPassed(Long.MIN_VALUE) && gone.survivors().equals(gone.seats());
      halted = isStuck ? null : new HaltedTwin(term, gone);
    }
    long nowMs = scope.millis();
    pauseMs =
        wasInStep ? TwinTuning.FIRST_PAUSE_MS : Math.min(TwinTuning.LONGEST_PAUSE_MS, 2 * pauseMs);
    wasInStep = false;
    startAtMs = nowMs + pauseMs;
    request = why;
    Fence fence = gone.fence();
    term.context()
        .events()
        .add(
            ClusterView.Kind.RECOVERY,
            readyWorkers.spec().get().name(),
            why.reason() + "; twin " + fence + " ends");
  }
}
