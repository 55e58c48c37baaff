package takt.runtime.broadcast;

/**
 * What an owner sends to a copy. After the lane's address come this ordinal, a length, as many
 * words, and for a row its value.
 */
enum TableChange {
  /** The words are its key. */
  ROW,
  /** The words are the key of a row that is gone. */
  REMOVAL,
  /** The word counts the key groups whose rows the sender has sent in full. */
  WHOLE_GROUPS
}
