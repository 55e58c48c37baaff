package takt.runtime;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds a window or join whose records are nearly all late, as they are once wrong times have moved
 * the watermark.
 */
public final class LateBudget {
  public static final String COMPLAINT = "nearly all records of a window or join are late";

  /** A backlog of late records after an outage is read in fewer batches than this. */
  private static final int MAX_BATCHES_IN_A_ROW = 300;

  private static final int SPARE_RECORDS_IN_A_ROW = 1000;
  private static final int SPARE_RECORDS = 10;

  /** What is stored of one window or join. */
  public record Count(int gate, long records, long late, long batchesInARow, long lateInARow) {
    private Count after(Errors.Tally tally) {
      boolean allLate = 100 * tally.struck() >= 99 * tally.passed();
      return new Count(
          gate,
          records + tally.passed(),
          late + tally.struck(),
          allLate ? batchesInARow + 1 : 0,
          allLate ? lateInARow + tally.struck() : 0);
    }
  }

  private final Map<Integer, Count> counts = new TreeMap<>();

  public LateBudget(List<Count> stored) {
    stored.forEach(count -> counts.put(count.gate, count));
  }

  public List<Count> counts() {
    return List.copyOf(counts.values());
  }

  /** Takes the next batch's errors, and says whether 99 in 100 have been late for too long. */
  public boolean isExceededAfter(Errors errors) {
    boolean exceeded = false;
    for (Errors.Tally tally : errors.gates()) {
      if (tally.is(Errors.Tally.Kind.LATENESS) && tally.passed() > 0) {
        Count count =
            counts.getOrDefault(tally.gate(), new Count(tally.gate(), 0, 0, 0, 0)).after(tally);
        counts.put(count.gate, count);
        exceeded |=
            count.batchesInARow > MAX_BATCHES_IN_A_ROW && count.lateInARow > SPARE_RECORDS_IN_A_ROW;
      }
    }
    return exceeded;
  }

  /** Whether over 4 in 5 of a step's records have been late. */
  public boolean isExceededAtEnd() {
    return counts.values().stream()
        .anyMatch(count -> count.late > SPARE_RECORDS && 5 * count.late > 4 * count.records);
  }
}
