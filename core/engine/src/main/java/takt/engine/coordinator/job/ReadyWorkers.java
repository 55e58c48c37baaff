package takt.engine.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.ColdWorkers;
import takt.engine.coordinator.balance.Halves;
import takt.engine.coordinator.balance.Lag;
import takt.engine.coordinator.balance.MemoryNeed;
import takt.engine.coordinator.balance.PairTeam;
import takt.engine.coordinator.balance.Remedy;
import takt.engine.coordinator.balance.SpareLoaders;
import takt.engine.coordinator.balance.Spread;
import takt.engine.coordinator.balance.StarvedWorkers;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.meta.Protection;
import takt.engine.meta.Scope;
import takt.engine.policy.RecoveryTuning;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;
import takt.engine.protocol.WaitReason;
import takt.store.BlockId;

/** Which workers have a job loaded, and so can take part in its next attempt. */
public record ReadyWorkers(
    LeaderTerm term,
    Supplier<JobSpec> spec,
    Exclusions exclusions,
    Spread spread,
    SpareLoaders spares,
    Halves halves,
    PairTeam pairs,
    MemoryNeed memory,
    ColdWorkers cold,
    Lag lag) {
  static ReadyWorkers of(LeaderTerm term, Scope scope, Supplier<JobRecord> job) {
    Lag lag = new Lag(scope.millis(), job.get().spec().settings().intervalMs());
    Spread spread = new Spread(term, job, lag);
    Exclusions exclusions = new Exclusions();
    SpareLoaders spares = new SpareLoaders(term, job.get().id(), spread, exclusions);
    Halves halves = new Halves(term, job, spread, lag);
    return new ReadyWorkers(
        term,
        () -> job.get().spec(),
        exclusions,
        spread,
        spares,
        halves,
        new PairTeam(term, halves, lag),
        new MemoryNeed(term, scope, job.get().id(), job.get().mode(), spread::startWithState),
        new ColdWorkers(term, job, lag),
        lag);
  }

  /**
   * What a worker last said of the job; null if it does not answer, or has outdated code or logins.
   */
  public Heartbeat.@Nullable Job stateOn(int seat) {
    Roster.Member member = term.roster().member(seat);
    Heartbeat heartbeat =
        member.standing().answers() ? term.context().heartbeatTable().of(member) : null;
    Heartbeat.Job state = heartbeat == null ? null : heartbeat.job(spec.get().id());
    return state != null
            && spec.get().continues(state.revision())
            && state.loginHash() == spec.get().loginHash()
        ? state
        : null;
  }

  /** The attempt that a worker last said it runs, or none. */
  Fence attemptOn(int seat) {
    Heartbeat.Job state = stateOn(seat);
    return state == null ? Fence.NONE : state.started();
  }

  public Heartbeat.Load loadOn(int seat) {
    Heartbeat.Job state = stateOn(seat);
    return state == null ? Heartbeat.Load.NONE : state.load();
  }

  /** The lesser of a worker's load and its partner's, since a batch takes the quicker of them. */
  public Heartbeat.Load loadOfPlace(int seat) {
    Heartbeat.Load own = loadOn(seat);
    int partner = pairs.livePartnerOf(seat);
    Heartbeat.Load other = partner == Members.NONE ? own : loadOn(partner);
    return Arrays.equals(own.groups(), other.groups())
            && Arrays.stream(other.microsPerSecond()).sum()
                < Arrays.stream(own.microsPerSecond()).sum()
        ? other
        : own;
  }

  /** A worker's session of the job, or 0 if it cannot take part. */
  public long sessionOn(int seat) {
    Heartbeat.Job state = stateOn(seat);
    return state == null || exclusions.has(seat) ? 0 : state.session();
  }

  /** The sessions of all who can take part, by seat. */
  public NavigableMap<Integer, Long> sessions() {
    NavigableMap<Integer, Long> sessions = new TreeMap<>();
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      long session = sessionOn(seat);
      if (session != 0) {
        sessions.put(seat, session);
      }
    }
    return sessions;
  }

  /**
   * The workers that are up and should have no part in the job: the starved, the stopping, and
   * those beyond its spread. While it is behind, none of them is one that has key groups.
   *
   * @param holders those that have some of its key groups
   */
  public BitSet sidelined(BitSet holders) {
    BitSet out = unfit(holders);
    BitSet candidates = candidates(out);
    out.or(candidates);
    PairTeam.Choice paired = pairs.choose(candidates, holders);
    out.andNot(paired != null ? paired.firsts() : spread.choose(candidates, holders));
    return unlessNeeded(out, holders);
  }

  /** Why a job on these holders should have no second copy, if so. */
  public Optional<Protection> obstacle(BitSet holders) {
    Optional<Protection> own = pairs.obstacle(candidates(unfit(holders)), holders);
    return own.isPresent() || term.roster().hasLevel(6)
        ? own
        : Optional.of(
            Protection.missing("it gets pairs once the last node of the cluster is upgraded"));
  }

  /** See {@link PairTeam#choose}. Null too until all nodes know pairs. */
  public PairTeam.@Nullable Choice pairTeam(BitSet holders) {
    return term.roster().hasLevel(6) ? pairs.choose(candidates(unfit(holders)), holders) : null;
  }

  private BitSet candidates(BitSet unfit) {
    BitSet candidates = new BitSet();
    Arrays.stream(term.roster().seats(standing -> standing == Roster.Standing.UP))
        .filter(seat -> !unfit.get(seat) && sessionOn(seat) != 0)
        .forEach(candidates::set);
    return candidates;
  }

  private BitSet unfit(BitSet holders) {
    BitSet out =
        unlessNeeded(
            StarvedWorkers.of(term.roster(), term.context().heartbeatTable(), holders), holders);
    // No hop waits for a starved worker that has a partner, and one that has none soon will.
    out.andNot(pairs.members());
    // A host keeps back most from a machine whose compilers fill its idle time.
    holders.stream().filter(out::get).filter(cold::has).forEach(out::clear);
    Arrays.stream(term.roster().seats(standing -> standing == Roster.Standing.UP))
        .filter(term.membership()::isLeaving)
        .forEach(out::set);
    return out;
  }

  private BitSet unlessNeeded(BitSet out, BitSet holders) {
    if (!lag.allows(Remedy.RELEASE_WORKER)) {
      out.andNot(holders);
    }
    return out;
  }

  /**
   * Whether at least half of the workers can take part, so that the job can do without the others
   * for a while.
   */
  boolean mostTakePart() {
    return 2 * sessions().size()
        >= term.roster().seats(Roster.Standing::answers).length - spares.count();
  }

  /**
   * Whether to start an attempt on the workers that are ready now. A job that has been under way
   * waits only for enough memory. Another waits for the workers that are loading it or may be
   * starting, for a time in proportion to missing / ready.
   *
   * @param running whether the job has been under way, so that every moment is a delay
   */
  boolean suffices(boolean running, long waitedMs) {
    Set<Integer> ready = sessions().keySet();
    Roster roster = term.roster();
    memory.readyAre(ready.size());
    if (ready.isEmpty() || lackOfMemory(ready).isPresent()) {
      return false;
    }
    if (running
        || ready.stream()
            .anyMatch(seat -> !requireNonNull(stateOn(seat)).started().equals(Fence.NONE))) {
      return true;
    }
    if (waitedMs < WarmUpTuning.LONGEST_WAIT_MS && isWarmingUp()) {
      return false;
    }
    int loading =
        (int)
            Arrays.stream(roster.seats(Roster.Standing::answers))
                .filter(seat -> !ready.contains(seat) && !exclusions.has(seat) && !spares.has(seat))
                .count();
    int missing = loading + term.membership().mayArrive(RecoveryTuning.GATHER_MS);
    long loadMs =
        loading == 0
            ? 0
            : Math.max(
                warmingUp().findAny().isPresent() ? WarmUpTuning.HEAVY_GATHER_MS : 0,
                RecoveryTuning.GATHER_MS + RecoveryTuning.LOAD_MS_A_WORKER * ready.size());
    return waitedMs
        >= Math.min(
            RecoveryTuning.LONGEST_WAIT_MS,
            loadMs + RecoveryTuning.GATHER_MS * missing / ready.size());
  }

  /**
   * How far ahead a new job's clock is set, so that its first batch is on time. A light job starts
   * at once, and catches up in a moment.
   */
  long leadMs() {
    long workers = warmingUp().count();
    return workers == 0 ? 0 : RecoveryTuning.LEAD_MS + RecoveryTuning.LEAD_MS_A_WORKER * workers;
  }

  boolean isWarmingUp() {
    return warmingUp().anyMatch(state -> !state.loaded());
  }

  private Stream<Heartbeat.Job> warmingUp() {
    return Arrays.stream(term.roster().seats(Roster.Standing::answers))
        .mapToObj(seat -> Optional.ofNullable(stateOn(seat)))
        .flatMap(Optional::stream)
        .filter(Heartbeat.Job::warmsUp);
  }

  /**
   * Leaves out those who alone cannot reach an outside system, and returns whether there are new
   * ones.
   */
  boolean maybeExclude() {
    Map<Integer, WaitReason> complaints = new TreeMap<>();
    reasonsBySeat()
        .forEach(
            (seat, reasons) ->
                reasons.stream()
                    .filter(WaitReason::othersMayServe)
                    .min(Comparator.comparingLong(WaitReason::sinceMs))
                    .ifPresent(oldest -> complaints.put(seat, oldest)));
    if (complaints.isEmpty() && exclusions.isEmpty()) {
      return false;
    }
    int[] seats = term.roster().seats(Roster.Standing::answers);
    exclusions.noteAttempts(
        Arrays.stream(seats)
            .mapToObj(seat -> Optional.ofNullable(stateOn(seat)).map(Heartbeat.Job::committer))
            .flatMap(Optional::stream)
            .map(Heartbeat.Commits::rebuilding)
            .toList(),
        term.context().clock().millis());
    List<Integer> excluded =
        exclusions.review(
            complaints,
            seats.length,
            seat -> term.jobs().stream().anyMatch(job -> job.goesOnWithout(seat)),
            term.context().clock().millis());
    for (int seat : excluded) {
      String text =
          "goes on without %s, which waits for %s"
              .formatted(
                  term.roster().member(seat).id(), requireNonNull(complaints.get(seat)).what());
      term.context().events().add(ClusterView.Kind.WORKER, spec.get().name(), text);
    }
    return !excluded.isEmpty();
  }

  /** By the node's id, what this coordinator and the workers that the job needs wait for. */
  Map<String, List<WaitReason>> reasons() {
    Map<String, List<WaitReason>> all = new TreeMap<>();
    List<WaitReason> own = forJob(term.context().reasons().lasting());
    if (!own.isEmpty()) {
      all.put(term.context().config().id(), own);
    }
    reasonsBySeat()
        .forEach(
            (seat, reasons) -> {
              if (!exclusions.has(seat)) {
                all.put(term.roster().member(seat).id(), reasons);
              }
            });
    return all;
  }

  /** A failure that some worker has met, or a block that a node waits for. */
  Optional<WaitCause> trouble() {
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      Roster.Member member = term.roster().member(seat);
      Heartbeat heartbeat = term.context().heartbeatTable().of(member);
      Heartbeat.Job state = stateOn(seat);
      if (state != null && state.trouble() != null && !exclusions.has(seat)) {
        return Optional.of(
            new WaitCause(
                member.id() + ", which says: " + state.trouble().message(),
                "Its log has more. It keeps trying."));
      }
      Optional<WaitCause> block =
          missing(heartbeat == null ? List.of() : heartbeat.missingBlocks());
      if (block.isPresent()) {
        return block;
      }
    }
    return missing(term.context().blocks().missing()).or(() -> lackOfMemory(sessions().keySet()));
  }

  /**
   * Why the job waits for more memory, if it does. It waits only while more workers may come. One
   * that is too large for all of them is left to fail, with a message that says so.
   */
  private Optional<WaitCause> lackOfMemory(Set<Integer> ready) {
    long missing =
        Arrays.stream(term.roster().seats(standing -> standing != Roster.Standing.GONE))
            .filter(seat -> !ready.contains(seat) && !spares.has(seat))
            .count();
    return missing > 0 && !ready.isEmpty() ? memory.shortfall(ready, missing) : Optional.empty();
  }

  private Optional<WaitCause> missing(Collection<BlockId> blocks) {
    return blocks.stream()
        .filter(block -> block.job() == spec.get().id())
        .findFirst()
        .map(
            block ->
                new WaitCause(
                    "a stored block: no worker in reach has a copy of " + block,
                    (block.kind() == BlockId.Kind.OUTPUT
                            ? "A worker makes it again from the input, if it can. "
                            : "")
                        + "Bring back the workers that are down, with their disks."));
  }

  private Map<Integer, List<WaitReason>> reasonsBySeat() {
    Map<Integer, List<WaitReason>> bySeat = new TreeMap<>();
    for (String id : term.context().heartbeatTable().waiting()) {
      int seat = term.roster().seatOf(id);
      Heartbeat heartbeat =
          seat >= 0 && term.roster().member(seat).standing().answers()
              ? term.context().heartbeatTable().of(term.roster().member(seat))
              : null;
      List<WaitReason> reasons = heartbeat == null ? List.of() : forJob(heartbeat.reasons());
      if (!reasons.isEmpty()) {
        bySeat.put(seat, reasons);
      }
    }
    return bySeat;
  }

  private List<WaitReason> forJob(List<WaitReason> reasons) {
    return reasons.stream().filter(reason -> reason.concerns(spec.get().id())).toList();
  }
}
