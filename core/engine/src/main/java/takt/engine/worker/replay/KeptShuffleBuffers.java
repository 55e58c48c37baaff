package takt.engine.worker.replay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.engine.policy.RecoveryTuning;
import takt.engine.shuffle.BufferSeries;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.ShuffleBuffer;

/**
 * The shuffle buffers that one stage of one batch sent. On a large cluster they are hundreds of
 * tiny buffers, which the garbage collector would copy in pauses that all workers wait for. So
 * small ones are joined in one {@link BufferSeries} whose keys are lanes.
 */
final class KeptShuffleBuffers {
  /** What a buffer costs beside its bytes. */
  private static final int BUFFER_BYTES = 128;

  private final List<ShuffleBuffer> large;
  private final ByteBuf joined;

  /**
   * Copies all the shuffle buffers or retains them all. They are slices of the same buffers, so
   * retaining one would hold the memory of the others too.
   */
  KeptShuffleBuffers(List<ShuffleBuffer> shuffleBuffers, ByteBufAllocator allocator) {
    long bytes = ShuffleBuffers.sizeBytes(shuffleBuffers);
    if (bytes >= (long) RecoveryTuning.JOIN_BELOW_MEAN_BYTES * shuffleBuffers.size()) {
      large = List.copyOf(shuffleBuffers);
      ShuffleBuffers.retain(large);
      joined = Unpooled.EMPTY_BUFFER;
      return;
    }
    large = List.of();
    joined = BufferSeries.allocate(allocator, shuffleBuffers.size(), bytes);
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      BufferSeries.append(joined, shuffleBuffer.lane(), shuffleBuffer.bytes());
    }
  }

  /**
   * @param recordScale see {@link takt.base.World#recordScale}
   */
  long sizeBytes(int recordScale) {
    return joined.readableBytes()
        + ShuffleBuffers.sizeBytes(large)
        + BUFFER_BYTES * (large.size() + 1L) / recordScale;
  }

  /** The shuffle buffers for some lanes, which the caller must release. */
  List<ShuffleBuffer> retainFor(BitSet lanes) {
    List<ShuffleBuffer> wanted = new ArrayList<>();
    large.stream().filter(shuffleBuffer -> lanes.get(shuffleBuffer.lane())).forEach(wanted::add);
    BufferSeries.forEach(
        joined,
        lane -> lanes.get((int) lane),
        (bytes, lane) -> wanted.add(new ShuffleBuffer((int) lane, bytes)));
    ShuffleBuffers.retain(wanted);
    return wanted;
  }

  void release() {
    joined.release();
    ShuffleBuffers.release(large);
  }
}
