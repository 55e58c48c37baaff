package takt.engine.coordinator.balance;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.Members;

/**
 * Finds partners for the lone members whose cores are nearly full, since every batch waits for
 * those. Where good spares lack, as after a zone's loss, pairs that can do without one give it.
 */
public final class ShortOfCpu {
  private final Partners partners;
  private final Members members;
  private final int medianLeft;

  public ShortOfCpu(Partners partners, Members members) {
    this.partners = partners;
    this.members = members;
    int[] left = members.all().map(partners::leftMillicores).sorted().toArray();
    medianLeft = left[left.length / 2];
  }

  /** The worst first. An overload that all share makes none of them so. */
  public List<Integer> loneMembers() {
    int mostLeft = Math.min(PairTuning.SHORT_MILLICORES, medianLeft - PairTuning.BELOW_MEDIAN);
    return IntStream.range(0, members.places())
        .filter(rank -> members.seatsOf(rank).length == 1)
        .mapToObj(members::first)
        .filter(seat -> partners.leftMillicores(seat) < mostLeft)
        .sorted(Comparator.comparingInt(partners::leftMillicores))
        .toList();
  }

  /** The quickest of these spares that fits, unless that is slow. */
  public Optional<Integer> spareFor(int lone, int lanes, BitSet free) {
    return free.stream()
        .filter(seat -> partners.fits(seat, lone, lanes))
        .filter(seat -> partners.stolenPercent(seat) < PairTuning.SLOW_STOLEN_PERCENT)
        .boxed()
        .min(Comparator.comparingInt(partners::stolenPercent));
  }

  /**
   * The first members that could give a lone one their partner, by the time that they have left.
   *
   * @param now the members, without those that have been given since this was made
   */
  public List<Integer> giversFor(int lone, int lanes, Members now) {
    int leastLeft = partners.leftMillicores(lone) + PairTuning.CLEARLY_MORE_MILLICORES;
    return IntStream.range(0, now.places())
        .mapToObj(now::first)
        .filter(
            first ->
                partners.leftMillicores(first) >= Math.max(leastLeft, PairTuning.SHORT_MILLICORES))
        .filter(
            first -> {
              int second = now.partnerOf(first);
              return now.isLive(second)
                  && partners.fits(second, lone, lanes)
                  && !partners.shareCores(second, lone)
                  && partners.leftMillicores(second) >= leastLeft;
            })
        .sorted(Comparator.comparingInt(partners::leftMillicores).reversed())
        .toList();
  }
}
