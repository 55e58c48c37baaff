package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Metastore;
import takt.engine.log.Precedents.Run;

class PrecedentsTest {
  @Test
  void runsOfEmptyBatchesMayBeginAndEndAnywhereInEachSource() {
    List<Run> runs =
        List.of(
            new Run(5, 1, 9),
            new Run(0, 3, 0),
            new Run(1, 4, 0),
            new Run(5, 1, 9),
            new Run(8, 2, 0));
    Precedents all = Precedents.of(runs, List.of(), "");

    assertThat(all.outputs()).containsExactly(new Run(0, 5, 0), new Run(5, 1, 9), new Run(8, 2, 0));
    assertThat(all.lastBatch()).isEqualTo(9);
  }

  @Test
  void anyNumberFitsInOneEntryWithTheLastBatch() {
    long first = 1L << 40;
    List<Run> runs =
        IntStream.range(0, 100_000)
            .mapToObj(i -> new Run(first + i, 1, Integer.MIN_VALUE + i))
            .toList();
    Precedents all = Precedents.of(runs, runs, "");

    assertThat(Precedents.FORMAT.encode(all).length).isLessThan(Metastore.MAX_WRITE_BYTES - 1_000);
    assertThat(all.lastBatch()).isEqualTo(first + 99_999);
  }
}
