package takt.runtime.aggregate;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.api.Windows;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.time.EventTime;

/**
 * Sends records to their windows, and those behind the watermark aside. Every lane knows the
 * watermark, so this is decided before the shuffle, while the record is still whole. Since
 * semantics V4, stage 0 has an {@link EarlyWindowStep} for event time. A {@link
 * takt.runtime.exec.Template}.
 */
public final class WindowStep implements Receiver, Runnable {
  private final Frame frame;
  private final @Nullable ToLongFunction<Object> timeMs;
  private final Windows windows;
  private final PartSink parts;
  private final Receiver missed;
  private long closedMs;

  /**
   * @param timeMs null for windows on the batch clock
   * @param missed takes the records that are late, or for sessions that may be
   */
  WindowStep(
      Stage stage,
      @Nullable ToLongFunction<Object> timeMs,
      Windows windows,
      PartSink parts,
      Receiver missed) {
    this.frame = stage.frame;
    this.timeMs = timeMs;
    this.windows = windows;
    this.parts = parts;
    this.missed = missed;
    stage.onBegin(this);
  }

  /** Starts a batch. */
  @Override
  public void run() {
    closedMs = timeMs == null ? Long.MIN_VALUE : EventTime.of(frame.step()).closedMs();
  }

  @Override
  public void accept(Object record) {
    long time = checked(timeMs == null ? frame.clockMs() : timeMs.applyAsLong(record));
    if (time >= closedMs) {
      parts.add(record, time);
    } else {
      acceptBehind(record, time);
    }
  }

  private void acceptBehind(Object record, long time) {
    if (windows instanceof Windows.Sliding sliding) {
      if (SlidingWindows.lastEndMs(sliding, time) > closedMs) {
        parts.add(record, time);
      }
      if (SlidingWindows.firstEndAfter(sliding, time) > closedMs) {
        return;
      }
    }
    missed.accept(record);
  }

  static long checked(long time) {
    if (time < -Windows.MAX_MS || time > Windows.MAX_MS) {
      throw outOfRange(time);
    }
    return time;
  }

  private static RejectedException outOfRange(long time) {
    return new RejectedException(
        "The time %d is too far from zero for a window; the limit is %d ms"
            .formatted(time, Windows.MAX_MS));
  }
}
