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
  /** How long a job that runs nowhere waits for as many workers again as it has. */
  private static final long GATHER_MS = 3000;

  /** The slowest of many workers is slower, and the attempt that would take it in costs more. */
  private static final long LOAD_MS_A_WORKER = 12;

  private static final long LONGEST_WAIT_MS = 20_000;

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
   * Whether to start with those who can take part now. The more load they would bear for workers
   * that are loading the job or may be starting, the longer it waits for those.
   *
   * @param running whether the job has been under way, so that every moment is a delay
   */
  boolean suffices(boolean running, long waitedMs) {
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
    int loading = roster.seats(Roster.Standing::answers).length - ready.size();
    int missing = loading + term.membership().mayArrive(GATHER_MS);
    long loadMs = loading == 0 ? 0 : GATHER_MS + LOAD_MS_A_WORKER * ready.size();
    return waitedMs >= Math.min(LONGEST_WAIT_MS, loadMs + GATHER_MS * missing / ready.size());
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
