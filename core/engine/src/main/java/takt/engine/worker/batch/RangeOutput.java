package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.commit.Receipt;
import takt.engine.job.Endpoint;
import takt.engine.log.Holdup;
import takt.engine.meta.Countdown;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.Milestone;
import takt.store.BlockId;

/**
 * Stores the rows of the batches that this worker has computed, and then reports them, in order. A
 * batch range's blocks go to the same holders in one turn of the loop. So they share their packets
 * and their fsyncs, while each batch keeps a block of its own for readers and retention.
 */
final class RangeOutput {
  private static final byte[] NO_ROWS = {};

  /** Gets a batch range whose rows are durable and whose cuts are final. */
  interface Listener {
    void stored(long through, List<Receipt> batches);
  }

  private static final class BatchRange {
    final long through;
    final List<Receipt> receipts = new ArrayList<>();
    boolean isStored;

    BatchRange(long through) {
      this.through = through;
    }
  }

  private final AttemptContext context;
  private final Listener listener;
  private final boolean discards;
  private final Deque<BatchRange> unreported = new ArrayDeque<>();

  /** Picks the shelf. */
  private long turn;

  RangeOutput(AttemptContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    discards = context.job.spec().sink().equals(Endpoint.DISCARD);
    turn = context.start.committed().batch();
  }

  /**
   * @param batches those of the batch range that this worker has any part of
   */
  void store(long through, List<BatchSums> batches) {
    BatchRange batchRange = new BatchRange(through);
    unreported.add(batchRange);
    Runnable one = Countdown.of(batches.size() + 1, () -> report(batchRange));
    Consumer<Receipt> stored =
        receipt -> {
          batchRange.receipts.add(receipt);
          one.run();
        };
    int shelf = discards ? 0 : context.outputShelf(++turn);
    for (BatchSums batch : batches) {
      batch.passed(Milestone.COMPUTED, context.sinceCloseMs(batch.batch));
      context.trace.note(BatchTrace.Step.COMPUTED, batch.batch, batch.batch);
      if (discards || batch.outputBytes() == 0) {
        batch.releaseRows();
        stored.accept(batch.receipt(List.of(), NO_ROWS));
      } else {
        OutputLimit.require(batch.batch, batch.outputBytes());
        if (context.pairedOutput != null) {
          context.pairedOutput.store(
              batch, turn, blocks -> stored.accept(batch.receipt(blocks, NO_ROWS)));
        } else {
          store(batch, shelf, stored);
        }
      }
    }
    PendingCuts.onceConfirmed(
        context.scope,
        batches,
        () -> {
          batches.forEach(
              batch -> batch.passed(Milestone.CONFIRMED, context.sinceCloseMs(batch.batch)));
          one.run();
        });
  }

  private void store(BatchSums batch, int shelf, Consumer<Receipt> stored) {
    ByteBuf rows = batch.takeRows(context.scope.world().allocator());
    if (rows.readableBytes() <= CommitTuning.MANIFEST_ROW_BYTES && context.computesAlone()) {
      byte[] few = ByteBufUtil.getBytes(rows);
      rows.release();
      stored.accept(batch.receipt(List.of(), few));
      return;
    }
    long startedMs = context.scope.millis();
    context.puts.put(
        context.blockId(BlockId.Kind.OUTPUT, batch.batch, shelf, context.seat),
        rows,
        context.scope.guarded(
            block -> {
              long tookMs = context.scope.millis() - startedMs;
              batch.took(context.holdup(Holdup.Kind.STORE, tookMs, batch.stages() - 1));
              batch.passed(Milestone.STORED, context.sinceCloseMs(batch.batch));
              stored.accept(batch.receipt(List.of(block), NO_ROWS));
            }),
        block -> {});
  }

  private void report(BatchRange batchRange) {
    batchRange.isStored = true;
    List<Receipt> receipts = new ArrayList<>();
    long through = Long.MIN_VALUE;
    while (!unreported.isEmpty() && unreported.element().isStored) {
      through = unreported.element().through;
      receipts.addAll(unreported.remove().receipts);
    }
    if (through > Long.MIN_VALUE) {
      receipts.forEach(its -> context.trace.note(BatchTrace.Step.STORED, its.batch(), its.batch()));
      listener.stored(through, receipts);
    }
  }
}
