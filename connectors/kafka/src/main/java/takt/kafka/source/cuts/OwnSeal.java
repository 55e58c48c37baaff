package takt.kafka.source.cuts;

import org.jspecify.annotations.Nullable;
import takt.kafka.source.fetch.TopicRecord;

/**
 * The seal that a reader has bound itself to, by sending it or by running a batch with it. Until it
 * is stored, only a seal that makes the same cuts may take its place. So a reader without a rival
 * knows its cuts at once, and one append serves all batches that have closed meanwhile. No I/O.
 */
final class OwnSeal {
  private final CutRules rules;
  private @Nullable Seal bound;

  /**
   * Whether a record before it has reached its batch, so that its cuts do not rest on the clock.
   */
  private boolean isProven;

  /** The first record after it. */
  private @Nullable TopicRecord next;

  OwnSeal(CutRules rules) {
    this.rules = rules;
  }

  /** The fresh seal if that may take the place of the bound one, and else that one. */
  @Nullable Seal choose(@Nullable Seal fresh) {
    return bound == null || (fresh != null && keepsCuts(bound, fresh)) ? fresh : bound;
  }

  /**
   * @param chosen by {@link #choose}
   * @param newestMs the highest timestamp that is believed
   */
  void bind(Seal chosen, long newestMs) {
    if (!chosen.equals(bound)) {
      bound = chosen;
      isProven = newestMs >= openMs(chosen);
      next = null;
    }
  }

  void follows(TopicRecord message) {
    if (next == null && bound != null) {
      next = message;
    }
  }

  void stored(Seal last) {
    if (bound != null && (last.timeMs() >= bound.timeMs() || last.offset() > bound.offset())) {
      bound = null;
      next = null;
    }
  }

  /** A late record, or a marker, would fall on the other side of a cut that the clock has made. */
  private boolean keepsCuts(Seal old, Seal fresh) {
    boolean goesOnInTime =
        next != null
            && next.offset() == old.offset()
            && next.timeMs() >= openMs(old)
            && next.timeMs() <= fresh.timeMs();
    return fresh.timeMs() >= old.timeMs()
        && (isProven || fresh.offset() == old.offset() || goesOnInTime);
  }

  private long openMs(Seal seal) {
    return rules.openMs(rules.batchAt(seal.timeMs()));
  }
}
