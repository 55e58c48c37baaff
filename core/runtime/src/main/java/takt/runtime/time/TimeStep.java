package takt.runtime.time;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Tape;

/** Shows each record's time to {@link Fronts}. A {@link takt.runtime.exec.Template}. */
public final class TimeStep implements Receiver {
  private final ToLongFunction<Object> timeMs;
  private final Frame frame;
  private final Tape tape;
  private final BehindCount.@Nullable Suspects suspects;
  private final Receiver next;

  TimeStep(
      ToLongFunction<Object> timeMs,
      Frame frame,
      Fronts fronts,
      BehindCount.@Nullable Suspects suspects,
      Receiver next) {
    this.suspects = suspects;
    this.timeMs = timeMs;
    this.frame = frame;
    this.tape = fronts.tape;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    long time = timeMs.applyAsLong(record);
    Words out = tape.append();
    int at = out.extend(2);
    out.array[at] = frame.originPartition();
    out.array[at + 1] = time;
    if (suspects != null) {
      suspects.check(time);
    }
    next.accept(record);
  }
}
