package takt.engine.worker;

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
 * A bundle is a series of: the batch (int64), a length (int32), and that many bytes of a parcel.
 */
final class Bundles {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private record Entry(long batch, ByteBuf bytes) {}

  private final Map<Integer, List<Entry>> byLane = new TreeMap<>();

  /** The bytes must stay valid until {@link #pack}. */
  void add(int lane, long batch, ByteBuf bytes) {
    byLane.computeIfAbsent(lane, unused -> new ArrayList<>()).add(new Entry(batch, bytes));
  }

  /** The caller owns the results. */
  List<Parcel> pack(ByteBufAllocator allocator) {
    List<Parcel> bundles = new ArrayList<>();
    byLane.forEach(
        (lane, entries) -> {
          long sizeBytes = 0;
          for (Entry entry : entries) {
            sizeBytes += HEADER_BYTES + entry.bytes().readableBytes();
          }
          ByteBuf out = allocator.buffer(Math.toIntExact(sizeBytes));
          for (Entry entry : entries) {
            ByteBuf bytes = entry.bytes();
            out.writeLong(entry.batch()).writeInt(bytes.readableBytes());
            out.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
          }
          bundles.add(new Parcel(lane, out));
        });
    return bundles;
  }

  /** The parcels by their batch, valid as long as the bundles are. */
  static Map<Long, List<Parcel>> open(List<Parcel> bundles) {
    Map<Long, List<Parcel>> byBatch = new HashMap<>();
    for (Parcel bundle : bundles) {
      ByteBuf in = bundle.bytes().duplicate();
      while (in.isReadable()) {
        byBatch
            .computeIfAbsent(in.readLong(), batch -> new ArrayList<>())
            .add(new Parcel(bundle.lane(), in.readSlice(in.readInt())));
      }
    }
    return byBatch;
  }
}
