package takt.server.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for the coordinator on a request's thread. */
public final class Answers {
  private static final Duration CHANGE_LIMIT = Duration.ofMinutes(4);
  private static final Duration QUESTION_LIMIT = Duration.ofSeconds(5);

  private Answers() {}

  static <T> T toChange(CompletableFuture<T> answer) {
    return await(
        answer, CHANGE_LIMIT, "; the change may still take effect, so check 'takt status'");
  }

  public static <T> T toQuestion(CompletableFuture<T> answer) {
    return await(answer, QUESTION_LIMIT, "");
  }

  private static <T> T await(CompletableFuture<T> answer, Duration limit, String remedy) {
    try {
      return answer.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new HttpError(
          504, "the coordinator has no answer after " + limit.toSeconds() + " s" + remedy);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpError(503, "the coordinator is shutting down");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
