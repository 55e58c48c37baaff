package takt.engine.commit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.log.Digests;

/** Some workers' share in the digests of a stretch of a replay. */
@Message(tag = 17)
public record ReplayDigests(long lastBatch, List<Batch> batches) {
  /** A share in one batch's digests. A batch may have several. */
  public record Batch(long batch, Digests digests) {}

  public static ReplayDigests merge(List<ReplayDigests> parts) {
    return new ReplayDigests(
        parts.get(0).lastBatch(),
        sums(parts).entrySet().stream().map(e -> new Batch(e.getKey(), e.getValue())).toList());
  }

  static Map<Long, Digests> sums(List<ReplayDigests> parts) {
    Map<Long, Digests> sums = new TreeMap<>();
    for (ReplayDigests part : parts) {
      part.batches().forEach(share -> sums.merge(share.batch(), share.digests(), Digests::plus));
    }
    return sums;
  }
}
