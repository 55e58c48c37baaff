package takt.runtime.broadcast;

import org.jspecify.annotations.Nullable;
import takt.runtime.DamagedDataException;

/** How a row's key compares with the key that its record had in the topic. */
enum KeyMatch {
  /** The record had no key, or the code that stored the row did not read it. */
  UNKNOWN,
  SAME,
  OTHER,
  /** Ends a tombstone from V5 on. It is never stored. */
  TOMBSTONE;

  private static final KeyMatch[] ALL = values();

  /** As it is sent and stored. */
  long word() {
    return ordinal();
  }

  /** The same, with a hash of the key's {@linkplain TopicKeys#column column} in its upper half. */
  long word(@Nullable String column) {
    return word() | (column == null ? 0 : (2L * column.hashCode() + 1) << Integer.SIZE);
  }

  /** Whether both words name a column, and not the same. */
  static boolean columnsDiffer(long one, long other) {
    long first = one >>> Integer.SIZE;
    long second = other >>> Integer.SIZE;
    return first != 0 && second != 0 && first != second;
  }

  static KeyMatch of(long word) {
    int mark = (int) word;
    boolean mayNameColumn = mark == SAME.word() || mark == TOMBSTONE.word();
    if (mark < 0 || mark >= ALL.length || (mark != word && !mayNameColumn)) {
      throw new DamagedDataException("Damaged row of a table: its key's mark is " + word);
    }
    return ALL[mark];
  }
}
