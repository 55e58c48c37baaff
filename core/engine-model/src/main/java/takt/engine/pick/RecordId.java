package takt.engine.pick;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import takt.api.connector.Position;
import takt.engine.log.Manifest;
import takt.runtime.RowPicker;

/**
 * One record of a job's input.
 *
 * @param partition as the job numbers those of all its sources
 */
public record RecordId(int partition, long offset) {
  public static final Comparator<RecordId> ORDER =
      Comparator.comparingInt(RecordId::partition).thenComparingLong(RecordId::offset);

  /** Whether it is in this batch or an earlier one. */
  boolean isCoveredBy(Manifest manifest) {
    for (Position cut : manifest.cuts()) {
      if (cut.partition() == partition) {
        return offset < cut.offset();
      }
    }
    return false;
  }

  static List<RowPicker.Run> runsOf(List<RecordId> records) {
    List<RecordId> sorted = records.stream().sorted(ORDER).distinct().toList();
    List<RowPicker.Run> runs = new ArrayList<>();
    for (int from = 0, to = 1; from < sorted.size(); to++) {
      RecordId first = sorted.get(from);
      if (to == sorted.size()
          || !sorted.get(to).equals(new RecordId(first.partition, first.offset + to - from))) {
        runs.add(new RowPicker.Run(first.partition, first.offset, to - from));
        from = to;
      }
    }
    return runs;
  }
}
