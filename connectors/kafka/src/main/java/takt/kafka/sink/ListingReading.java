package takt.kafka.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Listed;
import takt.api.connector.Logs.Tip;

/** Reads the job's next markers after a tip, with one fetch. */
final class ListingReading {
  private final SinkPartition partition;
  private final Writers writers;
  private final Tip known;
  private final SinkPartition.Extent extent;
  private final List<Entry> entries = new ArrayList<>();

  /** The index after the last of them. */
  private long next;

  /** Where the job's sequences jump, and the next reading begins; negative if they do not. */
  private long jumpOffset = -1;

  private ListingReading(
      SinkPartition partition, Writers writers, Tip known, SinkPartition.Extent extent) {
    this.partition = partition;
    this.writers = writers;
    this.known = known;
    this.extent = extent;
    next = known.entries();
  }

  static CompletableFuture<Listed> after(SinkPartition partition, Writers writers, Tip known) {
    return partition
        .extent()
        .thenCompose(extent -> new ListingReading(partition, writers, known, extent).read());
  }

  private CompletableFuture<Listed> read() {
    long from =
        Math.max(extent.start(), extent.identity() == known.identity() ? known.offset() : 0);
    return from >= extent.end()
        ? CompletableFuture.completedFuture(Listed.NONE)
        : partition.read(extent, from, batch -> note(batch, from)).thenApply(this::result);
  }

  private void note(RecordBatch batch, long from) {
    if (batch.baseOffset() < from || jumpOffset >= 0) {
      return;
    }
    writers.refuseRival(partition, batch);
    if (writers.eraOf(batch.producerId()) < 0) {
      return;
    }
    // A topic that was made anew started at whatever sequence came first.
    long span =
        extent.identity() == known.identity()
            ? batch.nextOffset() - known.offset()
            : Sequences.TURN / 2;
    long end = Sequences.entriesAt(known, batch.lastSequence(), span);
    if (!entries.isEmpty() && end != next + batch.nextOffset() - batch.baseOffset()) {
      jumpOffset = batch.baseOffset();
    } else if (end >= 0) {
      batch.forEach(record -> entries.add(new Entry(null, Utils.toArray(record.value()), -1)));
      next = end;
    }
  }

  private Listed result(long readTo) {
    long offset = jumpOffset >= 0 ? jumpOffset : readTo;
    Tip rest = offset < extent.end() ? new Tip(next, offset, extent.identity()) : null;
    return new Listed(next - entries.size(), entries, rest);
  }
}
