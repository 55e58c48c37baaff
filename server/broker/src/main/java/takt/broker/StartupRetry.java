package takt.broker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step of a broker's start until it works, and says meanwhile what it waits for. */
final class StartupRetry {
  private static final Logger LOG = LoggerFactory.getLogger(StartupRetry.class);
  private static final long RETRY_MS = 200;
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  /** Throws with the reason if the broker must go on waiting. */
  interface Step<T> {
    T attempt() throws IOException;
  }

  /** A reason to wait that took much reading to find, so that the next try comes later. */
  static final class Costly extends IOException {
    private static final long serialVersionUID = 1;
    private static final long RETRY_MS = 5_000;

    Costly(String reason) {
      super(reason);
    }
  }

  private StartupRetry() {}

  static <T> T await(Step<T> step) throws InterruptedException {
    long reportedNanos = System.nanoTime();
    while (true) {
      long pauseMs = RETRY_MS;
      try {
        return step.attempt();
      } catch (IOException | UncheckedIOException e) {
        boolean isCostly = e instanceof Costly;
        pauseMs = isCostly ? Costly.RETRY_MS : RETRY_MS;
        if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
          reportedNanos = System.nanoTime();
          LOG.warn(
              "Not serving yet: {}",
              isCostly || e.getClass() == IOException.class ? e.getMessage() : e.toString());
        }
      }
      Thread.sleep(pauseMs);
    }
  }
}
