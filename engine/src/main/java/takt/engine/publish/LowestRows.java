package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Entry;

/**
 * The lowest encoded rows, by {@link RowOrder}, that a pass over a batch has met. When it is full
 * it drops its upper half, which a later pass then takes. For one thread at a time.
 */
final class LowestRows {
  /** What the objects around a row's bytes take. */
  private static final int ROW_BYTES = 128;

  private record Row(RowOrder rank, Entry entry) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      int order = rank.compareTo(other.rank);
      return order != 0 ? order : Arrays.compareUnsigned(entry.value(), other.entry.value());
    }

    long sizeBytes() {
      byte[] key = entry.key();
      return (long) ROW_BYTES
          + rank.columns().length
          + entry.value().length
          + (key == null ? 0 : key.length);
    }
  }

  /** The rows of the whole batch for each log, also of those that others publish. */
  final long[] counts;

  private final Map<Integer, List<Row>> rows = new HashMap<>();
  private final @Nullable RowOrder after;
  private @Nullable RowOrder through;
  private long limitBytes;
  private long sizeBytes;

  /** Takes the rows that come after {@code after}, or all rows if that is null. */
  LowestRows(int logs, @Nullable RowOrder after, long limitBytes) {
    counts = new long[logs];
    this.after = after;
    this.limitBytes = limitBytes;
  }

  boolean takes(RowOrder rank) {
    return (after == null || rank.compareTo(after) > 0)
        && (through == null || rank.compareTo(through) <= 0);
  }

  void add(RowOrder rank, Entry entry) {
    Row row = new Row(rank, entry);
    rows.computeIfAbsent(rank.log(), log -> new ArrayList<>()).add(row);
    sizeBytes += row.sizeBytes();
    if (sizeBytes > limitBytes) {
      List<Row> all = all().sorted().toList();
      RowOrder last = all.get(all.size() / 2).rank();
      through = last;
      rows.values().forEach(its -> its.removeIf(each -> each.rank().compareTo(last) > 0));
      sizeBytes = all().mapToLong(Row::sizeBytes).sum();
      // Rows that compare as equal must stay in one pass, so the limit grows if there are too many.
      limitBytes = Math.max(limitBytes, sizeBytes + sizeBytes / 2);
    }
  }

  /**
   * The last row that all of a pass's collections cover; null if they have all the rest of the
   * batch.
   */
  static @Nullable RowOrder through(List<LowestRows> piles) {
    return piles.stream()
        .map(pile -> pile.through)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  /** The logs for which these collections may have entries. */
  static SortedSet<Integer> logs(List<LowestRows> piles) {
    SortedSet<Integer> logs = new TreeSet<>();
    piles.forEach(pile -> logs.addAll(pile.rows.keySet()));
    return logs;
  }

  /**
   * A log's entries, in order. Once the collections are complete, any number of threads may ask.
   */
  static List<Entry> entries(List<LowestRows> piles, int log) {
    List<Row> sorted = new ArrayList<>();
    piles.forEach(pile -> sorted.addAll(pile.rows.getOrDefault(log, List.of())));
    sorted.sort(null);
    RowOrder last = through(piles);
    List<Entry> entries = new ArrayList<>(sorted.size());
    for (Row row : sorted) {
      if (last == null || row.rank().compareTo(last) <= 0) {
        entries.add(row.entry());
      }
    }
    return entries;
  }

  private Stream<Row> all() {
    return rows.values().stream().flatMap(List::stream);
  }
}
