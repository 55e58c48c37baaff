package takt.runtime.aggregate;

import takt.api.Window;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/** Keeps one value for each key, and gives those that a batch has added to. */
public final class RunningValues extends AggregateTask {
  public RunningValues(Stage stage, Aggregation aggregation, StoreShape shape, Results results) {
    super(
        stage,
        aggregation,
        StoreCursor.byKey(
            stage.state(), shape, aggregation.keyCodec().type, aggregation.codec().type),
        results);
  }

  @Override
  void add(Words key, long firstMs, long lastMs, Words value) {
    store.seek(key);
    mergeIn(store, value, 0);
  }

  @Override
  void emitDue() {
    Window sinceStart = new Window(0, stage.frame.clockMs());
    store.forEachChanged(() -> results.emit(store.key(), sinceStart, current()));
  }
}
