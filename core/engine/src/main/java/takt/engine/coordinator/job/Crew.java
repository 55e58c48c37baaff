package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.coordinator.balance.PairTeam;
import takt.engine.coordinator.recovery.EarlierAttempt;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Members;

/** The workers of an attempt that is under way. Those of a paired one change. */
final class Crew {
  private final PairTeam team;
  private EarlierAttempt now;
  private BitSet seats = new BitSet();

  Crew(PairTeam team, Fence fence, AttemptLayout layout, Members members) {
    this.team = team;
    now = EarlierAttempt.of(fence, layout, members);
    changed();
  }

  /** What the next attempt needs to know of this one. */
  EarlierAttempt now() {
    return now;
  }

  Members members() {
    return now.members();
  }

  void set(Members next) {
    now = EarlierAttempt.of(now.fence(), now.layout(), next);
    changed();
  }

  boolean has(int seat) {
    return seats.get(seat);
  }

  BitSet seats() {
    return (BitSet) seats.clone();
  }

  /** Whether a member's place can do without it. */
  boolean hasLivePartner(int seat) {
    return has(seat) && members().isLive(members().partnerOf(seat));
  }

  boolean canDoWithout(IntStream workers) {
    BitSet gone = new BitSet();
    workers.forEach(gone::set);
    return gone.stream()
        .allMatch(seat -> hasLivePartner(seat) && !gone.get(members().partnerOf(seat)));
  }

  /** The members of the root, which run the committers. */
  int[] roots() {
    return members().seatsOf(now.layout().committer());
  }

  /** Whether every place has two members in step. */
  boolean isWhole() {
    return seats.cardinality() == members().seats().length && members().joining().isEmpty();
  }

  /** For each place of a paired attempt, its members' ids, with the first one first. */
  List<List<String>> pairs(Roster roster) {
    Members members = members();
    return IntStream.range(0, now.isPaired() ? members.places() : 0)
        .map(members::first)
        .mapToObj(
            first ->
                IntStream.of(first, members.partnerOf(first))
                    .filter(seat -> seat != Members.NONE)
                    .mapToObj(seat -> roster.member(seat).id())
                    .toList())
        .toList();
  }

  private void changed() {
    seats = new BitSet();
    members().all().forEach(seats::set);
    team.runsOn(now.layout(), members());
  }
}
