package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.policy.TwinTuning;
import takt.store.TrimMarks;

/**
 * Manages a job's second attempt, which runs the same batches on the other half of the workers.
 * Either twin may commit a batch. One that loses a worker, or should be rearranged, is not
 * repaired: the other goes on as the first, and a new second one starts from the checkpoint.
 */
final class Twins {
  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;
  private final CheckpointFallback firstFallback;
  private @Nullable AttemptSupervisor second;
  private RestartRequest request = new RestartRequest("a twin starts");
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
          AttemptSupervisor.second(
              term, scope.child(), owner, readyWorkers, record, readyWorkers.sessions(), null);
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

  /**
   * Replaces a twin that stays behind, and ends the second if the job should no longer have twins.
   */
  void review(AttemptSupervisor first) {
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
      owner.replace(now, new RestartRequest("there is no room for twins"));
    } else if (now.isLoadingTwin() && readyWorkers.lag().isBehind()) {
      owner.replace(
          now, new RestartRequest("the job is behind, and a twin's loading adds to that"));
    } else if (now.hasLeaver()) {
      owner.replace(now, new RestartRequest("a worker is leaving"));
    } else if (first.isInStep() && apartMs > TwinTuning.SECOND_LATE_MS) {
      owner.replace(now, new RestartRequest("the second twin stays behind"));
    } else if (now.isInStep() && apartMs > TwinTuning.FIRST_LATE_MS) {
      owner.replace(first, new RestartRequest("the first twin stays behind"));
    }
  }

  /** The sessions of the workers on which a second twin should start now; empty if none should. */
  Map<Integer, Long> team(JobRecord record, AttemptSupervisor first) {
    if (second != null
        || record.state() != JobState.RUNNING
        || term.room().pausesJobs()
        || scope.millis() < startAtMs
        || !readyWorkers.lag().isOnTime()
        || !first.isInStep()
        || first.lacksCheckpoint()
        || !first.hasOutlivedOthers()) {
      return Map.of();
    }
    BitSet team = readyWorkers.otherHalf(first.holders(), first.seats());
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
    Scope its = scope.child();
    AttemptSupervisor started =
        AttemptSupervisor.second(term, its, owner, readyWorkers, record, team, first);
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
              firstFallback.noteDamage(head.checkpoint().batch());
              owner.restart(why);
            });
    started.recover(
        new FencedJob(
            record.asTwin(),
            recordVersion,
            head,
            headVersion,
            spent,
            fallback.choose(record, head),
            fallback,
            List.of()),
        request);
  }

  private void ended(AttemptSupervisor gone, RestartRequest why) {
    second = null;
    long nowMs = scope.millis();
    pauseMs =
        wasInStep ? TwinTuning.FIRST_PAUSE_MS : Math.min(TwinTuning.LONGEST_PAUSE_MS, 2 * pauseMs);
    wasInStep = false;
    startAtMs = nowMs + pauseMs;
    request = new RestartRequest("a twin starts", Map.of(), why.avoidSeat());
    Fence fence = gone.fence();
    term.context()
        .events()
        .add(
            ClusterView.Kind.RECOVERY,
            readyWorkers.spec().get().name(),
            why.reason() + "; twin " + fence + " ends");
  }
}
