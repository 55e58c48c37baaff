package takt.engine.worker;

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
import takt.engine.log.Digests;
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
  record Part(StageResult result, Feed.Cuts cuts, long busyNanos) {
    void release() {
      Parcels.release(result.parcels());
      result.rows().release();
    }
  }

  /** By the stage that made them. */
  final List<List<Parcel>> parcels = new ArrayList<>();

  private final List<byte[]> partials = new ArrayList<>();
  private final List<ByteBuf> rows = new ArrayList<>();
  private final List<Position> cuts = new ArrayList<>();
  private final long[] work;
  private final long[] busyNanos;
  private Totals totals = Totals.ZERO;
  private Errors errors = Errors.NONE;
  private long inputDigest;
  private long outputDigest;
  private long nextInput = Cut.ENDED;
  private long nextWork = Long.MAX_VALUE;
  private long sizeBytes;
  private Holdup holdup = Holdup.NONE;

  BatchSums(int stages, int lanes) {
    work = new long[stages];
    busyNanos = new long[lanes];
    for (int stage = 0; stage < stages; stage++) {
      parcels.add(new ArrayList<>());
    }
  }

  void add(int stage, int lane, Part part) {
    StageResult result = part.result();
    int rowBytes = result.rows().readableBytes();
    parcels.get(stage).addAll(result.parcels());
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
    inputDigest += result.inputDigest();
    work[stage] += result.workDigest();
    outputDigest += result.outputDigest();
    nextInput = Math.min(nextInput, part.cuts().nextBatch());
    nextWork = Math.min(nextWork, result.nextBatch());
    busyNanos[lane] += part.busyNanos();
    sizeBytes += rowBytes + Parcels.sizeBytes(result.parcels());
  }

  void shuffled(Shuffle.Delivery delivery) {
    totals = totals.plus(new Totals(0, 0, 0, 0, 0, delivery.frames()));
    took(delivery.slowest());
  }

  void took(Holdup step) {
    holdup = holdup.max(step);
  }

  long sizeBytes() {
    return sizeBytes;
  }

  long nextInput() {
    return nextInput;
  }

  boolean partitionsEnded() {
    return nextInput == Cut.ENDED;
  }

  /** The lanes' partials, led by an empty one in case they gave none. */
  List<Feedback.Partial> partials(boolean inputEnded) {
    return Stream.concat(Stream.of(new byte[0]), partials.stream())
        .map(value -> new Feedback.Partial(value, inputEnded, Math.min(nextInput, nextWork)))
        .toList();
  }

  Digests digests() {
    return new Digests(inputDigest, work);
  }

  /** Hands over all rows as one buffer, or null if there are none. */
  @Nullable ByteBuf takeRows(ByteBufAllocator allocator) {
    if (totals.outputBytes() == 0) {
      return null;
    }
    ByteBuf all = allocator.buffer(Math.toIntExact(totals.outputBytes()));
    rows.forEach(all::writeBytes);
    releaseRows();
    return all;
  }

  void releaseRows() {
    rows.forEach(ByteBuf::release);
    rows.clear();
  }

  Receipt receipt(List<BlockRef> blocks, boolean inputEnded, long cutAtMs, boolean keptHalfFull) {
    long busyMicros = Arrays.stream(busyNanos).max().orElse(0) / 1000;
    return new Receipt(
        totals,
        errors,
        outputDigest,
        digests(),
        blocks,
        cuts,
        Math.min(nextInput, nextWork),
        inputEnded,
        cutAtMs,
        busyMicros,
        keptHalfFull,
        holdup);
  }

  void release() {
    releaseRows();
    parcels.forEach(Parcels::release);
  }
}
