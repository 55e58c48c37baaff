package takt.engine.coordinator.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.coordinator.balance.Partners;
import takt.engine.job.Settings;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Members;
import takt.engine.protocol.Pairing;

/**
 * Turns a placement of single workers into one of pairs. Each worker becomes the first member of a
 * place, and empty places fill the grid. A place begins with a partner only if that can do all that
 * the first will. The others get theirs once the attempt runs.
 */
final class PairedPlacement {
  private final Roster roster;
  private final FencedJob fenced;
  private final Placement single;
  private final PlaceHolders holders;
  private final @Nullable EarlierAttempt earlier;
  private final Partners partners;

  /** Those of the team that have answered, and have no place yet. */
  private final BitSet free = new BitSet();

  /** By seat, up to its last lane that has a key group. */
  private final Map<Integer, Integer> lanesInUse = new HashMap<>();

  private final Map<Integer, long[]> keptRunsOfPartners = new HashMap<>();

  /** By key group, how far the copy on its taker's partner has come. A move must serve both. */
  private final Map<Integer, Long> copiedToPartners = new HashMap<>();

  /**
   * @param roster the one that the single placement was made for
   */
  PairedPlacement(
      Roster roster,
      Partners partners,
      FencedJob fenced,
      Placement single,
      PlaceHolders holders,
      BitSet team,
      @Nullable EarlierAttempt earlier) {
    this.roster = roster;
    this.fenced = fenced;
    this.single = single;
    this.holders = holders;
    this.earlier = earlier;
    this.partners = partners;
    holders.answers().forEach(answer -> free.set(answer.seat()));
    free.and(team);
    IntStream.of(single.layout().places()).forEach(free::clear);
    int stride = single.layout().laneStride();
    IntStream.of(single.layout().laneOfGroup())
        .forEach(lane -> lanesInUse.merge(lane / stride, lane % stride + 1, Math::max));
  }

  /** Gives the single placement back if no worker would be left to be a partner. */
  Placement make(long epoch, Settings.Shuffling shuffling) {
    AttemptLayout layout = single.layout();
    int places = Pairing.placesFrom(layout.places().length);
    if (places - layout.places().length >= free.cardinality()) {
      return single;
    }
    Members members = withPartners(seated(firsts(places)));
    int[] rankOf = new int[roster.members().size()];
    int[] lanes = new int[places];
    for (int rank = 0; rank < places; rank++) {
      rankOf[members.first(rank)] = rank;
      lanes[rank] = lanesOf(members.first(rank));
    }
    int stride = layout.laneStride();
    int[] sides = Pairing.sidesOf(places, IntStream.of(lanes).max().orElseThrow(), shuffling);
    int[] rates =
        holders.answers().stream().mapToInt(Control.Stopped::hotRecordsPerMs).sorted().toArray();
    int hotRecordsPerMs = rates[rates.length / 2];
    return new Placement(
        AttemptLayout.paired(
            new Pairing(sides, lanes, hotRecordsPerMs),
            rankOf[layout.places()[layout.committer()]],
            stride,
            IntStream.of(layout.laneOfGroup())
                .map(lane -> rankOf[lane / stride] * stride + lane % stride)
                .toArray(),
            layout.rebuilt()),
        new Members(epoch, 0, members.seats(), members.joining(), members.swapped()),
        single.moves().stream()
            .map(
                move ->
                    new AttemptStart.Move(
                        move.group(),
                        rankOf[move.fromPlace()],
                        rankOf[move.toPlace()],
                        Math.min(
                            move.sinceBatch(),
                            copiedToPartners.getOrDefault(move.group(), Long.MAX_VALUE))))
            .toList(),
        seat -> keptRunsOfPartners.getOrDefault(seat, single.keptRuns().apply(seat)));
  }

  /** An empty place takes a worker that has a partner's state only if no other is left. */
  private List<Integer> firsts(int places) {
    List<Integer> firsts = new ArrayList<>(IntStream.of(single.layout().places()).boxed().toList());
    BitSet alike = new BitSet();
    firsts.forEach(first -> holders.like(first).forEach(answer -> alike.set(answer.seat())));
    firsts.addAll(
        free.stream()
            .boxed()
            .sorted(
                Comparator.<Integer, Boolean>comparing(alike::get)
                    .thenComparing(partners::stolenPercent))
            .limit(places - firsts.size())
            .toList());
    firsts.forEach(free::clear);
    return firsts;
  }

