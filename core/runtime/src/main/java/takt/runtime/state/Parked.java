package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;
import takt.runtime.disk.LaneFiles;

/** Copies of entries that wait in a lane's files. */
record Parked(LaneFiles<Run> files, LaneFiles<Run>.Extent extent, int checksum) {
  /** Returns null if the disk does not take them. */
  static @Nullable Parked in(LaneFiles<Run> files, byte[] copies) {
    ByteBuf bytes = Unpooled.wrappedBuffer(copies);
    LaneFiles<Run>.Extent extent = files.append(bytes);
    return extent == null
        ? null
        : new Parked(files, extent, files.checksumOf(bytes, 0, copies.length));
  }

  ByteBuf read() {
    ByteBuf bytes = extent.readAll();
    if (files.checksumOf(bytes, 0, bytes.writerIndex()) != checksum) {
      throw files.lose("a checksum is wrong in the copies for a checkpoint or an undo");
    }
    return bytes;
  }

  void free() {
    extent.release(extent.sizeBytes());
  }
}
