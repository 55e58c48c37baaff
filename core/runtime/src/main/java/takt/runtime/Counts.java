package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A job's own counters: what some work has added to them, or their sums after a batch. Every
 * manifest has the sums, so a counter goes by a hash of its name. Neither array is ever changed.
 *
 * @param ids of all counters that the code declares, in rising order
 */
@SuppressWarnings("ArrayRecordComponent")
public record Counts(int[] ids, long[] sums) {
  public static final Counts NONE = new Counts(new int[0], new long[0]);

  /** How many sums a job keeps of counters that its code no longer has. */
  public static final int MOST_RESTING = 256;

  /**
   * @param counter a name, or a name, a dot and a label
   */
  public static int idOf(String counter) {
    CRC32 crc = new CRC32();
    crc.update(counter.getBytes(UTF_8));
    return (int) crc.getValue();
  }

  /**
   * Adds later work, or more of the same batch. A counter that its code does not declare keeps its
   * sum, for code that has it again, as far as there is room.
   */
  public Counts plus(Counts more) {
    if (ids.length == 0 || more.ids.length == 0) {
      return more.ids.length == 0 ? this : more;
    }
    if (Arrays.equals(ids, more.ids)) {
      long[] all = new long[ids.length];
      Arrays.setAll(all, i -> sums[i] + more.sums[i]);
      return new Counts(more.ids, all);
    }
    IntStream resting =
        IntStream.of(ids)
            .filter(id -> Arrays.binarySearch(more.ids, id) < 0 && sumOf(id) != 0)
            .limit(MOST_RESTING);
    int[] kept = IntStream.concat(IntStream.of(more.ids), resting).sorted().toArray();
    return new Counts(
        kept, IntStream.of(kept).mapToLong(id -> sumOf(id) + more.sumOf(id)).toArray());
  }

  /** Whether {@link #plus} keeps every sum under code that declares these counters. */
  public boolean hasRoomUnder(List<String> counters) {
    return LongStream.of(sums).filter(sum -> sum != 0).count()
            - named(counters).values().stream().filter(sum -> sum != 0).count()
        <= MOST_RESTING;
  }

  /** These counters' sums, in the same order. */
  public Map<String, Long> named(List<String> counters) {
    Map<String, Long> named = new LinkedHashMap<>();
    counters.forEach(counter -> named.put(counter, sumOf(idOf(counter))));
    return Collections.unmodifiableMap(named);
  }

  private long sumOf(int id) {
    int index = Arrays.binarySearch(ids, id);
    return index < 0 ? 0 : sums[index];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Counts its
        && Arrays.equals(ids, its.ids)
        && Arrays.equals(sums, its.sums);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sums);
  }
}
