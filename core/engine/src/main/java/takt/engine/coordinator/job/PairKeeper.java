package takt.engine.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.PairTeam;
import takt.engine.coordinator.balance.Partners;
import takt.engine.coordinator.balance.Remedy;
import takt.engine.coordinator.balance.ShortOfCpu;
import takt.engine.coordinator.recovery.Recovery;
import takt.engine.meta.Scope;
import takt.engine.policy.PairTuning;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;
import takt.store.TrimMarks;

/**
 * Keeps two members in each place of a paired attempt, with no new attempt. It drops a member that
 * is lost, leaves or fails while its partner goes on, and has a free worker join in its place.
 *
 * <p>The list is not stored. No answer depends on it, and a new leader takes it from a committer.
 */
final class PairKeeper {
  /** A start that was sent to a joining worker, and that it has not confirmed. */
  private record Invitation(AttemptStart start, long sentAtMs) {}

  private final LeaderTerm term;
  private final Scope scope;
  private final AttemptOwner owner;
  private final ReadyWorkers readyWorkers;
  private final StartedAttempt started;
  private final Crew crew;
  private final Fence fence;
  private final Map<Integer, Long> sessions;
  private final List<TrimMarks.Spent> spent;
  private final Map<Integer, Invitation> invitations = new TreeMap<>();
  private final Map<Integer, Long> troubledUntilMs = new HashMap<>();

  /** When each worker was first heard of again that was dropped, and still runs the attempt. */
  private final Map<Integer, Long> outsideSinceMs = new HashMap<>();

  /** Since when each member has been late, though its partner is in step. */
  private final Map<Integer, Long> lateSinceMs = new HashMap<>();

  private long invitedAtMs;
  private long swapAtMs = Long.MIN_VALUE;
  private boolean isAnnouncing;

  /**
   * @param sessions the attempt's, to which joining workers are added
   */
  PairKeeper(
      LeaderTerm term,
      Scope scope,
      AttemptOwner owner,
      ReadyWorkers readyWorkers,
      StartedAttempt started,
      Map<Integer, Long> sessions,
      List<TrimMarks.Spent> spent) {
    this.term = term;
    this.scope = scope;
    this.owner = owner;
    this.readyWorkers = readyWorkers;
    this.started = started;
    this.sessions = sessions;
    this.spent = spent;
    crew = started.crew();
    fence = crew.now().fence();
    invitedAtMs = scope.millis();
  }

  /** Whether a member joins, whose copy a new attempt would throw away. */
  boolean isBusy() {
    return !crew.members().joining().isEmpty()
        && scope.millis() - invitedAtMs < PairTuning.JOINING_MS;
  }

  /** Whether each place has two members, either of which could go on alone. */
  boolean isWhole() {
    return crew.isWhole()
        && lateSinceMs.values().stream()
            .allMatch(sinceMs -> scope.millis() - sinceMs < PairTuning.LATE_MEMBER_MS);
  }

  /** Drops a member if its place can go on without it, and returns whether it can. */
  boolean goOnWithout(int seat, String why) {
    if (!crew.hasLivePartner(seat)) {
      return false;
    }
    Members members = crew.members();
    event(why + "; " + idOf(members.partnerOf(seat)) + " goes on alone");
    invitations.remove(seat);
    lateSinceMs.remove(seat);
    change(members.with(members.slotOf(seat), Members.NONE, false));
    return true;
  }

  /** Likewise for a failure that its partner need not have. */
  boolean goOnWithout(int seat, Heartbeat.Trouble trouble) {
    boolean mayBeItsOwn =
        trouble.inputLost() || (!trouble.fatal() && !trouble.cutLost() && trouble.held() == null);
    troubledUntilMs.put(seat, scope.millis() + PairTuning.TROUBLED_MS);
    return mayBeItsOwn && goOnWithout(seat, idOf(seat) + " has failed: " + trouble.message());
  }

