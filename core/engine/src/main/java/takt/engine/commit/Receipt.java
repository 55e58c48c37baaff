package takt.engine.commit;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.api.connector.Position;
import takt.engine.log.Digests;
import takt.engine.log.Holdup;
import takt.engine.log.SplitKeys;
import takt.engine.log.Totals;
import takt.runtime.Counts;
import takt.runtime.Errors;
import takt.store.BlockRef;

/**
 * Says that some workers have finished a batch, and that its output is durable.
 *
 * @param rows those that are so few that they go into the manifest, and into no block
 * @param splitKeys those of their keys that were split
 * @param cutAtMs when the last of them began
 * @param busyMicros the time of their busiest lane
 * @param milestonesMs by {@link takt.engine.protocol.Milestone}
 */
public record Receipt(
    long batch,
    Totals totals,
    Counts counts,
    Errors errors,
    long digest,
    Digests replay,
    List<BlockRef> blocks,
    byte[] rows,
    List<Position> cuts,
    long[] splitKeys,
    long cutAtMs,
    long busyMicros,
    Holdup holdup,
    int[] milestonesMs) {
  public static Receipt merge(List<Receipt> parts, Holdup link) {
    Receipt sum = parts.get(0);
    List<BlockRef> blocks = new ArrayList<>(sum.blocks);
    List<Position> cuts = new ArrayList<>(sum.cuts);
    for (Receipt part : parts.subList(1, parts.size())) {
      blocks.addAll(part.blocks);
      cuts.addAll(part.cuts);
      sum =
          new Receipt(
              sum.batch,
              sum.totals.plus(part.totals),
              sum.counts.plus(part.counts),
              sum.errors.plus(part.errors),
              sum.digest + part.digest,
              sum.replay.plus(part.replay),
              blocks,
              join(sum.rows, part.rows),
              cuts,
              SplitKeys.join(sum.splitKeys, part.splitKeys),
              Math.max(sum.cutAtMs, part.cutAtMs),
              Math.max(sum.busyMicros, part.busyMicros),
              sum.holdup.max(part.holdup).max(link),
              later(sum.milestonesMs, part.milestonesMs));
    }
    return sum;
  }

  private static int[] later(int[] ms, int[] otherMs) {
    int[] laterMs = new int[ms.length];
    Arrays.setAll(laterMs, index -> Math.max(ms[index], otherMs[index]));
    return laterMs;
  }

  public static byte[] join(byte[] rows, byte[] more) {
    return more.length == 0
        ? rows
        : ByteBuffer.allocate(rows.length + more.length).put(rows).put(more).array();
  }
}
