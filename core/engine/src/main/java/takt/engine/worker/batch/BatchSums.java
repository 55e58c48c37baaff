package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.engine.commit.Receipt;
import takt.engine.log.Holdup;
import takt.engine.log.SplitKeys;
import takt.engine.log.Totals;
import takt.engine.protocol.Milestone;
import takt.engine.shuffle.Shuffle;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.Counts;
import takt.runtime.Errors;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.store.BlockRef;

/** Adds up what this worker's lanes make of one batch, and owns their buffers. */
final class BatchSums {
  /**
   * One lane's part in one stage.
   *
   * @param sizeBytes of its shuffle buffers and rows
   */
  record Part(long batch, StageResult result, LaneInput.Cuts cuts, long busyNanos, long sizeBytes) {
    static Part of(long batch, StageResult result, LaneInput.Cuts cuts, long busyNanos) {
      long sizeBytes =
          result.rows().readableBytes() + ShuffleBuffers.sizeBytes(result.allShuffleBuffers());
      return new Part(batch, result, cuts, busyNanos, sizeBytes);
    }

    /**
     * The first later batch in which the lane must run this stage even if it gets no shuffle
     * buffer.
     */
    long nextBatch() {
      return Math.max(batch + 1, Math.min(result.nextBatch(), cuts.nextBatch()));
    }

    /** Whether the source has given the lane anything that can change a result. */
    boolean hasInput() {
      return result.records() > 0 || result.rejects() > 0 || cuts.changesPresence();
    }

    void release() {
      ShuffleBuffers.release(result.allShuffleBuffers());
      result.rows().release();
    }
  }

  final long batch;
  final BatchShuffleBuffers made;
  private final long begunAtMs;
  private final List<CompletableFuture<Void>> pendingCuts = new ArrayList<>();
  private final long[] stageMs;
  private final int[] milestonesMs = new int[Milestone.COUNT];

  private final List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
  private final List<byte[]> partials = new ArrayList<>();
  private final List<ByteBuf> rows = new ArrayList<>();
  private final List<Position> cuts = new ArrayList<>();
  private final long[] busyNanos;
  private Totals totals = Totals.ZERO;
  private Counts counts = Counts.NONE;
  private Errors errors = Errors.NONE;
  private long[] splitKeys = {};
  private long outputDigest;
  private long nextInput = Cut.ENDED;
  private long nextWork = Long.MAX_VALUE;
  private long sizeBytes;
  private long hottestBytes;
  private long receivedBytes;
  private Holdup holdup = Holdup.NONE;

  BatchSums(long batch, int stages, int lanes, long begunAtMs, boolean isBySums) {
    this.batch = batch;
    this.begunAtMs = begunAtMs;
    stageMs = new long[stages];
    made = new BatchShuffleBuffers(stages, isBySums);
    busyNanos = new long[lanes];
  }

  void add(int stage, boolean secondRound, int lane, Part part) {
    StageResult result = part.result();
    int rowBytes = result.rows().readableBytes();
    shuffleBuffers.addAll(result.allShuffleBuffers());
    made.add(stage, secondRound, result);
    rows.add(result.rows());
    if (result.partial().length > 0) {
      partials.add(result.partial());
    }
    cuts.addAll(part.cuts().ends());
    pendingCuts.addAll(part.cuts().pending());
    totals =
        totals.plus(
            new Totals(
                result.records(),
                result.rejects(),
                part.cuts().late(),
                result.late(),
                rowBytes,
                0));
    counts = counts.plus(result.counts());
    errors = errors.plus(result.errors());
    splitKeys = SplitKeys.join(splitKeys, result.splitKeys());
    outputDigest += result.outputDigest();
    nextInput = Math.min(nextInput, part.cuts().nextBatch());
    nextWork = Math.min(nextWork, result.nextBatch());
    busyNanos[lane] += part.busyNanos();
    sizeBytes += part.sizeBytes();
    hottestBytes += mostForOneLane(result.shuffleBuffers());
  }

  /** An upper bound. Shuffle buffers come in a few runs, each in the order of their lanes. */
  private static long mostForOneLane(List<ShuffleBuffer> shuffleBuffers) {
    long ofEarlierRuns = 0;
    int largest = 0;
    int lastLane = -1;
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      if (shuffleBuffer.lane() <= lastLane) {
        ofEarlierRuns += largest;
        largest = 0;
      }
      largest = Math.max(largest, shuffleBuffer.bytes().readableBytes());
      lastLane = shuffleBuffer.lane();
    }
    return ofEarlierRuns + largest;
  }

  void shuffled(Shuffle.Delivery<?> delivery) {
    totals = totals.plus(new Totals(0, 0, 0, 0, 0, delivery.frames()));
    took(delivery.slowest());
  }

  /**
   * @param cameEarly whether its frame was an earlier batch's, and so is forgotten before this one
   */
  void received(ShuffleBuffer shuffleBuffer, boolean cameEarly) {
    receivedBytes += shuffleBuffer.bytes().readableBytes();
    if (cameEarly) {
      shuffleBuffer.bytes().retain();
      shuffleBuffers.add(shuffleBuffer);
    }
  }

  void took(Holdup step) {
    holdup = holdup.max(step);
    if (step.kind() == Holdup.Kind.STAGE) {
      stageMs[step.stage()] = Math.max(stageMs[step.stage()], step.ms());
    }
  }

  /** Also counts in a receipt that has been made, and not yet reported. */
  void passed(Milestone milestone, long afterCloseMs) {
    milestone.note(milestonesMs, afterCloseMs);
  }

  int stages() {
    return stageMs.length;
  }

  /** The time of its stages so far, each on its slowest lane. */
  long stagesMs() {
    long sum = 0;
    for (long ms : stageMs) {
      sum += ms;
    }
    return sum;
  }

  List<CompletableFuture<Void>> pendingCuts() {
    return pendingCuts;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** No lane gets more of this worker's shuffle buffers, apart from those of split keys. */
  long hottestBytes() {
    return hottestBytes;
  }

  long outputDigest() {
    return outputDigest;
  }

  long outputBytes() {
    return totals.outputBytes();
  }

  /** The lanes' partials, led by an empty one in case they gave none. */
  List<CarryExchange.Partial> partials(boolean inputEnded) {
    return Stream.concat(Stream.of(new byte[0]), partials.stream())
        .map(value -> new CarryExchange.Partial(value, inputEnded, Math.min(nextInput, nextWork)))
        .toList();
  }

  /** Hands over all rows as one buffer. */
  ByteBuf takeRows(ByteBufAllocator allocator) {
    ByteBuf all = OutputLimit.allocate(allocator, Math.toIntExact(totals.outputBytes()));
    rows.forEach(all::writeBytes);
    releaseRows();
    return all;
  }

  void releaseRows() {
    rows.forEach(ByteBuf::release);
    rows.clear();
  }

  Receipt receipt(List<BlockRef> blocks, byte[] fewRows) {
    long busyMicros = Arrays.stream(busyNanos).max().orElse(0) / 1000;
    return new Receipt(
        batch,
        totals.withBytes(sizeBytes, receivedBytes),
        counts,
        errors,
        outputDigest,
        made.digests(),
        blocks,
        fewRows,
        cuts,
        made.splitKeys(splitKeys),
        begunAtMs,
        busyMicros,
        holdup,
        milestonesMs);
  }

  void release() {
    releaseRows();
    ShuffleBuffers.release(shuffleBuffers);
  }
}
