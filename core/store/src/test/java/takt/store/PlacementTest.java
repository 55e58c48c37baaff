package takt.store;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Grid;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.base.World;
import takt.simworld.Simulation;
import takt.store.client.BlockClient;
import takt.store.placement.Shelves;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({
    "1,256,0",
    "3,256,0",
    "7,256,0",
    "8,256,0",
    "20,512,0",
    "100,2048,1",
    "600,16384,1",
    "1000,16384,2"
  })
  void keyGroupsHaveEvenlySpreadFirstHolders(int workers, int groups, int mayLack) {
    Blocks blocks = blocks(roster(workers, 1, seat -> Standing.UP));
    int[] load = new int[workers];
    IntStream.range(0, groups).forEach(group -> load[blocks.holders(group)[0]]++);
    assertThat(Arrays.stream(load))
        .allMatch(
            n -> n >= groups / workers - mayLack && n <= Math.ceil((double) groups / workers));
  }

  @Test
  void aNewWorkerOnlyTakesShelves() {
    for (int workers : new int[] {1, 5, 23, 99}) {
      Blocks before = blocks(roster(workers, 1, seat -> Standing.UP));
      Blocks after = blocks(roster(workers + 1, 1, seat -> Standing.UP));
      for (int shelf = 0; shelf < 2048; shelf++) {
        assertThat(after.holders(shelf)[0]).isIn(before.holders(shelf)[0], workers);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2,1,2", "4,4,1", "8,4,2", "9,3,3", "100,10,3", "100,50,2", "600,1,3"})
  void copiesLieOnAsManyHostsAsThereAre(int workers, int perHost, int hosts) {
    Blocks blocks = blocks(roster(workers, perHost, seat -> Standing.UP));
    for (int shelf = 0; shelf < 512; shelf++) {
      int[] holders = blocks.holders(shelf);
      assertThat(holders).hasSize(Math.min(3, workers)).doesNotHaveDuplicates();
      assertThat(Arrays.stream(holders).map(seat -> seat / perHost).distinct()).hasSize(hosts);
    }
  }

  @Test
  void aWorkersOwnShelvesSpreadOverItsNeighbours() {
    Roster roster = roster(600, 1, seat -> Standing.UP);
    Blocks blocks = blocks(roster);
    List<int[]> turns =
        IntStream.range(0, 64).mapToObj(turn -> blocks.holders(blocks.shelfOf(77, turn))).toList();
    assertThat(turns).allMatch(holders -> holders[0] == 77);
    int[] others = turns.stream().flatMapToInt(h -> Arrays.stream(h, 1, 3)).distinct().toArray();
    assertThat(others).hasSizeGreaterThan(15);
    Grid grid = Grid.of(roster);
    assertThat(grid.neighbours(77)).contains(others);
    turns.forEach(holders -> assertThat(grid.neighbours(holders[1])).contains(holders[2]));
  }

  /** Ten of 600 workers form 120 of 35.8 million triples, so each 1,800 of them mean 0.6%. */
  @ParameterizedTest
  @CsvSource({"24,1,16", "100,1,12", "600,1,18", "613,1,18", "1000,8,18"})
  void fewTriplesHoldAllShelvesYetEachWorkerHasManyPartners(int workers, int perHost, int least) {
    Roster roster = roster(workers, perHost, seat -> Standing.UP);
    Blocks blocks = blocks(roster);
    int[] ofOutput = IntStream.range(0, 16 * workers).map(i -> blocks.shelfOf(i / 16, i)).toArray();
    IntStream ofGroups = IntStream.range(0, 2 * 16_384).map(i -> Shelves.ofGroup(i / 2, i % 2));
    Set<Set<Integer>> triples = holderSets(blocks, IntStream.of(ofOutput));
    assertThat(triples).hasSizeLessThanOrEqualTo(3 * workers);
    assertThat(holderSets(blocks, IntStream.concat(IntStream.of(ofOutput), ofGroups)))
        .hasSizeLessThanOrEqualTo(3 * workers * Shelves.SIDES);
    Grid grid = Grid.of(roster);
    for (int seat = 0; seat < workers; seat += 7) {
      int own = seat;
      int[] partners =
          triples.stream()
              .filter(triple -> triple.contains(own))
              .flatMap(Set::stream)
              .mapToInt(other -> other)
              .filter(other -> other != own)
              .distinct()
              .toArray();
      assertThat(partners).hasSizeGreaterThanOrEqualTo(least);
      assertThat(grid.neighbours(seat)).contains(partners);
    }
  }

  @ParameterizedTest
  @CsvSource({"4,4", "6,6", "8,4", "32,16", "24,1", "100,1", "600,1", "1000,8"})
  void noThreeWorkersHoldCheckpointsOfBothSides(int workers, int perHost) {
    Blocks blocks = blocks(roster(workers, perHost, seat -> Standing.UP));
    IntFunction<Set<Set<Integer>>> triplesOn =
        side ->
            IntStream.range(0, 4096)
                .mapToObj(group -> blocks.holders(Shelves.ofGroup(group, side)))
                .map(holders -> Arrays.stream(holders).boxed().collect(toSet()))
                .collect(toSet());
    assertThat(triplesOn.apply(0)).doesNotContainAnyElementsOf(triplesOn.apply(1));
  }

  @ParameterizedTest
  @CsvSource({"2,2", "4,4", "6,5", "600,5"})
  void aWideShelfHasUpToFiveHolders(int workers, int holders) {
    Blocks blocks = blocks(roster(workers, 1, seat -> Standing.UP));
    assertThat(blocks.holders(Shelves.wide(1))).hasSize(holders).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 100, 625})
  void outputStaysWhereItIsWhenTheGridWidens(int workers) {
    Roster narrow = roster(workers, 1, seat -> Standing.UP);
    Roster wide = roster(workers + 1, 1, seat -> Standing.UP);
    assertThat(Grid.of(wide).columns()).isNotEqualTo(Grid.of(narrow).columns());
    Blocks before = blocks(narrow);
    Blocks after = blocks(wide);
    for (int turn = 0; turn < 16 * workers; turn++) {
      int shelf = before.shelfOf(turn / 16, turn);
      assertThat(after.holders(shelf)).isEqualTo(before.holders(shelf));
    }
  }

  @Test
  void aLostWorkersShelvesGoToTheirOtherHoldersAndNoneElseMove() {
    Blocks before = blocks(roster(100, 1, seat -> Standing.UP));
    Blocks after = blocks(roster(100, 1, seat -> seat == 42 ? Standing.DOWN : Standing.UP));
    for (int shelf = 0; shelf < 2048; shelf++) {
      int[] survivors = Arrays.stream(before.holders(shelf)).filter(seat -> seat != 42).toArray();
      assertThat(after.holders(shelf)).hasSize(3).startsWith(survivors).doesNotContain(42);
    }
  }

  @Test
  void aLeavingWorkerHoldsOnlyWhenThereAreTooFew() {
    IntFunction<Standing> oneLeaves = seat -> seat == 0 ? Standing.LEAVING : Standing.UP;
    Blocks enough = blocks(roster(4, 1, oneLeaves));
    Blocks tooFew = blocks(roster(3, 1, oneLeaves));
    for (int shelf = -5; shelf < 256; shelf++) {
      assertThat(enough.holders(shelf)).containsExactlyInAnyOrder(1, 2, 3);
      assertThat(tooFew.holders(shelf)).hasSize(3).endsWith(0);
    }
    assertThat(blocks(Roster.EMPTY).holders(0)).isEmpty();
  }

  private static Set<Set<Integer>> holderSets(Blocks blocks, IntStream shelves) {
    return shelves
        .mapToObj(shelf -> Arrays.stream(blocks.holders(shelf)).boxed().collect(toSet()))
        .collect(toSet());
  }

  private static Roster roster(int workers, int perHost, IntFunction<Standing> standing) {
    return new Roster(
        1,
        3,
        IntStream.range(0, workers)
            .mapToObj(
                i ->
                    new Roster.Member("w" + i, "w" + i, "h" + i / perHost, 1, 1, standing.apply(i)))
            .toList());
  }

  private static Blocks blocks(Roster roster) {
    World world = new Simulation(1).addMachine("reader").start();
    Blocks blocks = new BlockClient(world, new Messenger(world));
    blocks.use(roster);
    return blocks;
  }
}
