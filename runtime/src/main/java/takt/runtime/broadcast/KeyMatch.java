package takt.runtime.broadcast;

import takt.runtime.DamagedDataException;

/** How a row's key compares with the key that its record had in the topic. */
enum KeyMatch {
  /** The record had no key, or the code that stored the row did not read it. */
  UNKNOWN,
  SAME,
  OTHER;

  private static final KeyMatch[] ALL = values();

  /** As it is sent and stored. */
  long word() {
    return ordinal();
  }

  static KeyMatch of(long word) {
    if (word < 0 || word >= ALL.length) {
      throw new DamagedDataException("Damaged row of a table: its key's mark is " + word);
    }
    return ALL[(int) word];
  }
}
