package takt.client;

import java.util.concurrent.CompletableFuture;

/** The failure that has stopped a client's loop, after which no question gets an answer. */
final class Breakdown {
  private final CompletableFuture<Void> happened = new CompletableFuture<>();

  void report(TaktException cause) {
    happened.completeExceptionally(cause);
  }

  /** Makes an answer fail with the breakdown, if that comes first, and returns the answer. */
  @SuppressWarnings("FutureReturnValueIgnored")
  <T> CompletableFuture<T> guard(CompletableFuture<T> answer) {
    // Unlike a callback on the breakdown itself, this is let go once the answer is there.
    CompletableFuture.anyOf(answer, happened).exceptionally(answer::completeExceptionally);
    return answer;
  }
}
