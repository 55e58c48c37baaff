package takt.engine.shuffle;

import java.util.List;
import takt.runtime.ShuffleBuffer;

/** Reference counting for lists of shuffle buffers. */
public final class ShuffleBuffers {
  private ShuffleBuffers() {}

  public static void retain(List<ShuffleBuffer> shuffleBuffers) {
    shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().retain());
  }

  public static void release(List<ShuffleBuffer> shuffleBuffers) {
    shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
  }

  public static long sizeBytes(List<ShuffleBuffer> shuffleBuffers) {
    long size = 0;
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      size += shuffleBuffer.bytes().readableBytes();
    }
    return size;
  }
}
