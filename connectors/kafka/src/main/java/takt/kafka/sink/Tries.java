package takt.kafka.sink;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Repeats a question on a {@link TopicLink} that was made for it. A call fails after a second
 * without a connection, and the first must make one. A caller that gave up then would close the
 * link, and never get further where connections are slower than that.
 */
public final class Tries {
  private static final int MOST = 10;
  private static final long PAUSE_MS = 50;

  private Tries() {}

  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> question) {
    var later = CompletableFuture.delayedExecutor(PAUSE_MS, TimeUnit.MILLISECONDS);
    CompletableFuture<T> answer = question.get();
    for (int tries = 1; tries < MOST; tries++) {
      answer = answer.exceptionallyComposeAsync(failure -> question.get(), later);
    }
    return answer;
  }
}
