package takt.runtime.time;

import java.nio.ByteBuffer;

/**
 * The watermarks that some partitions would allow. Each number is the least of those of the parts,
 * unless it says otherwise.
 *
 * @param slowestMs what those allow that hold it back, or {@link Long#MAX_VALUE}
 * @param fastestMs the greatest among all, which counts when none holds it back
 * @param doubtfulMs the same among the silent ones that have had few records, which {@code
 *     fastestMs} leaves out
 * @param firstBatch the batch of their first record
 * @param patience the greatest number of batches after that for which one is waited for that has
 *     had no record yet, or -1 if there is none
 * @param startMs what the watermark must reach to begin at all, unless it is only a small step from
 *     time 0
 */
record AllowedWatermarks(
    long slowestMs,
    long fastestMs,
    long doubtfulMs,
    long firstBatch,
    long patience,
    long startMs,
    Silences silences) {
  private static final long ANY = Long.MAX_VALUE;
  static final AllowedWatermarks NOTHING =
      new AllowedWatermarks(ANY, EventTime.NONE, EventTime.NONE, ANY, -1, ANY, Silences.NONE);
  private static final int BYTES = 6 * Long.BYTES;

  static AllowedWatermarks ofHeard(boolean holds, long allowedMs, long firstBatch) {
    return new AllowedWatermarks(
        holds ? allowedMs : ANY, allowedMs, EventTime.NONE, firstBatch, -1, ANY, Silences.NONE);
  }

  static AllowedWatermarks ofDoubtful(long allowedMs, long firstBatch) {
    return new AllowedWatermarks(
        ANY, EventTime.NONE, allowedMs, firstBatch, -1, ANY, Silences.NONE);
  }

  static AllowedWatermarks ofUnheard(long patience) {
    return new AllowedWatermarks(
        ANY, EventTime.NONE, EventTime.NONE, ANY, patience, ANY, Silences.NONE);
  }

  static AllowedWatermarks atMost(long ceilingMs) {
    return new AllowedWatermarks(
        ceilingMs, EventTime.NONE, EventTime.NONE, ANY, -1, ANY, Silences.NONE);
  }

  static AllowedWatermarks startingAt(long startMs) {
    return new AllowedWatermarks(
        ANY, EventTime.NONE, EventTime.NONE, ANY, -1, startMs, Silences.NONE);
  }

  static AllowedWatermarks of(Silences silences) {
    return new AllowedWatermarks(ANY, EventTime.NONE, EventTime.NONE, ANY, -1, ANY, silences);
  }

  static AllowedWatermarks read(ByteBuffer in) {
    return new AllowedWatermarks(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        Silences.read(in));
  }

  AllowedWatermarks and(AllowedWatermarks other) {
    return new AllowedWatermarks(
        Math.min(slowestMs, other.slowestMs),
        Math.max(fastestMs, other.fastestMs),
        Math.max(doubtfulMs, other.doubtfulMs),
        Math.min(firstBatch, other.firstBatch),
        Math.max(patience, other.patience),
        Math.min(startMs, other.startMs),
        silences.and(other.silences));
  }

  /** The watermark after a batch, if this covers all partitions. */
  long watermarkMs(long batch) {
    // A few records far ahead of all other partitions may be wrong, and silence does not confirm
    // them.
    boolean believed = fastestMs == EventTime.NONE || doubtfulMs <= fastestMs + Leap.SMALL_STEP_MS;
    long greatestMs = believed ? Math.max(fastestMs, doubtfulMs) : fastestMs;
    long allowedMs = Math.min(Math.min(slowestMs, silences.ceilingMs()), greatestMs);
    return patience >= 0 && batch - patience < firstBatch ? EventTime.NONE : allowedMs;
  }

  /** The same, for a watermark that has not begun. */
  long firstWatermarkMs(long batch, long ceilingMs) {
    long allowedMs = Math.min(ceilingMs, watermarkMs(batch));
    return allowedMs < startMs && allowedMs > Leap.SMALL_STEP_MS ? EventTime.NONE : allowedMs;
  }

  int bytes() {
    return BYTES + silences.bytes();
  }

  ByteBuffer write(ByteBuffer out) {
    out.putLong(slowestMs).putLong(fastestMs).putLong(doubtfulMs);
    return silences.write(out.putLong(firstBatch).putLong(patience).putLong(startMs));
  }
}
