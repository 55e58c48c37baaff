package takt.runtime.time;

import java.util.ArrayDeque;
import takt.api.Windows;
import takt.runtime.Step;

/**
 * A time that the watermark cannot have passed, for a lane whose stage 0 runs ahead of the carries.
 * It follows from the last carry that the lane has seen, and from what the lane's own partitions
 * have allowed since. No record from there on is late.
 *
 * <p>It depends on placement and timing, so it may decide what is sent, and never a result.
 */
public final class Horizon {
  private static final long UNBOUNDED = Long.MAX_VALUE;

  /** A batch that has run stage 0, and the horizon that it had. */
  private record Read(long batch, long horizonMs, TimePartial allowed) {}

  /** From the last batch whose carry has been seen. */
  private final ArrayDeque<Read> reads = new ArrayDeque<>();

  /** The steps whose carries are not trusted yet. */
  private final ArrayDeque<Step> heard = new ArrayDeque<>();

  // Bounds of the watermark in the first of those batches, and after the last.
  private long firstMs = UNBOUNDED;
  private long nextMs = UNBOUNDED;

  /** How far all those batches have kept the watermark behind the present. */
  private long lagMs;

  private boolean hasLearned;
  private long horizonMs = UNBOUNDED;

  /** At least the {@link EventTime#closedMs} of the batch that is in stage 0. */
  public long timeMs() {
    return horizonMs;
  }

  /**
   * Starts stage 0 of a batch.
   *
   * @param trustedThrough the carries of later batches may be wrong
   */
  public void beginReading(Step step, long trustedThrough) {
    if (step.knowsCarry() && step.batch() <= trustedThrough) {
      EventTime time = EventTime.of(step);
      reads.clear();
      heard.clear();
      horizonMs = time.closedMs();
      firstMs = time.watermarkMs();
      refold();
      return;
    }
    learnThrough(trustedThrough);
    if (hasLearned) {
      refold();
    }
    horizonMs = Math.max(firstMs, Math.min(nextMs, step.unixMs(step.batch()) - lagMs));
  }

  /**
   * Ends it.
   *
   * @param partial the lane's; empty in a replay, which cannot tell what it was
   */
  public void endReading(long batch, byte[] partial) {
    TimePartial allowed = TimePartial.of(partial);
    reads.add(new Read(batch, horizonMs, allowed));
    fold(allowed);
  }

  private void refold() {
    hasLearned = false;
    nextMs = firstMs;
    lagMs = Windows.MAX_MS;
    reads.forEach(read -> fold(read.allowed));
  }

  private void fold(TimePartial allowed) {
    nextMs = allowed.boundMs(nextMs);
    lagMs = Math.min(lagMs, Math.max(0, allowed.lagMs()));
  }

  /** Hears a batch's carry, as its stage 1 starts. */
  public void learn(Step step, long trustedThrough) {
    heard.add(step);
    learnThrough(trustedThrough);
  }

  private void learnThrough(long batch) {
    while (!heard.isEmpty() && heard.element().batch() <= batch) {
      learn(heard.remove());
    }
  }

  private void learn(Step step) {
    if (reads.stream().noneMatch(read -> read.batch == step.batch())) {
      return;
    }
    while (reads.element().batch != step.batch()) {
      reads.remove();
    }
    EventTime time = EventTime.of(step);
    if (time.closedMs() > reads.element().horizonMs) {
      throw new IllegalStateException(
          "Batch %d has a carry that does not follow from the partials".formatted(step.batch()));
    }
    firstMs = time.watermarkMs();
    hasLearned = true;
  }

  /** Forgets all, since the next batch may not follow the last. */
  public void reset() {
    heard.clear();
    reads.clear();
    firstMs = UNBOUNDED;
    nextMs = UNBOUNDED;
  }
}
