package takt.client;

import java.util.HexFormat;
import takt.engine.log.Holdup;

/**
 * A committed batch as users count them: for an iterative job, an iteration.
 *
 * @param records its input
 * @param lateForWindows records that came after one of their windows had closed
 * @param digest of its output
 * @param closedAtMs the Unix time at which its interval was due to end, or at which it was cut if
 *     the source is not paced
 */
public record Batch(
    long number,
    long records,
    long rejects,
    long lateForWindows,
    long digest,
    long closedAtMs,
    long committedAtMs,
    Holdup holdup) {
  public static final String CSV_HEADER = "batch,records,digest,closed_at_ms,committed_at_ms";

  /** Sixteen hexadecimal digits. */
  public String digestText() {
    return HexFormat.of().toHexDigits(digest);
  }

  public String toCsv() {
    return number + "," + records + "," + digestText() + "," + closedAtMs + "," + committedAtMs;
  }

  /** Empty batches may be committed long after their close, since nobody waits for them. */
  public boolean isEmpty() {
    return records == 0 && digest == 0;
  }

  /** The time from the batch's close to its commit. */
  public long delayMs() {
    return committedAtMs - closedAtMs;
  }
}
