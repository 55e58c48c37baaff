package takt.kafka.sink;

import takt.api.connector.Logs.Tip;

/** Converts between an entry's index and its sequence number in Kafka, which wraps at 2^31. */
final class Sequences {
  static final long TURN = 1L << 31;

  private Sequences() {}

  static int of(long index) {
    return (int) (index % TURN);
  }

  /** How many entries are missing if this sequence comes where another was expected. */
  static long lost(int expected, int found) {
    long ahead = Math.floorMod((long) found - expected, TURN);
    return ahead < TURN / 2 ? ahead : 0;
  }

  /**
   * The number of entries that a sequence stands for; negative if that is not certain.
   *
   * @param span how far the offset after that entry lies beyond the known one
   */
  static long entriesAt(Tip known, int lastSequence, long span) {
    long ahead = Math.floorMod(lastSequence + 1L - known.entries(), TURN);
    if (Math.floorMod(span, TURN) == ahead) {
      return known.entries() + span;
    }
    if (ahead <= span) {
      return span < TURN ? known.entries() + ahead : -1;
    }
    // The log has lost entries. If it lost all, it may have been filled again at lower offsets.
    if (span > -TURN / 2 || known.entries() - known.expired() < TURN / 2) {
      return known.entries() + (ahead < TURN / 2 ? ahead : ahead - TURN);
    }
    long refilled = known.expired() + known.offset() + span;
    return of(refilled - 1) == lastSequence ? refilled : -1;
  }
}
