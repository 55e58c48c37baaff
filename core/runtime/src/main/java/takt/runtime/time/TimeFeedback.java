package takt.runtime.time;

import takt.runtime.Advance;
import takt.runtime.Step;
import takt.runtime.exec.Feedback;

/** Hands the watermark from batch to batch, and adds one batch after a bounded source's last. */
public enum TimeFeedback implements Feedback {
  INSTANCE,

  /** Of a job without watermarks. It forgets the one that its code had before an upgrade. */
  CLOCK_ONLY;

  @Override
  public byte[] firstCarry() {
    return new EventTime(EventTime.NONE, EventTime.NONE).toCarry();
  }

  @Override
  public byte[] merge(byte[] carry, byte[] left, byte[] right) {
    return TimePartial.of(left).and(TimePartial.of(right)).toBytes();
  }

  @Override
  public Advance advance(Step step, byte[] partial, boolean inputEnded) {
    EventTime time = EventTime.of(step);
    if (this == CLOCK_ONLY && !time.inputEnded()) {
      time = new EventTime(EventTime.NONE, EventTime.NONE);
    }
    TimePartial allowed = inputEnded ? TimePartial.NOTHING : TimePartial.of(partial);
    long reachedMs = inputEnded ? EventTime.ENDED : allowed.watermarkMs(step);
    EventTime next = new EventTime(time.watermarkMs(), Math.max(time.watermarkMs(), reachedMs));
    return new Advance(next.toCarry(allowed.paces().awaited()), new byte[0], 0, time.inputEnded());
  }

  @Override
  public String shape() {
    return "the time of timers and windows";
  }
}
