package takt.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeatingTest {
  private static final int OWNERS = 24;

  private final List<String> workers =
      IntStream.range(0, 200).mapToObj(i -> "10.0.0." + i + ":7400").toList();

  @Test
  void aWorkerThatLeavesMovesFewOwnersAndNoneUnlessItIsOne() {
    List<String> before = owners(workers, 1);
    int moves = 0;
    for (String leaver : workers) {
      List<String> rest = new ArrayList<>(workers);
      rest.remove(leaver);
      List<String> after = owners(rest, 1);
      long moved =
          IntStream.range(0, OWNERS).filter(i -> !before.get(i).equals(after.get(i))).count();
      assertThat(moved).isLessThanOrEqualTo(before.contains(leaver) ? 3 : 0);
      moves += (int) moved;
    }
    assertThat(moves).isBetween(OWNERS, OWNERS * 3 / 2);
  }

  @Test
  void busyWorkersComeLast() {
    BitSet busy = new BitSet();
    busy.set(0, 49);

    int[] ranks = Seating.ranks(workers, busy, 1);

    assertThat(ranks).hasSize(200).doesNotHaveDuplicates();
    assertThat(Arrays.stream(ranks, 0, 151).noneMatch(busy::get)).isTrue();
  }

  @Test
  void twoSinksHaveMostlyOtherOwners() {
    assertThat(owners(workers, 1).stream().filter(owners(workers, 2)::contains))
        .hasSizeLessThan(OWNERS / 2);
  }

  private static List<String> owners(List<String> among, long sink) {
    return Arrays.stream(Seating.ranks(among, new BitSet(), sink), 0, OWNERS)
        .mapToObj(among::get)
        .toList();
  }
}
