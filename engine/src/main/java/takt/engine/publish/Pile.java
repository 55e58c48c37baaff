package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Entry;

/**
 * The lowest encoded rows that a pass over a batch has met. When it is full it drops its upper
 * half, which a later pass then takes. For one thread at a time.
 */
final class Pile {
  /** What the objects around a row's bytes take. */
  private static final int ROW_BYTES = 128;

  private record Row(Rank rank, Entry entry) implements Comparable<Row> {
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

  private final List<Row> rows = new ArrayList<>();
  private final @Nullable Rank after;
  private @Nullable Rank through;
  private long limitBytes;
  private long sizeBytes;

  /** Takes the rows after a rank, or without one, from the first. */
  Pile(int logs, @Nullable Rank after, long limitBytes) {
    counts = new long[logs];
    this.after = after;
    this.limitBytes = limitBytes;
  }

  boolean takes(Rank rank) {
    return (after == null || rank.compareTo(after) > 0)
        && (through == null || rank.compareTo(through) <= 0);
  }

  void add(Rank rank, Entry entry) {
    Row row = new Row(rank, entry);
    rows.add(row);
    sizeBytes += row.sizeBytes();
    if (sizeBytes > limitBytes) {
      sort();
      cutAt(rows.get(rows.size() / 2).rank());
      // Rows of one rank cannot be parted.
      limitBytes = Math.max(limitBytes, sizeBytes + sizeBytes / 2);
    }
  }

  Pile sort() {
    rows.sort(null);
    return this;
  }

  /** Takes in what another thread has met in the same pass. */
  void absorb(Pile other) {
    Arrays.setAll(counts, log -> counts[log] + other.counts[log]);
    rows.addAll(other.rows);
    sizeBytes += other.sizeBytes;
    Rank lowest =
        other.through == null || (through != null && through.compareTo(other.through) < 0)
            ? through
            : other.through;
    if (lowest != null) {
      cutAt(lowest);
    }
  }

  /** The last rank that the pile covers; null if it has all the rest of the batch. */
  @Nullable Rank through() {
    return through;
  }

  /** The entries of each log that has any, in order. */
  Map<Integer, List<Entry>> byLog() {
    sort();
    Map<Integer, List<Entry>> logs = new LinkedHashMap<>();
    List<Entry> entries = new ArrayList<>();
    int log = -1;
    for (Row row : rows) {
      if (row.rank().log() != log) {
        log = row.rank().log();
        entries = new ArrayList<>();
        logs.put(log, entries);
      }
      entries.add(row.entry());
    }
    return logs;
  }

  private void cutAt(Rank last) {
    through = last;
    rows.removeIf(row -> row.rank().compareTo(last) > 0);
    sizeBytes = rows.stream().mapToLong(Row::sizeBytes).sum();
  }
}
