package takt.runtime.time;

import java.nio.ByteBuffer;
import takt.runtime.Advance;
import takt.runtime.Step;
import takt.runtime.exec.Feedback;

/** Hands the watermark from batch to batch, and adds one batch after a bounded source's last. */
public enum TimeFeedback implements Feedback {
  INSTANCE;

  /**
   * A partial: the watermarks that some partitions would allow.
   *
   * @param slowestMs the least among those that are not idle, or {@link Long#MAX_VALUE}
   * @param fastestMs the greatest among all, which counts when all are idle
   */
  record Reach(long slowestMs, long fastestMs) {
    static final Reach NOTHING = new Reach(Long.MAX_VALUE, EventTime.NONE);

    static Reach of(byte[] partial) {
      ByteBuffer bytes = ByteBuffer.wrap(partial);
      return partial.length == 0 ? NOTHING : new Reach(bytes.getLong(), bytes.getLong());
    }

    Reach and(Reach other) {
      return new Reach(Math.min(slowestMs, other.slowestMs), Math.max(fastestMs, other.fastestMs));
    }

    long watermarkMs() {
      return Math.min(slowestMs, fastestMs);
    }

    byte[] toPartial() {
      return equals(NOTHING)
          ? new byte[0]
          : ByteBuffer.allocate(2 * Long.BYTES).putLong(slowestMs).putLong(fastestMs).array();
    }
  }

  @Override
  public byte[] firstCarry() {
    return new EventTime(EventTime.NONE, EventTime.NONE).toCarry();
  }

  @Override
  public byte[] merge(byte[] carry, byte[] left, byte[] right) {
    return Reach.of(left).and(Reach.of(right)).toPartial();
  }

  @Override
  public Advance advance(Step step, byte[] partial, boolean inputEnded) {
    EventTime time = EventTime.of(step);
    long reachedMs = inputEnded ? EventTime.ENDED : Reach.of(partial).watermarkMs();
    EventTime next = new EventTime(time.watermarkMs(), Math.max(time.watermarkMs(), reachedMs));
    return new Advance(next.toCarry(), new byte[0], 0, time.inputEnded());
  }

  @Override
  public String shape() {
    return "the time of timers and windows";
  }
}
