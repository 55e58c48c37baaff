package takt.store;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/**
 * As many lost disks as there are copies damage one side at most. Each test keeps one record for
 * all its rosters, since the two sides of a job may have been stored under any two of them.
 */
class SidesTest {
  private final Map<List<Integer>, Integer> sideOfSet = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void onEverySizeAndSpreadOfHosts() {
    for (int workers : sizes()) {
      List<IntUnaryOperator> spreads =
          List.of(
              seat -> seat,
              seat -> 0,
              seat -> seat % 2,
              seat -> seat % 3,
              seat -> seat / 4,
              seat -> Math.min(seat, 2),
              seat -> Integer.numberOfLeadingZeros(seat));
      for (IntUnaryOperator hostOf : spreads) {
        require(roster(3, workers, hostOf, seat -> Standing.UP), Math.max(32, workers));
      }
    }
  }

  @Test
  void withAHostForEachWorkerNoShelfNeedsAnExtraCopy() {
    for (int workers : sizes()) {
      Roster roster = roster(3, workers, seat -> seat, seat -> Standing.UP);
      assertThat(require(roster, Math.max(256, 4 * workers))).as("%d workers", workers).isZero();
    }
  }

  /** Each of six seats is up, leaving, down or gone. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void onEverySmallRoster(int copies) {
    for (int states = 0; states < 1 << 12; states++) {
      int drawn = states;
      IntFunction<Standing> standing = seat -> Standing.values()[(drawn >> (2 * seat)) & 3];
      if (IntStream.range(0, 6).filter(s -> standing.apply(s) == Standing.UP).count() <= copies) {
        continue;
      }
      require(roster(copies, 6, seat -> seat, standing), 16);
      for (String hosts : List.of("aaaaaa", "aaaaab", "ababab", "aaaabc", "aaabbc", "abcabc")) {
        require(roster(copies, 6, hosts::charAt, standing), 8);
      }
    }
  }

  @Test
  void withUnevenHostsSparesAndWorkersInEveryStanding() {
    for (int workers : sizes()) {
      for (int trial = 0; trial < 2; trial++) {
        int hosts = 1 + random.nextInt(1 + random.nextInt(workers));
        double troubled = random.nextDouble(0.6);
        Roster drawn =
            roster(
                3,
                workers,
                seat -> random.nextInt(1 + random.nextInt(hosts)),
                seat ->
                    seat < 4 || random.nextDouble() > troubled
                        ? Standing.UP
                        : Standing.values()[random.nextInt(1, 4)]);
        BitSet spares = drawn.spares();
        IntStream.range(4, workers)
            .filter(seat -> drawn.member(seat).standing() != Standing.GONE)
            .filter(seat -> random.nextDouble() < troubled / 2)
            .forEach(spares::set);
        require(drawn, 64);
      }
    }
  }

  /** Seats 0 and 1 are in every set, so the home alone decides to which side that belongs. */
  @Test
  void whereTheHostsLeaveNoChoiceOneSideHasAFourthCopy() {
    Roster roster = roster(3, 8, seat -> Math.min(seat, 2), seat -> Standing.UP);
    BlockPlacement placement = new BlockPlacement(roster);
    for (int group = 0; group < 256; group++) {
      int[] first = placement.holders(Shelves.ofGroup(group, 0));
      int[] second = placement.holders(Shelves.ofGroup(group, 1));
      assertThat(first.length + second.length).isEqualTo(first[0] < 2 ? 6 : 7);
    }
  }

  @Test
  void threeWorkersHoldEverything() {
    BlockPlacement placement = new BlockPlacement(roster(3, 3, seat -> seat, seat -> Standing.UP));
    assertThat(placement.holders(Shelves.ofGroup(5, 0))).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(placement.holders(Shelves.ofGroup(5, 1))).containsExactlyInAnyOrder(0, 1, 2);
  }

  /** Blocks that are stored rely on it. */
  @Test
  void aSetKeepsItsSideFromReleaseToRelease() {
    require(roster(3, 16, seat -> seat, seat -> Standing.UP), 4096);
    StringBuilder sides = new StringBuilder();
    for (int seat = 0; seat < 12; seat++) {
      sides.append(sideOfSet.get(List.of(seat, seat + 1, seat + 4)));
    }
    assertThat(sides).hasToString("010001010101");
  }

  /** Returns how many shelves have an extra holder. */
  private int require(Roster roster, int groups) {
    BlockPlacement placement = new BlockPlacement(roster);
    BlockPlacement usual = new BlockPlacement(roster.withNoneDown());
    Set<Integer> up =
        Arrays.stream(roster.seats(s -> s == Standing.UP))
            .filter(seat -> !roster.isSpare(seat))
            .boxed()
            .collect(toSet());
    long hosts = Math.min(roster.copies(), hosts(roster, up));
    int extra = 0;
    for (int i = 0; i < Shelves.SIDES * groups; i++) {
      int side = i % Shelves.SIDES;
      int shelf = Shelves.ofGroup(i / Shelves.SIDES, side);
      List<Integer> holders =
          Arrays.stream(placement.holders(shelf)).sorted().distinct().boxed().toList();
      boolean hasExtra = holders.size() == roster.copies() + 1;
      extra += hasExtra ? 1 : 0;
      boolean isApart =
          hasExtra
              || (holders.size() == roster.copies()
                  && sideOfSet.computeIfAbsent(holders, unused -> side) == side);
      boolean keepsUsual =
          Arrays.stream(usual.holders(shelf)).filter(up::contains).allMatch(holders::contains);
      if (!isApart || !keepsUsual || !up.containsAll(holders) || hosts(roster, holders) < hosts) {
        throw new AssertionError(
            "shelf %x lies on %s (apart: %b, keeps the usual holders: %b) under %s"
                .formatted(shelf, holders, isApart, keepsUsual, roster));
      }
    }
    for (int seat = 0; seat < roster.members().size(); seat += 1 + seat / 8) {
      assertThat(placement.holders(Shelves.wide(seat)).length).isGreaterThan(roster.copies());
    }
    return extra;
  }

  private static long hosts(Roster roster, Collection<Integer> seats) {
    Set<String> hosts = new HashSet<>();
    seats.forEach(seat -> hosts.add(roster.member(seat).host()));
    return hosts.size();
  }

  private static int[] sizes() {
    return IntStream.concat(IntStream.rangeClosed(4, 200), IntStream.of(600, 1000)).toArray();
  }

  private static Roster roster(
      int copies, int workers, IntUnaryOperator hostOf, IntFunction<Standing> standing) {
    List<Roster.Member> members = new ArrayList<>();
    for (int seat = 0; seat < workers; seat++) {
      String host = "h" + hostOf.applyAsInt(seat);
      members.add(
          new Roster.Member("w" + seat, host + ":" + seat, host, 1, 1, standing.apply(seat)));
    }
    return new Roster(1, copies, members);
  }
}
