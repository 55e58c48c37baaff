package takt.kafka.source.ends;

/**
 * How long after its interval a batch waits for a partition in which no later record has come.
 *
 * <p>A record that its producer stamps has yet to travel. Where a broker stamps, the grace covers
 * the difference between its clock and the reader's. Only where the brokers' own ticks date a log's
 * end is it short. It then grows where records come late all the same. No I/O.
 */
public final class Grace {
  public static final long DEFAULT_MS = 50;

  /** Where brokers tick. See journal/decisions/kafka-rounds.md. */
  public static final long SHORT_MS = 5;

  /**
   * A partition with this many records waiting is busy, so silence probably means that its producer
   * or its broker is held up. It gets BUSY_GRACES times the grace.
   */
  public static final int BUSY_RECORDS = 16;

  private static final int BUSY_GRACES = 3;
  private static final long HALVES_EVERY_MS = 60_000;

  private final long fullMs;
  private boolean brokersTick;
  private long raisedMs;
  private long raisedAtMs;

  /**
   * @param fullMs one above the default was asked for, and is never shortened
   */
  public Grace(long fullMs) {
    this.fullMs = fullMs;
  }

  public void brokersTick(boolean theyDo) {
    brokersTick = theyDo;
  }

  /** Whether each record has lately surfaced just as it was stamped. */
  public boolean isCalm(long nowMs) {
    return brokersTick && raisedMs(nowMs) <= SHORT_MS;
  }

  /** Hears that the batch which opened at this time got a late record. */
  public void wasTooShort(long openMs) {
    if (openMs > raisedAtMs) {
      raisedMs = Math.min(DEFAULT_MS, 2 * Math.max(SHORT_MS, raisedMs(openMs)));
      raisedAtMs = openMs;
    }
  }

  /** Hears of a transaction. Its records are stamped long before they surface. */
  public void sawTransaction(long nowMs) {
    raisedMs = DEFAULT_MS;
    raisedAtMs = nowMs;
  }

  /**
   * @param hasRival a rival runs a busy batch ahead of its seal, and relies on the full grace
   */
  public long ms(long nowMs, boolean busy, boolean hasRival) {
    boolean isShort = brokersTick && fullMs <= DEFAULT_MS;
    long quietMs = isShort ? Math.min(fullMs, Math.max(SHORT_MS, raisedMs(nowMs))) : fullMs;
    return busy ? Math.max(BUSY_GRACES * quietMs, hasRival ? fullMs : 0) : quietMs;
  }

  private long raisedMs(long nowMs) {
    return raisedMs >> Math.min(Long.SIZE - 1, Math.max(0, nowMs - raisedAtMs) / HALVES_EVERY_MS);
  }
}
