package takt.engine.worker.batch;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * How far a worker's state counts. Without pairs, a commit proves that every worker has run the
 * batch, and run it right. With them, a member has <em>verified</em> a batch only once it has run
 * it too, on the basis that was committed.
 */
final class Verification {
  private final boolean isPaired;
  private final long base;
  private final LongUnaryOperator basisAt;

  /** The committed bases that have been heard of, by batch, beyond the verified one. */
  private final NavigableMap<Long, Long> bases = new TreeMap<>();

  private long committed;
  private long verified;
  private boolean isMisled;

  /**
   * @param firstDone see {@link takt.engine.protocol.AttemptStart#firstDone}
   * @param base the last batch that is replayed, which no guess can have misled
   */
  Verification(boolean isPaired, long firstDone, long base, LongUnaryOperator basisAt) {
    this.isPaired = isPaired;
    this.base = base;
    this.basisAt = basisAt;
    committed = firstDone;
    verified = firstDone;
  }

  /** The last batch that is known to be committed or, in a replay, confirmed. */
  long committed() {
    return committed;
  }

  long verified() {
    return verified;
  }

  /** Whether a batch has been committed on another basis than this member's. */
  boolean isMisled() {
    return isMisled;
  }

  /**
   * Nothing is freed until the batches through this one have run, so they must not wait for room.
   */
  long needed() {
    return bases.isEmpty() ? Math.max(base, verified) + 1 : Math.max(base + 1, bases.firstKey());
  }

  void heard(long batch, long basis) {
    if (batch > committed) {
      committed = batch;
      bases.put(batch, basis);
    }
  }

  /** Whether {@link #advance} would get anywhere. */
  boolean awaits(long computed, long settled) {
    Map.Entry<Long, Long> next = bases.firstEntry();
    return next != null && (next.getKey() <= settled || differs(next, computed));
  }

  /**
   * Goes on as far as the member has come.
   *
   * @param settled the last batch that it has computed from confirmed cuts, and needs no frames for
   */
  void advance(long computed, long settled) {
    while (!bases.isEmpty() && !isMisled && (!isPaired || awaits(computed, settled))) {
      Map.Entry<Long, Long> next = bases.pollFirstEntry();
      isMisled = differs(next, computed);
      verified = isMisled ? verified : next.getKey();
    }
  }

  private boolean differs(Map.Entry<Long, Long> basis, long computed) {
    return basis.getKey() <= computed && !agrees(basis.getKey(), basis.getValue());
  }

  /** Whether the member's state is right at a batch that is committed with this basis. */
  boolean holds(long batch, long basis, long computed) {
    return !isPaired
        || batch <= Math.max(base, verified)
        || (batch <= computed && agrees(batch, basis));
  }

  private boolean agrees(long batch, long basis) {
    return !isPaired || batch <= base || basisAt.applyAsLong(batch) == basis;
  }
}
