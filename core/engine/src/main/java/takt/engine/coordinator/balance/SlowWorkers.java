package takt.engine.coordinator.balance;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.DelayEvidence.Charge;
import takt.engine.coordinator.job.AttemptSupervisor;
import takt.engine.coordinator.job.ReadyWorkers;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;

/**
 * Leaves out of a job the few workers that keep making its batches late, though they answer. To the
 * job they are lost.
 */
public final class SlowWorkers {
  /** A backlog this old has begun before the delays that are now reported. */
  private static final long BACKLOG_MS = 2 * StragglerTuning.GATHER_MS;

  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final Supplier<JobRecord> job;
  private final DelayEvidence evidence = new DelayEvidence();
  private final LoadExcuse excuse;
  private final Set<Integer> out = new TreeSet<>();

  /** When each worker with a charge was last cold, for as long as that time's delays count. */
  private final Map<Integer, Long> coldAtMs = new TreeMap<>();

  /** Whether the job has not yet been on time for a while since a worker was left out. */
  private boolean onTrial;

  private long troubledAtMs;
  private boolean hasSuspect;
  private boolean hadBacklog;

  public SlowWorkers(
      LeaderTerm term, Scope scope, ReadyWorkers readyWorkers, Supplier<JobRecord> job) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.job = job;
    excuse = new LoadExcuse(readyWorkers);
  }

  public void heard(Control.HeldUp report) {
    // Delays that a partner has hidden must not count once that is lost.
    if (readyWorkers.pairs().livePartnerOf(report.seat()) == Members.NONE) {
      evidence.add(report, scope.millis());
    }
  }

  /**
   * Returns whether more workers are left out from now on. None is while the job's state is in no
   * checkpoint.
   *
   * @param cold whether the job's code is new to most workers
   */
  public boolean review(boolean cold, @Nullable AttemptSupervisor attempt) {
    boolean onTime = attempt != null && attempt.isOnTime();
    JobRecord record = job.get();
    long nowMs = scope.millis();
    // The delays of a backlog end with it.
    boolean hasCaughtUp = hadBacklog && readyWorkers.lag().behindForMs() == 0;
    hadBacklog = readyWorkers.lag().behindForMs() > BACKLOG_MS;
    evidence.keep(
        fence -> !hasCaughtUp && record.state() == JobState.RUNNING && record.fence().equals(fence),
        nowMs);
    out.removeIf(seat -> !readyWorkers.exclusions().has(seat));
    out.forEach(this::probe);
    List<Charge> charges = evidence.charges(Control.HeldUp.harmfulMs(record));
    charges.stream()
        .map(Charge::seat)
        .filter(readyWorkers.cold()::has)
        .forEach(seat -> coldAtMs.put(seat, nowMs));
    coldAtMs.values().removeIf(atMs -> nowMs - atMs > StragglerTuning.WINDOW_MS);
    if (!onTime || charges.stream().anyMatch(charge -> charge.seconds() > 1)) {
      troubledAtMs = nowMs;
    }
    onTrial &= nowMs - troubledAtMs < StragglerTuning.WINDOW_MS;
    // To run all batches again would add much to such a backlog, so that takes more proof.
    boolean isCostly = hadBacklog && attempt != null && attempt.awaitsFirstCheckpoint();
    List<Charge> guilty =
        charges.stream()
            .filter(charge -> attempt == null || !attempt.hasLivePartner(charge.seat()))
            .filter(
                charge ->
                    !isCostly
                        || charge.pausedSeconds() > 0
                        || charge.seconds() >= StragglerTuning.DOUBTFUL_SECONDS)
            .filter(charge -> readyWorkers.sessionOn(charge.seat()) != 0 && isProved(charge, cold))
            .toList();
    hasSuspect =
        !onTrial
            && !cold
            && readyWorkers.lag().allows(Remedy.MOVE_AT_ONCE)
            && charges.stream().anyMatch(this::isNearlyProved);
    if (guilty.isEmpty()
        || (attempt != null && attempt.lacksCheckpoint())
        || out.size() + guilty.size() > mostOut()) {
      return false;
    }
    onTrial = true;
    guilty.forEach(this::leaveOut);
    return true;
  }

  /**
   * Whether a backlog seems to be one worker's doing. Key groups are then not moved, since the move
   * would wait for that worker, and end the attempt that the evidence is of.
   */
  public boolean hasSuspect() {
    return hasSuspect;
  }

  private boolean isNearlyProved(Charge charge) {
    return charge.seconds() > 1
        && !coldAtMs.containsKey(charge.seat())
        && charge.seconds() < StragglerTuning.SLOW_SECONDS
        && !excuse.holdsNow(charge.seat(), true);
  }

  /**
   * Whether the evidence is enough to leave a worker out. Right after an exclusion only pauses
   * count, since slowness that reappears elsewhere has probably moved with the key groups.
   */
  private boolean isProved(Charge charge, boolean cold) {
    // A backlog that is older than the charge is not this worker's doing, and may explain it.
    boolean inBacklog = readyWorkers.lag().behindForMs() > 1000L * charge.seconds() + BACKLOG_MS;
    boolean compiles = coldAtMs.containsKey(charge.seat());
    if (charge.pausedSeconds()
        >= (cold || compiles || onTrial || inBacklog
            ? StragglerTuning.DOUBTFUL_SECONDS
            : StragglerTuning.PAUSED_SECONDS)) {
      return true;
    }
    // Waits a heartbeat's interval longer, so that the worker's load is known by then.
    long heardSeconds = Heartbeat.intervalMs(term.roster().members().size()) / 1000;
    boolean isOften =
        charge.seconds() >= StragglerTuning.DOUBTFUL_SECONDS
            || (!cold && charge.seconds() >= StragglerTuning.SLOW_SECONDS + heardSeconds);
    // Asked from the first charge on, or a single sample would convict.
    boolean isExcused = excuse.holds(charge.seat(), inBacklog, scope.millis());
    return isOften
        && !compiles
        && !onTrial
        && readyWorkers.lag().allows(Remedy.EVICT_SLOW_WORKER)
        && !isExcused;
  }

  /**
   * The most workers that may be out. If more are slow, the cause is probably one that all share.
   */
  private int mostOut() {
    int workers = readyWorkers.sessions().size() + out.size();
    return Math.min(workers / 2, 2 + workers / StragglerTuning.SPARED_ONE_IN);
  }

  private void leaveOut(Charge charge) {
    out.add(charge.seat());
    readyWorkers.exclusions().add(charge.seat(), term.context().clock().millis());
    boolean pauses = charge.pausedSeconds() >= StragglerTuning.PAUSED_SECONDS;
    String text =
        "goes on without %s, which %s in %d of the last %d seconds"
            .formatted(
                term.roster().member(charge.seat()).id(),
                pauses ? "paused" : "held batches up",
                charge.seconds(),
                StragglerTuning.WINDOW_MS / 1000);
    term.context().events().add(ClusterView.Kind.WORKER, job.get().spec().name(), text);
    if (pauses) {
      term.membership().keepsPausing(charge.seat());
    }
  }

  /**
   * Pings a worker that is out, and keeps it out while it is slow to answer, since taking it back
   * would make batches late.
   */
  private void probe(int seat) {
    Roster.Member member = term.roster().member(seat);
    if (member.standing() == Roster.Standing.GONE) {
      return;
    }
    long askedAtMs = scope.millis();
    term.send(seat, new Control.Ping(term.epoch(), 0));
    scope.after(
        StragglerTuning.ANSWER_MS,
        () -> {
          if (term.context().heartbeatTable().silentMs(member.id()) > scope.millis() - askedAtMs) {
            readyWorkers
                .exclusions()
                .extend(seat, term.context().clock().millis() + StragglerTuning.WINDOW_MS);
          }
        });
  }
}
