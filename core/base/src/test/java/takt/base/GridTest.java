package takt.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Roster.Standing;

class GridTest {
  @Test
  void aSmallClusterIsOneRowAndALargeOneNearlySquare() {
    Grid small = Grid.of(roster(Grid.DIRECT_LIMIT, seat -> "h" + seat, seat -> Standing.UP));
    assertThat(small.rows()).isOne();
    assertThat(small.neighbours(0)).hasSize(Grid.DIRECT_LIMIT - 1);
    Grid large = Grid.of(roster(600, seat -> "h" + seat, seat -> Standing.UP));
    assertThat(new int[] {large.columns(), large.rows()}).containsExactly(25, 24);
    assertThat(Grid.of(Roster.EMPTY).rows()).isZero();
  }

  @Test
  void workersOfOneHostShareARow() {
    Grid grid = Grid.of(roster(1000, seat -> "h" + seat % 125, seat -> Standing.UP));
    for (int seat = 0; seat < 1000; seat++) {
      assertThat(grid.row(seat)).isEqualTo(grid.row(seat % 125));
    }
  }

  @Test
  void aWorkerThatIsDownChangesNobodysNeighbours() {
    Grid before = Grid.of(roster(100, seat -> "h" + seat, seat -> Standing.UP));
    Grid after =
        Grid.of(roster(100, seat -> "h" + seat, s -> s == 9 ? Standing.DOWN : Standing.UP));
    for (int seat = 0; seat < 100; seat++) {
      assertThat(after.neighbours(seat)).isEqualTo(before.neighbours(seat));
    }
  }

  @Test
  void aNewHostMovesNobody() {
    Grid before = Grid.of(roster(590, seat -> "h" + seat, seat -> Standing.UP));
    Grid after = Grid.of(roster(591, seat -> seat < 590 ? "h" + seat : "a", seat -> Standing.UP));
    for (int seat = 0; seat < 590; seat++) {
      assertThat(after.seatAt(before.row(seat), before.column(seat))).isEqualTo(seat);
    }
  }

  @Test
  void anyRosterGivesEachSeatOnePlaceAndReachesAllInTwoHops() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      int hosts = random.nextInt(1, 100);
      Roster roster =
          roster(
              random.nextInt(1, 120),
              seat -> "h" + random.nextInt(hosts),
              seat -> Standing.values()[random.nextInt(4)]);
      Grid grid = new Grid(roster, random.nextBoolean());
      int[] seated = roster.seats(standing -> standing != Standing.GONE);
      int[][] neighbours = new int[roster.members().size()][];
      Arrays.setAll(neighbours, grid::neighbours);
      for (int seat : seated) {
        assertThat(grid.seatAt(grid.row(seat), grid.column(seat))).isEqualTo(seat);
        BitSet reached = new BitSet();
        reached.set(seat);
        for (int neighbour : neighbours[seat]) {
          assertThat(neighbours[neighbour]).contains(seat);
          reached.set(neighbour);
          Arrays.stream(neighbours[neighbour]).forEach(reached::set);
        }
        assertThat(reached.stream().toArray()).isEqualTo(seated);
      }
    }
  }

  private static Roster roster(int size, IntFunction<String> host, IntFunction<Standing> standing) {
    return new Roster(
        1,
        3,
        IntStream.range(0, size)
            .mapToObj(
                i -> new Roster.Member("w" + i, "w" + i, host.apply(i), 1, 1, standing.apply(i)))
            .toList());
  }
}
