package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import takt.runtime.Parcel;
import takt.runtime.codec.Buckets;

/**
 * Collects sheets, and joins those for one lane into a parcel. Sheets are small so that they are
 * made in the cache, but each parcel costs the engine some microseconds.
 */
final class SheetOutbox {
  private static final int FULL_BYTES = 512 << 10;

  final SheetWriter writer = new SheetWriter();
  private final ByteBufAllocator allocator;
  private final Buckets byLane = new Buckets();

  // For each sheet.
  private int[] lanes = {};
  private int[] starts = {};

  private int count;
  private int laneLimit;

  SheetOutbox(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Writes a sheet, as {@link SheetWriter#write} does. */
  void add(int lane, long[] words, int[] records, int from, int to) {
    if (count == lanes.length) {
      lanes = Arrays.copyOf(lanes, 2 * count + 16);
      starts = Arrays.copyOf(starts, lanes.length);
    }
    laneLimit = Math.max(laneLimit, lane + 1);
    lanes[count] = lane;
    starts[count++] = writer.size();
    writer.write(words, records, from, to);
  }

  boolean isFull() {
    return writer.size() >= FULL_BYTES;
  }

  /** Adds parcels to the list, which are slices of one buffer, and starts anew. */
  void flush(List<Parcel> into) {
    if (count == 0) {
      return;
    }
    byLane.sort(lanes, starts, count, laneLimit);
    ByteBuf all = allocator.buffer(writer.size(), writer.size());
    for (int bucket = 0; bucket < byLane.size(); bucket++) {
      int start = all.writerIndex();
      for (int i = byLane.start(bucket); i < byLane.end(bucket); i++) {
        writer.copySheet(byLane.numbers()[i], all);
      }
      into.add(new Parcel(byLane.key(bucket), all.slice(start, all.writerIndex() - start)));
    }
    all.retain(byLane.size()).release();
    clear();
  }

  void clear() {
    count = 0;
    writer.clear();
  }
}
