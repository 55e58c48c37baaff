package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.engine.commit.Receipt;
import takt.engine.log.Holdup;
import takt.engine.log.Totals;
import takt.engine.shuffle.Parcels;
import takt.engine.shuffle.Shuffle;
import takt.runtime.Errors;
import takt.runtime.Parcel;
import takt.runtime.StageResult;
import takt.store.BlockRef;

/** Adds up what this worker's lanes make of one batch, and owns their buffers. */
final class BatchSums {
  /** One lane's part in one stage. */
  record Part(StageResult result, LaneInput.Cuts cuts, long busyNanos) {
    void release() {
      Parcels.release(result.allParcels());
      result.rows().release();
    }
  }

  final BatchParcels made;

  private final List<Parcel> parcels = new ArrayList<>();
  private final List<byte[]> partials = new ArrayList<>();
  private final List<ByteBuf> rows = new ArrayList<>();
  private final List<Position> cuts = new ArrayList<>();
  private final long[] busyNanos;
  private Totals totals = Totals.ZERO;
  private Errors errors = Errors.NONE;
  private long[] splitKeys = {};
  private long outputDigest;
  private long nextInput = Cut.ENDED;
  private long nextWork = Long.MAX_VALUE;
  private long sizeBytes;
  private long receivedBytes;
  private Holdup holdup = Holdup.NONE;

  BatchSums(int stages, int lanes) {
    made = new BatchParcels(stages);
    busyNanos = new long[lanes];
  }

  void add(int stage, boolean secondRound, int lane, Part part) {
    StageResult result = part.result();
    int rowBytes = result.rows().readableBytes();
    List<Parcel> its = result.allParcels();
    parcels.addAll(its);
    made.add(stage, secondRound, result);
    rows.add(result.rows());
    if (result.partial().length > 0) {
      partials.add(result.partial());
    }
    cuts.addAll(part.cuts().ends());
    totals =
        totals.plus(
            new Totals(
                result.records(),
                result.rejects(),
                part.cuts().late(),
                result.late(),
                rowBytes,
                0));
    errors = errors.plus(result.errors());
    splitKeys = Receipt.join(splitKeys, result.splitKeys());
    outputDigest += result.outputDigest();
    nextInput = Math.min(nextInput, part.cuts().nextBatch());
    nextWork = Math.min(nextWork, result.nextBatch());
    busyNanos[lane] += part.busyNanos();
    sizeBytes += rowBytes + Parcels.sizeBytes(its);
  }

  void shuffled(Shuffle.Delivery delivery) {
    totals = totals.plus(new Totals(0, 0, 0, 0, 0, delivery.frames()));
    receivedBytes += Parcels.sizeBytes(delivery.parcels());
    took(delivery.slowest());
  }

  void took(Holdup step) {
    holdup = holdup.max(step);
  }

  long sizeBytes() {
    return sizeBytes;
  }

  long outputBytes() {
    return totals.outputBytes();
  }

  long nextInput() {
    return nextInput;
  }

  boolean partitionsEnded() {
    return nextInput == Cut.ENDED;
  }

  /** The lanes' partials, led by an empty one in case they gave none. */
  List<CarryExchange.Partial> partials(boolean inputEnded) {
    return Stream.concat(Stream.of(new byte[0]), partials.stream())
        .map(value -> new CarryExchange.Partial(value, inputEnded, Math.min(nextInput, nextWork)))
        .toList();
  }

  /** Hands over all rows as one buffer, or null if there are none. */
  @Nullable ByteBuf takeRows(ByteBufAllocator allocator) {
    if (totals.outputBytes() == 0) {
      return null;
    }
    ByteBuf all = OutputLimit.allocate(allocator, Math.toIntExact(totals.outputBytes()));
    rows.forEach(all::writeBytes);
    releaseRows();
    return all;
  }

  void releaseRows() {
    rows.forEach(ByteBuf::release);
    rows.clear();
  }

  Receipt receipt(
      List<BlockRef> blocks,
      byte[] fewRows,
      boolean inputEnded,
      long cutAtMs,
      boolean keptHalfFull) {
    long busyMicros = Arrays.stream(busyNanos).max().orElse(0) / 1000;
    return new Receipt(
        totals.withBytes(sizeBytes, receivedBytes),
        errors,
        outputDigest,
        made.digests(),
        blocks,
        fewRows,
        cuts,
        splitKeys,
        Math.min(nextInput, nextWork),
        inputEnded,
        cutAtMs,
        busyMicros,
        keptHalfFull,
        holdup);
  }

  void release() {
    releaseRows();
    Parcels.release(parcels);
  }
}
