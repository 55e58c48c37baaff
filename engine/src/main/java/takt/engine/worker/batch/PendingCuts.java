package takt.engine.worker.batch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.engine.meta.Scope;
import takt.engine.worker.host.Lanes;

/**
 * The cuts of one batch that the source has yet to {@linkplain Cut#confirmed confirm}. The batch's
 * receipt waits for them. If one fails, this attempt commits nothing from that batch on, so
 * whatever was computed from the wrong cut is undone.
 */
final class PendingCuts {
  private final AttemptContext context;
  private final Scope scope;
  private final List<CompletableFuture<Void>> pending = new ArrayList<>();

  PendingCuts(AttemptContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  void add(LaneInput.Cuts cuts) {
    for (CompletableFuture<Void> cut : cuts.pending()) {
      pending.add(cut);
      var unused = cut.exceptionally(this::failAttempt);
    }
  }

  /** Calls back on the loop, perhaps at once, unless a cut fails. */
  void onceConfirmed(Runnable then) {
    if (pending.stream().allMatch(cut -> cut.isDone() && !cut.isCompletedExceptionally())) {
      then.run();
    } else {
      var unused =
          CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> scope.execute(then));
    }
  }

  /** Throws the failure on a lane, so that it is handled like any failed read. */
  private @Nullable Void failAttempt(Throwable cause) {
    IOException failure = cause instanceof IOException known ? known : new IOException(cause);
    Lanes.Task<Boolean> read =
        lane -> {
          throw failure;
        };
    scope.execute(() -> context.lanes.run(0, scope, List.of(), read, never -> {}, never -> {}));
    return null;
  }
}
