package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.runtime.Parcel;

/**
 * Packs the parcels of many batches into one for each lane, so that a single shuffle carries them.
 * A bundle is a {@link BufferSeries} whose keys are batches.
 */
public final class Bundles {
  private record Entry(long batch, ByteBuf bytes) {}

  private final Map<Integer, List<Entry>> byLane = new TreeMap<>();

  /** The bytes must stay valid until {@link #pack}. */
  public void add(int lane, long batch, ByteBuf bytes) {
    byLane.computeIfAbsent(lane, unused -> new ArrayList<>()).add(new Entry(batch, bytes));
  }

  /** The caller owns the results. */
  public List<Parcel> pack(ByteBufAllocator allocator) {
    List<Parcel> bundles = new ArrayList<>();
    byLane.forEach(
        (lane, entries) -> {
          long sizeBytes = entries.stream().mapToLong(entry -> entry.bytes().readableBytes()).sum();
          ByteBuf out = BufferSeries.allocate(allocator, entries.size(), sizeBytes);
          entries.forEach(entry -> BufferSeries.append(out, entry.batch(), entry.bytes()));
          bundles.add(new Parcel(lane, out));
        });
    return bundles;
  }

  /** The parcels by their batch, valid as long as the bundles are. */
  public static Map<Long, List<Parcel>> open(List<Parcel> bundles) {
    Map<Long, List<Parcel>> byBatch = new HashMap<>();
    for (Parcel bundle : bundles) {
      BufferSeries.forEach(
          bundle.bytes(),
          batch -> true,
          (bytes, batch) ->
              byBatch
                  .computeIfAbsent(batch, unused -> new ArrayList<>())
                  .add(new Parcel(bundle.lane(), bytes)));
    }
    return byBatch;
  }
}
