package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import takt.runtime.disk.LaneFiles;

/** Packed segments that wait for their table's turn in a checkpoint, in no order. */
final class SegmentQueue {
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
    Parked parked = files == null ? null : Parked.in(files, segment);
    if (parked != null) {
      onDisk.add(parked);
      return;
    }
    inMemory.add(segment);
    memoryBytes += segment.length;
  }

  byte[] remove() {
    if (!inMemory.isEmpty()) {
      memoryBytes -= inMemory.getFirst().length;
      return inMemory.remove();
    }
    ByteBuf bytes = onDisk.element().read();
    onDisk.remove().free();
    return bytes.array();
  }

  void clear() {
    inMemory.clear();
    memoryBytes = 0;
    onDisk.forEach(Parked::free);
    onDisk.clear();
  }
}
