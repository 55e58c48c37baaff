package takt.runtime.aggregate;

import takt.api.Timer;
import takt.api.Window;
import takt.api.Windows;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;
import takt.runtime.time.EventTime;

/** Tumbling and sliding windows. Each is an entry of its own, under its key and its end. */
public sealed class SlidingWindows extends WindowTask permits PanedWindows {
  final Windows.Sliding windows;
  private final Words timedKey = new Words();
  long closedMs;

  public SlidingWindows(
      Stage stage,
      Aggregation aggregation,
      StoreShape shape,
      Results results,
      Timer.Kind kind,
      Windows.Sliding windows) {
    super(
        stage,
        aggregation,
        StoreCursor.byKeyAndTime(
            stage.state(), shape, aggregation.keyCodec().type, aggregation.codec().type),
        results,
        kind);
    this.windows = windows;
    stage.onBegin(
        () ->
            closedMs =
                kind == Timer.Kind.CLOCK
                    ? Long.MIN_VALUE
                    : EventTime.of(stage.frame.step()).closedMs());
  }

  /** The end of the first window that holds this time. */
  static long firstEndAfter(Windows.Sliding windows, long timeMs) {
    return timeMs - Math.floorMod(timeMs - windows.sizeMs(), windows.slideMs()) + windows.slideMs();
  }

  /** The end of the last window that holds this time. */
  static long lastEndMs(Windows.Sliding windows, long timeMs) {
    return timeMs - Math.floorMod(timeMs, windows.slideMs()) + windows.sizeMs();
  }

  @Override
  void expect(Words key, long firstMs) {
    long passedMs = Math.max(firstMs, closedMs);
    for (long endMs = lastEndMs(windows, firstMs); endMs > passedMs; endMs -= windows.slideMs()) {
      store.expect(key, endMs);
    }
  }

  @Override
  void add(Words key, long firstMs, long lastMs, Words value) {
    timedKey.clear();
    timedKey.add(key.array, key.at, key.size - key.at);
    int last = timedKey.extend(1);
    long passedMs = Math.max(lastMs, closedMs);
    for (long endMs = lastEndMs(windows, firstMs); endMs > passedMs; endMs -= windows.slideMs()) {
      timedKey.array[last] = endMs;
      store.seek(timedKey);
      mergeIn(store, value, 0);
    }
  }

  @Override
  void close(long nowMs) {
    do {
      Words key = store.key();
      long endMs = key.array[--key.size];
      Object value = current();
      store.clear();
      results.emit(key, new Window(endMs - windows.sizeMs(), endMs), value);
    } while (store.seekTied());
  }
}