  /** Has a member's partner do what only one of them should, and returns whether it can. */
  boolean letPartnerLead(int seat) {
    Members members = crew.members();
    int slot = members.slotOf(seat);
    if (crew.hasLivePartner(seat) && members.first(slot / Members.SIDES) == seat) {
      change(members.ledBy(slot ^ 1));
    }
    return crew.hasLivePartner(seat);
  }

  /** Hears from a worker that runs this attempt, or once did and has not been told otherwise. */
  void heard(int seat, Heartbeat.Member state) {
    Members members = crew.members();
    if (!crew.has(seat)) {
      // While its side is free it may get that back, and then has only to catch up.
      long sinceMs = outsideSinceMs.computeIfAbsent(seat, unused -> scope.millis());
      if (members.seats()[state.slot()] != Members.NONE
          || isTroubled(seat)
          || scope.millis() - sinceMs >= PairTuning.OUTSIDE_MS) {
        tell(seat);
      }
      return;
    }
    if (!state.knows(members) && !isAnnouncing) {
      tell(seat);
    }
    Invitation invitation = invitations.get(seat);
    if (members.slotOf(seat) != state.slot()
        || (invitation != null && !state.knows(requireNonNull(invitation.start().members())))) {
      return;
    }
    invitations.remove(seat);
    Heartbeat.Member partner = partnerInStep(seat);
    boolean isLate =
        !state.inStep()
            || (partner != null
                && state.latePercent() >= partner.latePercent() + PairTuning.MORE_LATE_PERCENT);
    if (!isLate) {
      lateSinceMs.remove(seat);
    }
    if (!members.isLive(seat) && state.inStep()) {
      event(idOf(seat) + " is in step with " + idOf(members.partnerOf(seat)));
      change(members.with(state.slot(), seat, false));
    } else if (members.isLive(seat) && !state.hasState()) {
      lostState(seat, state.slot());
    } else if (state.hasState() && isLate && partner != null) {
      long lateMs = scope.millis() - lateSinceMs.computeIfAbsent(seat, unused -> scope.millis());
      boolean isReplaced =
          lateMs >= PairTuning.LATE_MEMBER_MS
              && !readyWorkers.cold().has(seat)
              && replace(seat, partners().stolenPercent(seat), "does not keep up");
      if (!isReplaced
          && lateMs >= (state.inStep() ? PairTuning.LATE_MEMBER_MS : PairTuning.LATE_FIRST_MS)) {
        letPartnerLead(seat);
      }
    }
  }

  /** Machines change, and a place whose members have both become slow delays every batch. */
  private void relieveSlowestPlace() {
    Members members = crew.members();
    Partners partners = partners();
    Comparator<Integer> bySlowness = Comparator.comparingInt(partners::stolenPercent);
    int quicker =
        IntStream.range(0, members.places())
            .mapToObj(
                rank -> IntStream.of(members.seatsOf(rank)).boxed().min(bySlowness).orElseThrow())
            .max(bySlowness)
            .orElseThrow();
    int stolen = partners.stolenPercent(quicker);
    int median = members.all().map(partners::stolenPercent).sorted().toArray()[members.places()];
    if (stolen
            >= Math.max(PairTuning.SLOW_STOLEN_PERCENT, StragglerTuning.TIMES_THE_MEDIAN * median)
        && !readyWorkers.cold().has(quicker)) {
      replace(members.partnerOf(quicker), stolen / 2, "is short of CPU time, as is its partner");
    }
  }

  /**
   * Has the quickest spare take a member's side, and returns whether there was one. Places that
   * have only one member come first.
   */
  private boolean replace(int seat, int mostStolenPercent, String why) {
    if (crew.seats().cardinality() < crew.members().seats().length
        || crew.members().joining().cardinality() >= mostJoining()
        || !crew.hasLivePartner(seat)) {
      return false;
    }
    int slot = crew.members().slotOf(seat);
    int partner = crew.members().partnerOf(seat);
    Partners partners = partners();
    Optional<Integer> spare =
        spares().stream()
            .filter(each -> partners.fits(each, partner, lanesOf(slot / Members.SIDES)))
            .filter(each -> partners.stolenPercent(each) <= mostStolenPercent)
            .boxed()
            .min(Comparator.comparingInt(partners::stolenPercent));
    if (spare.isPresent()) {
      troubledUntilMs.put(seat, scope.millis() + PairTuning.REPLACED_MS);
      goOnWithout(seat, idOf(seat) + " " + why);
      admit(spare.get(), slot);
    }
    return spare.isPresent();
  }

