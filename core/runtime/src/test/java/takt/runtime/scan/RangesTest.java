package takt.runtime.scan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Semantics;
import takt.runtime.Splitting;
import takt.runtime.Teams;
import takt.runtime.input.PartitionSet;

class RangesTest {
  @ParameterizedTest
  @ValueSource(ints = {65, 128, 129, 600, 9000})
  void manyPartitionsMakeFewEvenRanges(int partitions) {
    Ranges ranges = of(partitions, Semantics.LATEST);
    Map<Long, Long> sizes =
        IntStream.range(0, partitions)
            .boxed()
            .collect(groupingBy(partition -> ranges.of(partition, partition << 14), counting()));
    assertThat(sizes).hasSizeBetween(17, 32).hasSize(ranges.count(partitions));
    assertThat(sizes.values()).allMatch(size -> size <= partitions / 16);
  }

  @Test
  void aSumThatWasKeptLiesInOneRangeAfterPartitionsAreAdded() {
    for (int before = 1; before < 3000; before += 1 + before / 2) {
      Ranges earlier = of(before, Semantics.LATEST);
      Ranges later = of(2 * before, Semantics.LATEST);
      Map<Long, Long> within = new HashMap<>();
      for (int partition = 0; partition < 21_000; partition++) {
        long range = later.of(partition, 0);
        assertThat(within.computeIfAbsent(earlier.of(partition, 0), each -> range))
            .isEqualTo(range);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"600, 12, 10", "600, 19, 19", "600, 6, 5", "600, 1, 19", "168, 10, 21", "64, 2, 64"})
  void theWidestRangesGiveNoHelperMore(int partitions, int helpers, int count) {
    Ranges widest = of(partitions, Semantics.LATEST).widestFor(helpers, partitions);
    assertThat(widest.count(partitions)).isEqualTo(count);
  }

  @Test
  void batchesOfEarlierReleasesHaveTheFinest() {
    assertThat(of(600, Semantics.V5)).isEqualTo(Ranges.FINEST);
    assertThat(Ranges.FINEST.of(31, 3 << 14)).isEqualTo(3 << 9 | 31);
    assertThat(Ranges.FINEST.of(599, 3 << 14)).isEqualTo(98);
  }

  private static Ranges of(int partitions, Semantics semantics) {
    return Ranges.of(
        new Splitting(
            new int[0], Teams.ONE, PartitionSet.of(partitions), Splitting.EAGER, new long[0]),
        semantics);
  }
}
