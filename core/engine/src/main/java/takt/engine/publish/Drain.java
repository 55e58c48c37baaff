package takt.engine.publish;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.GatedLogs;
import takt.base.Message;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Keeps the publishers of a cancelled or failed job at work until its sink holds no rows back,
 * since other producers' rows wait behind those. They hold no further ones meanwhile. The first
 * publisher decides, and the others stay while they hear from it. Rows stay held if the sink makes
 * no progress, until the job is resumed or deleted. Used on the loop.
 */
final class Drain {
  /** The first publisher repeats it. */
  @Message(tag = 670)
  record Word(long sink, boolean isOver) {}

  private final Scope scope;
  private final Runnable done;
  private final long startMs;
  private long heardAtMs;

  /** Closes the scope, and calls back once. */
  Drain(Scope scope, Runnable done) {
    this.scope = scope;
    this.done = done;
    startMs = scope.millis();
    heardAtMs = startMs;
    scope.every(
        PublishTuning.DRAIN_LOOK_MS,
        () -> {
          if (scope.millis() - heardAtMs >= PublishTuning.DRAIN_SILENCE_MS) {
            end();
          }
        });
  }

  void heard(Word word) {
    heardAtMs = scope.millis();
    if (word.isOver()) {
      end();
    }
  }

  /** For the first publisher. */
  void lead(Messenger messenger, GatherPlan stage, OpenLogs openLogs, WrittenBound written) {
    written.findLastCommitted(
        lastBatch -> new Lead(messenger, stage, openLogs, written.store(), lastBatch).begin());
  }

  void end() {
    if (scope.isOpen()) {
      scope.close();
      done.run();
    }
  }

  private final class Lead {
    private final Messenger messenger;
    private final GatherPlan stage;
    private final OpenLogs openLogs;
    private final ProgressStore store;
    private final long lastBatch;
    private long nextBatch = -1;
    private long movedAtMs = scope.millis();
    private boolean isAsking;

    Lead(
        Messenger messenger,
        GatherPlan stage,
        OpenLogs openLogs,
        ProgressStore store,
        long lastBatch) {
      this.messenger = messenger;
      this.stage = stage;
      this.openLogs = openLogs;
      this.store = store;
      this.lastBatch = lastBatch;
    }

    void begin() {
      scope.every(PublishTuning.DRAIN_LOOK_MS, this::look);
    }

    private void look() {
      long nowMs = scope.millis();
      GatedLogs gated = openLogs.gated();
      if (gated == null || nowMs - movedAtMs >= PublishTuning.DRAIN_PATIENCE_MS) {
        tell(true);
        return;
      }
      tell(false);
      store.read(this::found);
      if (!isAsking && nowMs - startMs >= PublishTuning.DRAIN_SETTLING_MS) {
        isAsking = true;
        openLogs.ask(scope, gated::holdsAny, this::answered, failure -> isAsking = false);
      }
    }

    private void found(@Nullable AppendProgress stored) {
      if (stored == null || stored.mark().nextBatch() > lastBatch) {
        tell(true);
      } else if (stored.mark().nextBatch() > nextBatch) {
        nextBatch = stored.mark().nextBatch();
        movedAtMs = scope.millis();
      }
    }

    private void answered(boolean holdsAny) {
      isAsking = false;
      if (!holdsAny) {
        tell(true);
      }
    }

    private void tell(boolean isOver) {
      List<String> workers = stage.workers();
      for (String worker : workers.subList(1, workers.size())) {
        messenger.send(worker, new Word(stage.sink(), isOver));
      }
      heard(new Word(stage.sink(), isOver));
    }
  }
}
