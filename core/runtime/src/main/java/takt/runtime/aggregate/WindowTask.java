package takt.runtime.aggregate;

import java.util.BitSet;
import takt.api.Timer;
import takt.runtime.Step;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;
import takt.runtime.time.EventTime;

/** An aggregate whose store's entries fall due when a window ends. */
abstract class WindowTask extends AggregateTask {
  private final Timer.Kind kind;
  private long firstDueMs;
  private long nextBatch;

  WindowTask(
      Stage stage, Aggregation aggregation, StoreCursor store, Results results, Timer.Kind kind) {
    super(stage, aggregation, store, results);
    this.kind = kind;
    if (kind == Timer.Kind.EVENT_TIME) {
      stage.addPartial(() -> EventTime.partialOfDue(stage.frame.step(), firstDueMs));
    }
  }

  /** Gives and removes the windows of the cursor's entry that end up to this time. */
  abstract void close(long nowMs);

  /**
   * Turns to what a key group has to do first, and returns when that is due, or {@link
   * Long#MAX_VALUE}.
   */
  long seekFirstDue(int group) {
    return firstDueMs(store, group);
  }

  static long firstDueMs(StoreCursor cursor, int group) {
    return cursor.seekFirstDue(group) ? cursor.dueMs() : Long.MAX_VALUE;
  }

  /** See {@link StoreCursor#fetchDueBy}. */
  void fetchDueBy(long nowMs) {
    store.fetchDueBy(nowMs, null);
  }

  @Override
  void beforePart() {
    stage.state().maybeMakeRoom();
  }

  @Override
  void emitDue() {
    Step step = stage.frame.step();
    long nowMs = EventTime.nowMs(kind, step);
    firstDueMs = Long.MAX_VALUE;
    fetchDueBy(nowMs);
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      stage.state().maybeMakeRoom();
      for (long dueMs = seekFirstDue(group); dueMs != Long.MAX_VALUE; dueMs = seekFirstDue(group)) {
        if (dueMs > nowMs) {
          firstDueMs = Math.min(firstDueMs, dueMs);
          break;
        }
        close(nowMs);
        stage.charge(group, 1);
      }
    }
    nextBatch = EventTime.firingBatch(kind, step, firstDueMs);
  }

  @Override
  public long nextBatch() {
    return nextBatch;
  }
}
