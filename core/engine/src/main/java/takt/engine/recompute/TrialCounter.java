package takt.engine.recompute;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import takt.engine.recompute.TrialMessages.Counts;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.runtime.StageResult;

/** Compares the rows that one worker makes in a trial's two passes, by their digests. */
final class TrialCounter {
  private long[] before = {};
  private LongStream.Builder digests = LongStream.builder();
  private Counts counts = Counts.NONE;

  void add(StageResult result, List<OutputSchema> outputs) {
    counts = counts.plus(new Counts(result.records(), 0, 0, 0, result.rejects(), result.errors()));
    for (OutputSchema output : outputs) {
      RowReader reader = new RowReader(output).open(result.rows());
      while (reader.next()) {
        digests.add(reader.digest());
      }
    }
  }

  Counts endPass() {
    long[] now = digests.build().toArray();
    Arrays.sort(now);
    long same = 0;
    for (int i = 0, j = 0; i < before.length && j < now.length; ) {
      int order = Long.compare(before[i], now[j]);
      same += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    Counts all =
        counts.plus(
            new Counts(
                0, now.length, before.length - same, now.length - same, 0, Counts.NONE.errors()));
    before = now;
    digests = LongStream.builder();
    counts = Counts.NONE;
    return all;
  }
}
