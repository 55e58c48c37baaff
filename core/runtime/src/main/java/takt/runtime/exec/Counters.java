package takt.runtime.exec;

import java.util.Arrays;
import java.util.List;
import takt.runtime.Counts;
import takt.runtime.codec.Words;

/** What one lane's stage has added to the job's own counters in the batch. */
public final class Counters {
  private final int[] ids;
  private final long[] sums;

  Counters(List<String> names) {
    ids = names.stream().mapToInt(Counts::idOf).sorted().toArray();
    sums = new long[ids.length];
  }

  /** The word that stands for a counter on a tape. */
  public int placeOf(String counter) {
    return Arrays.binarySearch(ids, Counts.idOf(counter));
  }

  /** Drains a tape, on which a count can be taken back with its record. */
  public void addAll(Words places) {
    for (int i = 0; i < places.size; i++) {
      sums[(int) places.array[i]]++;
    }
  }

  void begin() {
    Arrays.fill(sums, 0);
  }

  Counts result() {
    return ids.length == 0 ? Counts.NONE : new Counts(ids, sums.clone());
  }
}
