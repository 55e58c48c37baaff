package takt.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking without checked exceptions. An interrupt ends the request that waits. */
final class Waits {
  private Waits() {}

  /** Empty if the time runs out first. */
  static <T> Optional<T> atMost(Duration limit, CompletableFuture<T> answer) {
    try {
      return Optional.of(answer.get(limit.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      throw interrupted(e);
    } catch (ExecutionException e) {
      throw new TaktException("the client has failed: " + e.getCause(), e);
    }
  }

  static void sleep(long ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  static TaktException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new TaktException("interrupted", e);
  }
}
