package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.cuts.CutRules;

/** A lane reads only the batches that its cuts name, and must still see each change of absence. */
class DueRecordsTest {
  private static final long QUIET_UNTIL = 100;

  private final DueRecords due = new DueRecords(new CutRules(0, 100, 50, 1 << 20, 0));

  @Test
  void aCutNamesTheBatchInWhichAnEmptyPartitionJoins() {
    due.isAbsent(0, 20);
    assertThat(absenceByBatchRead()).isEqualTo(Map.of(0L, true, 20L, false));
  }

  @Test
  void aCutNamesTheBatchThatAJobHasClosedWithoutKnowingOfThePartition() {
    due.isAbsent(0, 20);
    due.isAbsent(23, 30);
    assertThat(absenceByBatchRead()).isEqualTo(Map.of(0L, true, 20L, false, 23L, true, 30L, false));
  }

  private Map<Long, Boolean> absenceByBatchRead() {
    due.reach(0, QUIET_UNTIL);
    Map<Long, Boolean> read = new TreeMap<>();
    Position at = new Position(0, 0, 0);
    for (long batch = 0; batch < QUIET_UNTIL; ) {
      Cut cut = due.cut(batch, at).cut();
      at = cut.end();
      read.put(batch, Marks.isAbsent(at));
      batch = cut.nextBatch();
    }
    return read;
  }
}
