package takt.server.http;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import takt.platform.Daemons;

/**
 * Asks whether a majority of the metastore answers now. Those who ask while a question is under way
 * share the next one. So no answer is older than its call, and health checks, which need no secret,
 * cannot crowd the metastore. Thread-safe.
 */
final class MetastorePulse {
  static final String SILENT = "no majority of the metastore answers this coordinator";

  /** About as long as a standby waits before it takes over. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final LongSupplier latestEpoch;
  private CompletableFuture<Long> question = CompletableFuture.completedFuture(0L);

  /** Whether the latest question has yet to be put. */
  private boolean isQueued;

  /**
   * @param latestEpoch blocks until a majority has answered
   */
  MetastorePulse(LongSupplier latestEpoch) {
    this.latestEpoch = latestEpoch;
  }

  /** The latest leader's epoch, or empty if the metastore is silent. */
  OptionalLong epoch() {
    return epoch(PATIENCE);
  }

  OptionalLong epoch(Duration patience) {
    try {
      return OptionalLong.of(ask().get(patience.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException | ExecutionException e) {
      return OptionalLong.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return OptionalLong.empty();
    }
  }

  /** The same, but it refuses a request that would otherwise wait long for the metastore. */
  long require() {
    return epoch()
        .orElseThrow(
            () ->
                new HttpError(
                    503,
                    SILENT
                        + "; jobs wait for the metastore, unless only this coordinator is cut off"));
  }

  private synchronized CompletableFuture<Long> ask() {
    if (!isQueued) {
      isQueued = true;
      question =
          question.handleAsync(
              (earlier, failure) -> put(), task -> Daemons.start("metastore-pulse", task));
    }
    return question;
  }

  private long put() {
    synchronized (this) {
      isQueued = false;
    }
    return latestEpoch.getAsLong();
  }
}
