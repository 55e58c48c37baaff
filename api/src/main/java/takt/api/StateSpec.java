package takt.api;

import java.time.Duration;

/**
 * Declares keyed state. The name identifies it in checkpoints and across upgrades, and no two steps
 * of a job may share one.
 *
 * @param expiryMs a key is forgotten once its last {@link State#set} lies this far back, or
 *     further, on {@link Context#clockMs}
 */
public record StateSpec<S>(String name, Class<S> type, long expiryMs) {
  public static final long NEVER = Long.MAX_VALUE;

  public StateSpec {
    checkExpiry(name, expiryMs);
  }

  static void checkExpiry(String name, long expiryMs) {
    if (expiryMs < 1) {
      throw new IllegalArgumentException(
          "State '" + name + "' expires after " + expiryMs + " ms; give at least 1 ms");
    }
  }

  /** State that is kept until it is cleared. */
  public static <S> StateSpec<S> of(String name, Class<S> type) {
    return new StateSpec<>(name, type, NEVER);
  }

  public StateSpec<S> expiringAfter(Duration idle) {
    return new StateSpec<>(name, type, idle.toMillis());
  }
}
