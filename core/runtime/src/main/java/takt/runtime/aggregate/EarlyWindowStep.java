package takt.runtime.aggregate;

import java.util.function.ToLongFunction;
import takt.api.Windows;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.time.Horizon;

/**
 * The {@link WindowStep} of stage 0, which may not know the watermark. It leaves the records that
 * may be late to a {@link SuspectJudge}. A {@link takt.runtime.exec.Template}.
 */
public final class EarlyWindowStep implements Receiver {
  private final Horizon horizon;
  private final ToLongFunction<Object> timeMs;
  private final Windows windows;
  private final PartSink parts;
  private final PartSink suspects;

  EarlyWindowStep(
      Stage stage,
      ToLongFunction<Object> timeMs,
      Windows windows,
      PartSink parts,
      PartSink suspects) {
    this.horizon = stage.horizon();
    this.timeMs = timeMs;
    this.windows = windows;
    this.parts = parts;
    this.suspects = suspects;
  }

  @Override
  public void accept(Object record) {
    long time = WindowStep.checked(timeMs.applyAsLong(record));
    if (time >= horizon.timeMs()) {
      parts.add(record, time);
    } else {
      acceptBehind(record, time);
    }
  }

  private void acceptBehind(Object record, long time) {
    if (windows instanceof Windows.Sliding sliding) {
      // The owner puts a part only into the windows that are open.
      parts.add(record, time);
      if (SlidingWindows.firstEndAfter(sliding, time) > horizon.timeMs()) {
        return;
      }
    }
    suspects.add(record, time);
  }

  /** The first watermark that could close a window with this time in it. */
  public static long firstDueMs(Windows windows, long timeMs) {
    return windows instanceof Windows.Sliding sliding
        ? SlidingWindows.firstEndAfter(sliding, timeMs)
        : timeMs + ((Windows.Sessions) windows).gapMs();
  }
}
