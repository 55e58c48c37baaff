package takt.kafka.source;

/**
 * A prototype, for the usual grace. With {@code -Dtakt.notes=always} each record that came late
 * counts as of its arrival, and with {@code away} only one that came before the last reader began.
 */
final class ArrivalNotes {
  private static final String MODE = System.getProperty("takt.notes", "");
  private static final long GRACE_MS = 50;
  private static volatile long beganMs;

  private ArrivalNotes() {}

  static void readerBegins(long nowMs) {
    beganMs = nowMs;
  }

  static long timeMs(long stampMs, long arrivalMs) {
    boolean counts = MODE.equals("always") || (MODE.equals("away") && arrivalMs < beganMs);
    return counts ? Math.max(stampMs, arrivalMs - GRACE_MS) : stampMs;
  }
}
