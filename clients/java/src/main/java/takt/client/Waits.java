package takt.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import takt.platform.SetupException;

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
      throw failed(e.getCause());
    }
  }

  /** For an answer that has a time limit of its own. */
  static <T> T get(CompletableFuture<T> answer) {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      throw interrupted(e);
    } catch (ExecutionException e) {
      throw failed(e.getCause());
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

  static TaktException failed(@Nullable Throwable cause) {
    return cause instanceof TaktException || cause instanceof SetupException
        ? new TaktException(String.valueOf(cause.getMessage()), cause)
        : new TaktException("the client has failed: " + cause, cause);
  }
}
