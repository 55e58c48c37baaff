package takt.engine.publish;

import java.util.Arrays;
import takt.api.connector.Logs.Entry;

/**
 * An encoded row and its place among the rows of its batch.
 *
 * @param copies how many rows of the batch it stands for, which are all alike
 */
record SortedRow(RowOrder rank, Entry entry, long copies) implements Comparable<SortedRow> {
  /** What the objects around a row's bytes take. */
  private static final int ROW_BYTES = 128;

  @Override
  public int compareTo(SortedRow other) {
    int order = rank.compareTo(other.rank);
    order = order != 0 ? order : Arrays.compareUnsigned(entry.value(), other.entry.value());
    return order != 0 ? order : Arrays.compareUnsigned(entry.key(), other.entry.key());
  }

  SortedRow times(long count) {
    return new SortedRow(rank, entry, count);
  }

  long sizeBytes() {
    byte[] key = entry.key();
    return (long) ROW_BYTES
        + rank.rest().length
        + entry.value().length
        + (key == null ? 0 : key.length);
  }
}
