package takt.kafka.source;

import java.io.InterruptedIOException;

/** The wait between two looks at something that another process is doing. */
public final class Pause {
  private static final long PAUSE_MS = 100;

  private Pause() {}

  /**
   * Sleeps.
   *
   * @param during completes "interrupted while"
   */
  public static void briefly(String during) throws InterruptedIOException {
    try {
      Thread.sleep(PAUSE_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while " + during);
    }
  }
}
