package takt.engine.coordinator.balance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.meta.Protection;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Members;
import takt.engine.protocol.Pairing;

/**
 * Chooses the workers of a job with pairs. One worker stands for each place, so that the {@link
 * Balancer} and a recovery weigh and move key groups as they do without pairs.
 */
public final class PairTeam {
  /**
   * @param firsts one for each place
   * @param all those, their partners, and the spares that replace lost members
   */
  public record Choice(BitSet firsts, BitSet all) {}

  private record Running(Pairing pairing, Members members) {}

  private final LeaderTerm term;
  private final Halves halves;
  private final Lag lag;
  private @Nullable Running running;

  /** When the job last had two workers for each of its places. */
  private long enoughAtMs;

  private long retryAtMs = Long.MIN_VALUE;

  public PairTeam(LeaderTerm term, Halves halves, Lag lag) {
    this.term = term;
    this.halves = halves;
    this.lag = lag;
  }

  /** Says what the job's latest attempt runs on. */
  public void runsOn(AttemptLayout layout, Members members) {
    Pairing pairing = layout.pairing();
    if (running == null || members.all().count() == members.seats().length) {
      enoughAtMs = term.scope().millis();
    }
    running = pairing == null ? null : new Running(pairing, members);
  }

  /** Whether it is time for another attempt that is only to pair the job. */
  public boolean takeTurn() {
    boolean isDue = term.scope().millis() >= retryAtMs;
    retryAtMs = isDue ? term.scope().millis() + PairTuning.RETRY_MS : retryAtMs;
    return isDue;
  }

  /** The partner of a member if that is in step, and otherwise {@link Members#NONE}. */
  public int livePartnerOf(int seat) {
    Members members = running == null ? null : running.members();
    return members != null && members.slotOf(seat) >= 0 && members.isLive(members.partnerOf(seat))
        ? members.partnerOf(seat)
        : Members.NONE;
  }

  /** Those of the latest attempt, if that is paired. */
  public BitSet members() {
    BitSet seats = new BitSet();
    if (running != null) {
      running.members().all().forEach(seats::set);
    }
    return seats;
  }

  /** The roster, in which each member has only the lanes of its place. */
  public Roster roster() {
    Roster all = term.roster();
    Running now = running;
    if (now == null) {
      return all;
    }
    List<Roster.Member> capped = new ArrayList<>(all.members());
    for (int rank = 0; rank < now.members().places(); rank++) {
      for (int seat : now.members().seatsOf(rank)) {
        Roster.Member its = all.member(seat);
        int lanes = Math.min(its.lanes(), now.pairing().lanes()[rank]);
        capped.set(
            seat,
            new Roster.Member(
                its.id(), its.address(), its.host(), lanes, its.incarnation(), its.standing()));
      }
    }
    return new Roster(
        all.version(), all.copies(), capped, all.spares(), all.retiring(), all.level());
  }

  /**
   * Null if the job should have no pairs.
   *
   * @param holders one seat for each place that has key groups
   */
  public @Nullable Choice choose(BitSet candidates, BitSet holders) {
    if (halves.ruledOut().isPresent()) {
      return null;
    }
    Running now = running;
    BitSet members = members();
    members.or(holders);
    BitSet all = halves.both(candidates, members);
    Partners partners = partners();
    int pairs = partners.mostPairs(all);
    int places = obstacle(candidates, holders).isEmpty() && pairs > 0 ? placesFor(pairs) : 0;
    if (now != null && awaitsWorkers(now, pairs)) {
      members.and(candidates);
      all.or(members);
      int held = Pairing.placesFrom(Math.max(1, holders.cardinality()));
      places = held <= all.cardinality() ? Math.max(places, held) : places;
    }
    return places == 0 ? null : new Choice(firsts(places, all, holders, partners), all);
  }

  /**
   * Some workers are kept as spares unless the job says how many compute. No place is given up to
   * have spares again.
   */
  private int placesFor(int pairs) {
    if (halves.isSpreadGiven()) {
      return Pairing.placesWithin(pairs);
    }
    int workers = term.roster().seats(standing -> standing != Roster.Standing.GONE).length;
    int spares = Math.max(0, workers - 2 * Grid.DIRECT_LIMIT) / PairTuning.WORKERS_A_SPARE;
    int wanted = (workers - spares) / 2;
    int held = running == null ? 0 : running.members().places();
    return Pairing.placesWithin(Math.min(pairs, Math.max(wanted, held)));
  }

  /** Why the job should have no second copy. */
  public Optional<Protection> obstacle(BitSet candidates, BitSet holders) {
    if (running != null && partners().mostPairs(candidates) >= running.members().places()) {
      return halves.obstacleToKeepingPairs();
    }
    // To the halves, a job that has its protection already is one whose holders are in one half.
    return halves.obstacle(candidates, running == null ? holders : new BitSet());
  }

  private Partners partners() {
    return new Partners(term.roster(), term.context().heartbeatTable());
  }

  /** A lag ends the wait only if it also ends the pairs. Fewer places would add to it. */
  private boolean awaitsWorkers(Running now, int pairs) {
    if (pairs >= now.members().places()) {
      enoughAtMs = term.scope().millis();
      return false;
    }
    return (lag.allows(Remedy.RESERVE_HALF) || halves.obstacleToKeepingPairs().isEmpty())
        && term.scope().millis() - enoughAtMs < PairTuning.SHORT_MS;
  }

  /** A worker that is a second member comes last, since it would have to drop its state. */
  private BitSet firsts(int places, BitSet all, BitSet holders, Partners partners) {
    BitSet free = (BitSet) all.clone();
    free.andNot(holders);
    Stream<Integer> earlier = Stream.empty();
    Running now = running;
    if (now != null) {
      Members members = now.members();
      members.all().forEach(free::clear);
      earlier =
          IntStream.range(0, members.places())
              .filter(rank -> Arrays.stream(members.seatsOf(rank)).noneMatch(holders::get))
              .mapToObj(members::first);
    }
    List<Integer> held = partners.firstsFirst(holders);
    BitSet firsts = new BitSet();
    Stream.of(held.stream(), earlier, partners.firstsFirst(free).stream(), all.stream().boxed())
        .flatMap(seats -> seats)
        .filter(all::get)
        .distinct()
        .limit(places)
        .forEach(firsts::set);
    return firsts;
  }
}
