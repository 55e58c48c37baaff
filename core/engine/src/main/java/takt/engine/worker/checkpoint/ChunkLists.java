package takt.engine.worker.checkpoint;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;

/** Collects a lane's chunks as shuffle buffers, with the key group in the place of the lane. */
public final class ChunkLists implements Lane.ChunkSink {
  private final List<ShuffleBuffer> chunks = new ArrayList<>();

  private ChunkLists() {}

  /** The chunks that a call gives. If it throws, they are released. */
  public static List<ShuffleBuffer> of(Consumer<ChunkLists> call) {
    ChunkLists list = new ChunkLists();
    try {
      call.accept(list);
      return list.chunks;
    } catch (RuntimeException | Error e) {
      ShuffleBuffers.release(list.chunks);
      throw e;
    }
  }

  @Override
  public void accept(int group, ByteBuf chunk) {
    chunks.add(new ShuffleBuffer(group, chunk));
  }

  long sizeBytes() {
    return ShuffleBuffers.sizeBytes(chunks);
  }
}
