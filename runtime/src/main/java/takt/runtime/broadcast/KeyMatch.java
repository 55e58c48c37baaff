package takt.runtime.broadcast;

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
    return ALL[(int) word];
  }
}
