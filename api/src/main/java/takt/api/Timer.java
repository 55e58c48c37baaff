package takt.api;

/**
 * A moment at which a key wants to be called back. A key has each timer at most once.
 *
 * <p>A timer fires after the input of the first batch whose time has reached it.
 */
public record Timer(Kind kind, long timeMs) {
  /** Which time a timer follows. Within a batch, a key's timers fire in this order. */
  public enum Kind {
    /** {@link KeyContext#watermarkMs}. */
    EVENT_TIME,
    /** {@link Context#clockMs}. */
    CLOCK
  }

  public static Timer atEventTime(long timeMs) {
    return new Timer(Kind.EVENT_TIME, timeMs);
  }

  public static Timer atClock(long timeMs) {
    return new Timer(Kind.CLOCK, timeMs);
  }
}
