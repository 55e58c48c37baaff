package takt.engine.commit;

import java.util.Collection;

/**
 * How far some workers have come.
 *
 * @param through they have finished all batches up to this one, and their output is durable
 * @param inputEndsAt the batch after which a bounded source has no record for them, if they have
 *     read that far; else {@link Long#MAX_VALUE}
 * @param newsHeard all of them go by the {@link CommitNews} of this sequence, or by later news
 * @param reached none has begun a batch beyond this by earlier news
 * @param keptHalfFull whether one of them has used half of its room for kept shuffle buffers
 */
public record Progress(
    long through, long inputEndsAt, long newsHeard, long reached, boolean keptHalfFull) {
  /** Of workers that have yet to report their first batch. */
  public static Progress before(long batch) {
    return new Progress(batch - 1, Long.MAX_VALUE, 0, batch - 1, false);
  }

  /**
   * @param through not beyond that of any part
   */
  public static Progress merge(Collection<Progress> parts, long through) {
    return new Progress(
        through,
        parts.stream().mapToLong(Progress::inputEndsAt).max().orElseThrow(),
        parts.stream().mapToLong(Progress::newsHeard).min().orElseThrow(),
        parts.stream().mapToLong(Progress::reached).max().orElseThrow(),
        parts.stream().anyMatch(Progress::keptHalfFull));
  }
}