  /**
   * @param mayInvite whether the attempt commits batches, so that there is state to copy
   */
  void review(boolean mayInvite) {
    for (int seat : crew.members().all().filter(term.membership()::isLeaving).toArray()) {
      goOnWithout(seat, idOf(seat) + " is leaving");
    }
    if (mayInvite && crew.seats().cardinality() < crew.members().seats().length) {
      invite();
    } else if (mayInvite && crew.isWhole() && scope.millis() >= swapAtMs) {
      swapAtMs = scope.millis() + PairTuning.LATE_MEMBER_MS;
      relieveSlowestPlace();
    }
    long nowMs = scope.millis();
    invitations.replaceAll(
        (seat, sent) -> {
          if (nowMs - sent.sentAtMs() < Recovery.resendMs(sessions.size())) {
            return sent;
          }
          term.membership().inquire(seat);
          return sendStart(seat);
        });
  }

  private void lostState(int seat, int slot) {
    String why = idOf(seat) + " has fallen too far behind";
    if (crew.hasLivePartner(seat)) {
      event(why + ", and joins anew");
      invitedAtMs = scope.millis();
      change(crew.members().with(slot, seat, true));
    } else {
      owner.replace(fence, new RestartRequest(why));
    }
  }

  /** The workers of the job's team that could take a place. */
  private BitSet spares() {
    BitSet free = new BitSet();
    readyWorkers.sessions().keySet().stream()
        .filter(seat -> !crew.has(seat) && !isTroubled(seat))
        .forEach(free::set);
    PairTeam.Choice team =
        free.isEmpty() ? null : readyWorkers.pairTeam(crew.now().onFirsts().holders());
    free.and(team == null ? new BitSet() : team.all());
    return free;
  }

  private Partners partners() {
    return new Partners(term.roster(), term.context().heartbeatTable());
  }

  private int lanesOf(int rank) {
    return requireNonNull(crew.now().layout().pairing()).lanes()[rank];
  }

  private void invite() {
    BitSet free = spares();
    for (int seat : free.stream().toArray()) {
      Heartbeat.Member former = stateOf(seat);
      if (former != null && crew.members().seats()[former.slot()] == Members.NONE) {
        free.clear(seat);
        admit(seat, former.slot());
      }
    }
    relieveLoneMembers(free);
    if (free.isEmpty()) {
      return;
    }
    Members members = crew.members();
    Map<Integer, Integer> lanesOfSingles = new TreeMap<>();
    IntStream.range(0, members.places())
        .filter(rank -> members.seatsOf(rank).length == 1)
        .forEach(rank -> lanesOfSingles.put(members.first(rank), lanesOf(rank)));
    // A new process is cold, and takes longer to copy and to catch up.
    BitSet warm = new BitSet();
    free.stream()
        .filter(seat -> !term.membership().hasArrivedWithin(seat, PairTuning.COLD_MS))
        .forEach(warm::set);
    Partners partners = partners();
    Map<Integer, Integer> chosen = new LinkedHashMap<>(partners.match(lanesOfSingles, warm));
    lanesOfSingles.keySet().removeAll(chosen.keySet());
    chosen.values().forEach(free::clear);
    chosen.putAll(partners.match(lanesOfSingles, free));
    chosen.entrySet().stream()
        .sorted(Comparator.comparingInt(pair -> partners.leftMillicores(pair.getKey())))
        .limit(Math.max(0, mostJoining() - members.joining().cardinality()))
        .forEach(pair -> admit(pair.getValue(), members.slotOf(pair.getKey()) ^ 1));
  }

