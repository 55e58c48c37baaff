package takt.engine.coordinator.balance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import takt.base.Roster;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.coordinator.membership.Machines;

/**
 * Finds partners for workers, on other hosts unless the cluster has only one. A batch waits for the
 * quicker member of its slowest place, so each place gets one of the quicker half of the workers.
 * What tells a slow one is the share of its CPU time that its host keeps back.
 */
public final class Partners {
  private final Roster roster;
  private final HeartbeatTable heartbeats;
  private final boolean oneHost;

  public Partners(Roster roster, HeartbeatTable heartbeats) {
    this.roster = roster;
    this.heartbeats = heartbeats;
    oneHost =
        Arrays.stream(roster.seats(standing -> standing != Roster.Standing.GONE))
                .mapToObj(this::hostOf)
                .distinct()
                .count()
            <= 1;
  }

  /** Whether a worker may join a place with this member and so many lanes. */
  public boolean fits(int seat, int member, int lanes) {
    return (oneHost || !hostOf(seat).equals(hostOf(member)))
        && roster.member(seat).lanes() >= lanes;
  }

  /** The higher, the slower. */
  public int stolenPercent(int seat) {
    return heartbeats.stolenPercent(roster.member(seat));
  }

  /** The CPU time that a worker has left for each lane. Of a member, it tells the most. */
  public int leftMillicores(int seat) {
    Roster.Member member = roster.member(seat);
    return heartbeats.leftMillicores(member) / Math.max(1, member.lanes());
  }

  boolean shareCores(int seat, int other) {
    Machines machines = heartbeats.machines(roster);
    return machines.of(seat).equals(machines.of(other)) && coresOf(seat).intersects(coresOf(other));
  }

  private BitSet coresOf(int seat) {
    return heartbeats.machineOf(roster.member(seat)).cores();
  }

  /** So many of the quickest of these workers. */
  public BitSet quickest(BitSet seats, int count) {
    BitSet quickest = new BitSet();
    seats.stream()
        .boxed()
        .sorted(
            Comparator.comparingInt(this::stolenPercent).thenComparing(Comparator.reverseOrder()))
        .limit(count)
        .forEach(quickest::set);
    return quickest;
  }

  /** How many pairs these workers can form. */
  int mostPairs(BitSet seats) {
    int largest = oneHost ? 0 : sizes(seats).values().stream().reduce(0, Math::max);
    return Math.min(seats.cardinality() / 2, seats.cardinality() - largest);
  }

  /**
   * Orders workers so that each of the first half can find a partner in the second, which is on
   * another host and has at least as many lanes. Where all have as many lanes, any order allows
   * that, and the quickest come first.
   */
  List<Integer> firstsFirst(BitSet seats) {
    Map<String, Integer> sizes = sizes(seats);
    Map<String, Integer> lowest = new HashMap<>();
    seats.stream().forEach(seat -> lowest.putIfAbsent(hostOf(seat), seat));
    List<Integer> order = new ArrayList<>(seats.stream().boxed().toList());
    order.sort(
        Comparator.<Integer, Integer>comparing(
                seat -> sizes.getOrDefault(hostOf(seat), 0), Comparator.reverseOrder())
            .thenComparing(seat -> lowest.getOrDefault(hostOf(seat), 0)));
    int apart = (order.size() + 1) / 2;
    for (int i = 0; i + apart < order.size(); i++) {
      if (roster.member(order.get(i)).lanes() > roster.member(order.get(i + apart)).lanes()) {
        Collections.swap(order, i, i + apart);
      }
    }
    if (seats.stream().map(seat -> roster.member(seat).lanes()).distinct().count() == 1) {
      order.sort(Comparator.comparingInt(this::stolenPercent));
    }
    return order;
  }

  /**
   * Gives as many members as it can a partner. It serves the most crowded hosts first, since their
   * workers have the least choice. Among equals, the slowest member gets the quickest partner.
   *
   * @param lanesByMember the lanes of each one's place
   * @return the partners, by member
   */
  public Map<Integer, Integer> match(Map<Integer, Integer> lanesByMember, BitSet free) {
    BitSet left = (BitSet) free.clone();
    BitSet unmatched = (BitSet) free.clone();
    lanesByMember.keySet().forEach(unmatched::set);
    Map<String, Integer> sizes = sizes(unmatched);
    ToIntFunction<Integer> crowding = seat -> -sizes.getOrDefault(hostOf(seat), 0);
    List<Integer> members = new ArrayList<>(new TreeSet<>(lanesByMember.keySet()));
    members.sort(
        Comparator.<Integer>comparingInt(member -> -lanesByMember.getOrDefault(member, 0))
            .thenComparingInt(crowding)
            .thenComparingInt(member -> -stolenPercent(member)));
    Map<Integer, Integer> partners = new TreeMap<>();
    for (int member : members) {
      int lanes = lanesByMember.getOrDefault(member, 0);
      left.stream()
          .filter(seat -> fits(seat, member, lanes))
          .boxed()
          .min(
              Comparator.comparingInt(crowding)
                  .thenComparingInt(seat -> roster.member(seat).lanes())
                  .thenComparingInt(this::stolenPercent))
          .ifPresent(
              partner -> {
                partners.put(member, partner);
                left.clear(partner);
                sizes.merge(hostOf(partner), -1, Integer::sum);
                sizes.merge(hostOf(member), -1, Integer::sum);
              });
    }
    return partners;
  }

  private Map<String, Integer> sizes(BitSet seats) {
    Map<String, Integer> sizes = new HashMap<>();
    seats.stream().forEach(seat -> sizes.merge(hostOf(seat), 1, Integer::sum));
    return sizes;
  }

  private String hostOf(int seat) {
    return roster.member(seat).host();
  }
}
