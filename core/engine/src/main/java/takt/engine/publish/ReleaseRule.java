package takt.engine.publish;

import java.util.BitSet;

/**
 * When a committed row may be written, and when it is <em>open</em>, so that readers may have it.
 * Publishers that follow different rules for one sink still agree, since a row that is open under
 * one strict rule is so under the other.
 */
enum ReleaseRule {
  /** A row is written only once it is open, which is when all earlier batches are whole. */
  IN_TURN,

  /**
   * Rows open as {@link #IN_TURN}, but are written at once, and the sink holds them back. A log's
   * last rows wait for their turn, and open all before them. So a sink that has every committed
   * batch holds nothing, and no opening has to be stored.
   */
  GATE,

  /** A row is open at once, since each log keeps only its own order. */
  BY_LOG;

  /**
   * How many of the steps that are not yet whole are open. Several are while all their rows go to
   * one log, since that log's own order then keeps them in order.
   *
   * @param steps the logs in which each one's batch has rows
   */
  int openAmong(Iterable<BitSet> steps) {
    BitSet logs = new BitSet();
    int count = 0;
    for (BitSet step : steps) {
      logs.or(step);
      if (this != BY_LOG && count > 0 && logs.cardinality() > 1) {
        break;
      }
      count++;
    }
    return count;
  }

  /**
   * The index before which a log's entries may be written.
   *
   * @param open that before which they are open
   * @param last where its last committed chunk begins
   */
  long writableBefore(long open, long last) {
    return this == GATE ? Math.max(open, last) : open;
  }
}
