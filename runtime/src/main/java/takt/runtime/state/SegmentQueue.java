package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import takt.runtime.disk.LaneFiles;

/** Packed segments that wait for their table's turn in a checkpoint, in no order. */
final class SegmentQueue {
  private record Parked(LaneFiles<Run> files, LaneFiles<Run>.Extent extent, int checksum) {}

  private final ArrayDeque<byte[]> inMemory = new ArrayDeque<>(2);
  private final ArrayDeque<Parked> onDisk = new ArrayDeque<>(0);
  private long memoryBytes;

  long memoryBytes() {
    return memoryBytes;
  }

  boolean isEmpty() {
    return inMemory.isEmpty() && onDisk.isEmpty();
  }

  /**
   * @param files where it should wait, or null for memory
   */
  void add(byte[] segment, @Nullable LaneFiles<Run> files) {
    if (files != null) {
      ByteBuf bytes = Unpooled.wrappedBuffer(segment);
      LaneFiles<Run>.Extent extent = files.append(bytes);
      if (extent != null) {
        onDisk.add(new Parked(files, extent, files.checksumOf(bytes, 0, segment.length)));
        return;
      }
    }
    inMemory.add(segment);
    memoryBytes += segment.length;
  }

  byte[] remove() {
    if (!inMemory.isEmpty()) {
      memoryBytes -= inMemory.getFirst().length;
      return inMemory.remove();
    }
    Parked first = requireNonNull(onDisk.peek());
    ByteBuf bytes = first.extent().readAll();
    if (first.files().checksumOf(bytes, 0, bytes.writerIndex()) != first.checksum()) {
      throw first.files().lose("a checksum is wrong in the copies for a checkpoint");
    }
    free(onDisk.remove());
    return bytes.array();
  }

  void clear() {
    inMemory.clear();
    memoryBytes = 0;
    onDisk.forEach(SegmentQueue::free);
    onDisk.clear();
  }

  private static void free(Parked parked) {
    parked.extent().release(parked.extent().sizeBytes());
  }
}
