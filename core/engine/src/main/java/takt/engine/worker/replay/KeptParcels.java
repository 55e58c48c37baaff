package takt.engine.worker.replay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.engine.policy.RecoveryTuning;
import takt.engine.shuffle.BufferSeries;
import takt.engine.shuffle.Parcels;
import takt.runtime.Parcel;

/**
 * The parcels that one stage of one batch sent. On a large cluster they are hundreds of tiny
 * buffers, which the garbage collector would copy in pauses that all workers wait for. So small
 * ones are joined in one {@link BufferSeries} whose keys are lanes.
 */
final class KeptParcels {
  /** What a buffer costs beside its bytes. */
  private static final int BUFFER_BYTES = 128;

  private final List<Parcel> large;
  private final ByteBuf joined;

  /**
   * Copies all the parcels or retains them all. They are slices of the same buffers, so retaining
   * one would hold the memory of the others too.
   */
  KeptParcels(List<Parcel> parcels, ByteBufAllocator allocator) {
    long bytes = Parcels.sizeBytes(parcels);
    if (bytes >= (long) RecoveryTuning.JOIN_BELOW_MEAN_BYTES * parcels.size()) {
      large = List.copyOf(parcels);
      Parcels.retain(large);
      joined = Unpooled.EMPTY_BUFFER;
      return;
    }
    large = List.of();
    joined = BufferSeries.allocate(allocator, parcels.size(), bytes);
    for (Parcel parcel : parcels) {
      BufferSeries.append(joined, parcel.lane(), parcel.bytes());
    }
  }

  /**
   * @param recordScale see {@link takt.base.World#recordScale}
   */
  long sizeBytes(int recordScale) {
    return joined.readableBytes()
        + Parcels.sizeBytes(large)
        + BUFFER_BYTES * (large.size() + 1L) / recordScale;
  }

  /** The parcels for some lanes, which the caller must release. */
  List<Parcel> retainFor(BitSet lanes) {
    List<Parcel> wanted = new ArrayList<>();
    large.stream().filter(parcel -> lanes.get(parcel.lane())).forEach(wanted::add);
    BufferSeries.forEach(
        joined,
        lane -> lanes.get((int) lane),
        (bytes, lane) -> wanted.add(new Parcel((int) lane, bytes)));
    Parcels.retain(wanted);
    return wanted;
  }

  void release() {
    joined.release();
    Parcels.release(large);
  }
}