  /** Workers keep their places and sides where they can, since their links are open. */
  private Members seated(List<Integer> firsts) {
    int[] seats = new int[Members.SIDES * firsts.size()];
    Arrays.fill(seats, Members.NONE);
    BitSet taken = new BitSet();
    BitSet swapped = new BitSet();
    List<Integer> others = new ArrayList<>();
    for (int first : firsts) {
      int slot = earlier != null && earlier.isPaired() ? earlier.members().slotOf(first) : -1;
      int rank = slot / Members.SIDES;
      if (slot < 0 || slot >= seats.length || taken.get(rank)) {
        others.add(first);
      } else {
        seats[slot] = first;
        taken.set(rank);
        swapped.set(rank, slot % Members.SIDES == 1);
      }
    }
    for (int first : others) {
      int rank = taken.nextClearBit(0);
      seats[Members.SIDES * rank] = first;
      taken.set(rank);
    }
    return new Members(0, 0, seats, new BitSet(), swapped);
  }

  private Members withPartners(Members firsts) {
    BitSet withState = withState();
    Map<Integer, Integer> chosen = new TreeMap<>();
    Map<Integer, Integer> lanesOfEmpty = new TreeMap<>();
    for (int first : firsts.all().toArray()) {
      if (withState.get(first)) {
        partnerAmong(holders.like(first), first).ifPresent(partner -> chosen.put(first, partner));
      } else if (!copiedTo(first).isEmpty()) {
        partnerAmong(holders.answers(), first).ifPresent(partner -> chosen.put(first, partner));
      } else {
        lanesOfEmpty.put(first, lanesOf(first));
      }
    }
    chosen.putAll(match(lanesOfEmpty));
    int[] seats = firsts.seats().clone();
    chosen.forEach((first, partner) -> seats[firsts.slotOf(first) ^ 1] = partner);
    return new Members(0, 0, seats, firsts.joining(), firsts.swapped());
  }

  /** Keeps some quick workers as spares, if the others suffice. */
  private Map<Integer, Integer> match(Map<Integer, Integer> lanesByMember) {
    BitSet others = (BitSet) free.clone();
    others.andNot(partners.quickest(free, lanesByMember.size() / PairTuning.PLACES_A_QUICK_SPARE));
    Map<Integer, Integer> matched = partners.match(lanesByMember, others);
    return matched.size() == lanesByMember.size() ? matched : partners.match(lanesByMember, free);
  }

  /** The workers of which the attempt needs anything that they hold. */
  private BitSet withState() {
    BitSet seats = new BitSet();
    for (Control.Stopped answer : holders.answers()) {
      seats.set(
          answer.seat(),
          !IntStream.of(answer.groups()).allMatch(single.layout().rebuilt()::get)
              || single.keptRuns().apply(answer.seat()).length > 0);
    }
    return seats;
  }

  /** Takes the first of these that has a worker's kept runs, and most of its copies ahead. */
  private OptionalInt partnerAmong(Collection<Control.Stopped> candidates, int first) {
    List<AttemptStart.Move> arriving = copiedTo(first);
    for (Control.Stopped partner : candidates) {
      if (!free.get(partner.seat()) || !partners.fits(partner.seat(), first, lanesOf(first))) {
        continue;
      }
      Optional<long[]> runs = holders.sameRuns(partner, first, single.keptRuns().apply(first));
      Map<Integer, Long> copied = new HashMap<>();
      arriving.forEach(move -> copied.put(move.group(), copiedThrough(partner, move)));
      if (runs.isPresent() && 2 * Collections.frequency(copied.values(), -1L) <= copied.size()) {
        free.clear(partner.seat());
        keptRunsOfPartners.put(partner.seat(), runs.get());
        copiedToPartners.putAll(copied);
        return OptionalInt.of(partner.seat());
      }
    }
    return OptionalInt.empty();
  }

  private List<AttemptStart.Move> copiedTo(int first) {
    return single.moves().stream()
        .filter(move -> move.toPlace() == first && move.sinceBatch() >= 0)
        .toList();
  }

  /** How far a partner's copy for a move has come, or -1 if it has none of use. */
  private long copiedThrough(Control.Stopped partner, AttemptStart.Move move) {
    AttemptLayout layout = single.layout();
    int lane = layout.laneOfGroup()[move.group()] % layout.laneStride();
    return partner.copies().stream()
        .filter(copy -> copy.group() == move.group() && copy.lane() == lane)
        .filter(copy -> KeyGroupPlacement.isUsable(copy, fenced))
        .mapToLong(CopyAhead.Copy::throughBatch)
        .findAny()
        .orElse(-1);
  }

  /** A worker may have a shadow's state on more lanes than its last place had. */
  private int lanesOf(int seat) {
    return Math.max(roster.member(seat).lanes(), lanesInUse.getOrDefault(seat, 0));
  }
}
