package takt.engine.coordinator.job;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.engine.job.ChangeToken;

/** The requests about one job that have no answer yet, at whatever step they are. */
final class OpenRequests {
  private final Set<CompletableFuture<?>> open = new LinkedHashSet<>();
  private final Map<ChangeToken, CompletableFuture<?>> firstTries = new HashMap<>();
  private @Nullable RuntimeException refusal;

  void add(CompletableFuture<?> request) {
    open.removeIf(CompletableFuture::isDone);
    open.add(request);
    if (refusal != null) {
      request.completeExceptionally(refusal);
    }
  }

  /** The try with this token that is under way. If there is none, this request becomes it. */
  Optional<CompletableFuture<?>> earlierTry(ChangeToken token, CompletableFuture<?> request) {
    firstTries.values().removeIf(CompletableFuture::isDone);
    return token.equals(ChangeToken.NONE)
        ? Optional.empty()
        : Optional.ofNullable(firstTries.putIfAbsent(token, request));
  }

  boolean isEmpty() {
    return open.stream().allMatch(CompletableFuture::isDone);
  }

  /** Refuses these and all later ones. */
  void refuseAll(RuntimeException why) {
    refuseAll(why, why);
  }

  void refuseAll(RuntimeException why, RuntimeException later) {
    refusal = later;
    List.copyOf(open).forEach(request -> request.completeExceptionally(why));
  }
}