  /**
   * They may be why the job is late, so no lag puts that off. Takes those who join from the free.
   */
  private void relieveLoneMembers(BitSet free) {
    ShortOfCpu shortOfCpu = new ShortOfCpu(partners(), crew.members());
    for (int lone : shortOfCpu.loneMembers()) {
      if (crew.members().joining().cardinality() >= manyJoining()) {
        return;
      }
      int slot = crew.members().slotOf(lone) ^ 1;
      int lanes = lanesOf(slot / Members.SIDES);
      shortOfCpu
          .spareFor(lone, lanes, free)
          .or(() -> takeSecond(shortOfCpu.giversFor(lone, lanes, crew.members()), lone))
          .ifPresent(
              seat -> {
                free.clear(seat);
                admit(seat, slot);
              });
    }
  }

  /**
   * Takes the partner of one of these. That one must have just been heard, since it may be lost
   * without a verdict so far. If none has, some are asked.
   */
  private Optional<Integer> takeSecond(List<Integer> firsts, int lone) {
    for (int first : firsts) {
      int second = crew.members().partnerOf(first);
      if (term.context().heartbeatTable().silentMs(idOf(first)) <= PairTuning.JUST_HEARD_MS
          && partnerInStep(second) != null
          && !lateSinceMs.containsKey(first)) {
        goOnWithout(second, idOf(lone) + " needs " + idOf(second) + " more");
        return Optional.of(second);
      }
    }
    firsts.stream().limit(PairTuning.FEW_JOINING).forEach(term.membership()::inquire);
    return Optional.empty();
  }

  private int manyJoining() {
    return Math.max(PairTuning.FEW_JOINING, crew.members().places() / PairTuning.PLACES_A_JOINER);
  }

  /** A copy takes time from a member that has no partner to make up for it. */
  private int mostJoining() {
    if (readyWorkers.lag().allows(Remedy.JOIN_MANY)) {
      return manyJoining();
    }
    return readyWorkers.lag().allows(Remedy.JOIN_FEW) ? PairTuning.FEW_JOINING : 0;
  }

  private void admit(int seat, int slot) {
    sessions.put(seat, readyWorkers.sessionOn(seat));
    outsideSinceMs.remove(seat);
    change(crew.members().with(slot, seat, true));
    event(idOf(seat) + " joins " + idOf(crew.members().partnerOf(seat)));
    invitedAtMs = scope.millis();
    invitations.put(seat, sendStart(seat));
  }

  private Invitation sendStart(int seat) {
    AttemptStart start =
        AttemptStart.joining(
            owner.record(),
            requireNonNull(sessions.get(seat)),
            term.roster().version(),
            MessageCodec.pack(crew.now().layout()),
            started.afterBatch(),
            started.planner().plan(),
            spent,
            owner.singlyBefore(),
            crew.members());
    term.send(seat, start);
    return new Invitation(start, scope.millis());
  }

  /** Changes that come together, as when a zone is lost, share one message to each member. */
  private void change(Members next) {
    crew.set(next);
    announce();
  }

  void announce() {
    if (!isAnnouncing) {
      isAnnouncing = true;
      scope.execute(
          () -> {
            isAnnouncing = false;
            crew.members().all().forEach(this::tell);
          });
    }
  }

  private void tell(int seat) {
    term.send(
        seat,
        new Control.MembersAre(
            owner.record().id(), fence, crew.members(), term.roster().version()));
  }

  private boolean isTroubled(int seat) {
    return scope.millis() < troubledUntilMs.getOrDefault(seat, Long.MIN_VALUE);
  }

  private Heartbeat.@Nullable Member partnerInStep(int seat) {
    int partner = crew.members().partnerOf(seat);
    Heartbeat.Member state = partner == Members.NONE ? null : stateOf(partner);
    return state != null && state.inStep() ? state : null;
  }

  private Heartbeat.@Nullable Member stateOf(int seat) {
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    return state != null && state.started().equals(fence) && state.trouble() == null
        ? state.member()
        : null;
  }

  private String idOf(int seat) {
    return term.roster().member(seat).id();
  }

  private void event(String text) {
    term.context().events().add(ClusterView.Kind.RECOVERY, owner.record().spec().name(), text);
  }
}
