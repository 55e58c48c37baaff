package takt.engine.worker.batch;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.InputLostException;
import takt.engine.meta.Scope;
import takt.engine.worker.host.Lanes;

/**
 * Cuts that the source has yet to {@linkplain Cut#confirmed confirm}. Their batch's receipt waits
 * for them. If one fails, this attempt commits nothing from that batch on, so whatever was computed
 * from the wrong cut is undone.
 */
final class PendingCuts {
  private PendingCuts() {}

  static void watch(AttemptContext context, LaneInput.Cuts cuts) {
    for (CompletableFuture<Void> cut : cuts.pending()) {
      var unused = cut.exceptionally(cause -> failAttempt(context, cause));
    }
  }

  /** Calls back on the loop, perhaps at once, unless a cut fails. */
  static void onceConfirmed(Scope scope, List<BatchSums> batches, Runnable then) {
    CompletableFuture<?>[] pending =
        batches.stream()
            .flatMap(batch -> batch.pendingCuts().stream())
            .filter(cut -> !cut.isDone() || cut.isCompletedExceptionally())
            .toArray(CompletableFuture<?>[]::new);
    if (pending.length == 0) {
      then.run();
    } else {
      var unused = CompletableFuture.allOf(pending).thenRun(() -> scope.execute(then));
    }
  }

  /** Throws the failure on a lane, so that it is handled like any failed read. */
  private static @Nullable Void failAttempt(AttemptContext context, Throwable cause) {
    IOException failure =
        cause instanceof InputLostException fatal ? fatal : new CutLostException(cause);
    Lanes.Task<Boolean> read =
        lane -> {
          throw failure;
        };
    Scope scope = context.scope;
    scope.execute(() -> context.lanes.run(0, scope, List.of(), read, never -> {}, never -> {}));
    return null;
  }
}
