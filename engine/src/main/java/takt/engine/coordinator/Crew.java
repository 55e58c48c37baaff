package takt.engine.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.job.JobSpec;
import takt.engine.plan.Heartbeat;
import takt.store.BlockId;

/** Which workers have a job loaded, and so can take part in its next attempt. */
record Crew(Term term, Supplier<JobSpec> spec) {
  /**
   * How long a job that runs nowhere waits for workers that are down or slow to load, since they
   * may be starting too.
   */
  private static final long GATHER_MS = 3000;

  private static final long HURRIED_GATHER_MS = 500;
  private static final long LOAD_MS = 20_000;

  /** What a worker last said of this revision of the job. */
  Heartbeat.@Nullable Job stateOn(int seat) {
    Roster.Member member = term.roster().member(seat);
    Heartbeat heartbeat = member.standing().answers() ? term.office().sightings().of(member) : null;
    Heartbeat.Job state = heartbeat == null ? null : heartbeat.job(spec.get().id());
    return state != null && state.revision() == spec.get().code().revision() ? state : null;
  }

  Heartbeat.Load loadOn(int seat) {
    Heartbeat.Job state = stateOn(seat);
    return state == null ? Heartbeat.Load.NONE : state.load();
  }

  /** A worker's session of the job, or 0 if it cannot take part. */
  long sessionOn(int seat) {
    Heartbeat.Job state = stateOn(seat);
    return state == null ? 0 : state.session();
  }

  /** The sessions of all who can take part, by seat. */
  NavigableMap<Integer, Long> sessions() {
    NavigableMap<Integer, Long> sessions = new TreeMap<>();
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      long session = sessionOn(seat);
      if (session != 0) {
        sessions.put(seat, session);
      }
    }
    return sessions;
  }

  /** Whether the job can do without the others for a while. */
  boolean mostTakePart() {
    return 2 * sessions().size() >= term.roster().seats(Roster.Standing::answers).length;
  }

  /**
   * Whether to start with those who can take part now.
   *
   * @param running whether the job has been under way, so that every moment is a delay
   * @param onSchedule whether a wait makes batches late, which a few workers that are down are not
   *     worth
   */
  boolean suffices(boolean running, boolean onSchedule, long waitedMs) {
    Set<Integer> ready = sessions().keySet();
    Roster roster = term.roster();
    if (ready.isEmpty()) {
      return false;
    }
    if (running
        || ready.stream()
            .anyMatch(seat -> !requireNonNull(stateOn(seat)).started().equals(Fence.NONE))) {
      return true;
    }
    boolean allLoaded = ready.size() == roster.seats(Roster.Standing::answers).length;
    boolean allHere = !term.membership().expectsArrival(GATHER_MS);
    boolean mostLoaded = 2 * ready.size() > roster.seats(Roster.Standing::answers).length;
    boolean gathered = term.membership().sinceArrivalMs() >= GATHER_MS;
    boolean nearlyAll = 4 * ready.size() >= 3 * roster.seats(s -> s != Roster.Standing.GONE).length;
    return waitedMs >= LOAD_MS
        || (onSchedule && allLoaded && nearlyAll && waitedMs >= HURRIED_GATHER_MS)
        || (mostLoaded && gathered && waitedMs >= GATHER_MS)
        || (allLoaded && (allHere || gathered));
  }

  /** A reason that some worker gives for not going on, or empty. */
  String trouble() {
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      Roster.Member member = term.roster().member(seat);
      Heartbeat heartbeat = term.office().sightings().of(member);
      Heartbeat.Job state = stateOn(seat);
      if (state != null && state.trouble() != null) {
        return member.id() + ": " + state.trouble().message();
      }
      for (BlockId block : heartbeat == null ? List.<BlockId>of() : heartbeat.missingBlocks()) {
        if (block.job() == spec.get().id()) {
          return missing(block);
        }
      }
    }
    return term.office().blocks().missing().stream()
        .filter(block -> block.job() == spec.get().id())
        .map(Crew::missing)
        .findFirst()
        .orElse("");
  }

  private static String missing(BlockId block) {
    return "no worker in reach has a copy of " + block;
  }
}
