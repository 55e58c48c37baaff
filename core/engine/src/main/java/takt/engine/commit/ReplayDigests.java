package takt.engine.commit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.log.Digests;
import takt.runtime.Errors;

/**
 * Some workers' share in the digests of a batch range of a replay.
 *
 * @param thrown none unless the replay is an accepted one
 */
@Message(tag = 17)
public record ReplayDigests(long lastBatch, List<Batch> batches, List<Thrown> thrown) {
  /** A share in one batch's digests. A batch may have several. */
  public record Batch(long batch, Digests digests) {}

  /** A share in one batch's records and exceptions. */
  public record Thrown(long batch, long records, Errors errors) {
    Thrown plus(Thrown other) {
      return new Thrown(batch, records + other.records, errors.plus(other.errors));
    }
  }

  public static ReplayDigests merge(List<ReplayDigests> parts) {
    return new ReplayDigests(
        parts.get(0).lastBatch(),
        sums(parts).entrySet().stream().map(e -> new Batch(e.getKey(), e.getValue())).toList(),
        thrownIn(parts));
  }

  /** One for each batch. */
  static List<Thrown> thrownIn(List<ReplayDigests> parts) {
    Map<Long, Thrown> sums = new TreeMap<>();
    for (ReplayDigests part : parts) {
      part.thrown().forEach(share -> sums.merge(share.batch(), share, Thrown::plus));
    }
    return List.copyOf(sums.values());
  }

  static Map<Long, Digests> sums(List<ReplayDigests> parts) {
    Map<Long, Digests> sums = new TreeMap<>();
    for (ReplayDigests part : parts) {
      part.batches().forEach(share -> sums.merge(share.batch(), share.digests(), Digests::plus));
    }
    return sums;
  }
}
