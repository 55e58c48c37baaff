package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.engine.policy.ShuffleTuning;
import takt.runtime.ShuffleBuffer;

/**
 * Packs the shuffle buffers of many batches into a bundle for each lane, so that a single shuffle
 * carries them. A bundle is a {@link BufferSeries} whose keys are batches. A lane with very many
 * bytes gets several, since even one batch may have more for it than a buffer holds.
 */
public final class Bundles {
  private record Entry(long batch, ByteBuf bytes) {
    int sizeBytes() {
      return bytes.readableBytes();
    }
  }

  private final Map<Integer, List<Entry>> byLane = new TreeMap<>();

  /** The bytes must stay valid until {@link #pack}. */
  public void add(int lane, long batch, ByteBuf bytes) {
    byLane.computeIfAbsent(lane, unused -> new ArrayList<>()).add(new Entry(batch, bytes));
  }

  /** The caller owns the results. */
  public List<ShuffleBuffer> pack(ByteBufAllocator allocator) {
    List<ShuffleBuffer> bundles = new ArrayList<>();
    byLane.forEach(
        (lane, entries) -> {
          int from = 0;
          while (from < entries.size()) {
            int to = from + 1;
            long sizeBytes = entries.get(from).sizeBytes();
            while (to < entries.size()
                && sizeBytes + entries.get(to).sizeBytes() <= ShuffleTuning.JOINED_BYTES_A_WORKER) {
              sizeBytes += entries.get(to++).sizeBytes();
            }
            ByteBuf out = BufferSeries.allocate(allocator, to - from, sizeBytes);
            for (Entry entry : entries.subList(from, to)) {
              BufferSeries.append(out, entry.batch(), entry.bytes());
            }
            bundles.add(new ShuffleBuffer(lane, out));
            from = to;
          }
        });
    return bundles;
  }

  /** The shuffle buffers by their batch, valid as long as the bundles are. */
  public static Map<Long, List<ShuffleBuffer>> open(List<ShuffleBuffer> bundles) {
    Map<Long, List<ShuffleBuffer>> byBatch = new HashMap<>();
    for (ShuffleBuffer bundle : bundles) {
      BufferSeries.forEach(
          bundle.bytes(),
          batch -> true,
          (bytes, batch) ->
              byBatch
                  .computeIfAbsent(batch, unused -> new ArrayList<>())
                  .add(new ShuffleBuffer(bundle.lane(), bytes)));
    }
    return byBatch;
  }
}
