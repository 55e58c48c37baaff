package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Append;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Tip;
import takt.kafka.Connection;

/**
 * One topic's partitions as logs. An entry's index is its sequence, so the broker's check of an
 * idempotent producer's sequences makes each write a conditional append.
 */
final class SinkTopic implements AutoCloseable {
  private static final short EPOCH = 0;
  private static final Header[] NO_HEADERS = {};

  /** About what a record takes beside its key and value. */
  private static final int FRAME_BYTES = 32;

  private static final int MOST_RAW_BYTES = 8 << 20;

  /** A call that is yet to be sent, and the tip after it. */
  record Write(TopicLink.Call call, CompletableFuture<Tip> tip) {}

  final Plan.Topic plan;
  final int firstLog;
  final TopicLink link;
  private final long producerId;
  private final @Nullable Header marker;
  private final Compression compression;

  /** How many bytes are expected to fit a record batch once they are compressed. */
  private volatile long rawBytes;

  /** The header is for each record of the topic that lists whole batches. */
  SinkTopic(
      Connection connection,
      Plan.Topic plan,
      int firstLog,
      long producerId,
      @Nullable Header marker) {
    this.plan = plan;
    this.firstLog = firstLog;
    this.producerId = producerId;
    this.marker = marker;
    link = new TopicLink(connection, plan.name());
    compression =
        plan.compression().equals("zstd")
            ? Compression.zstd().level(1).build()
            : Compression.of(plan.compression()).build();
    rawBytes = plan.maxBatchBytes();
  }

  CompletableFuture<Tip> find(int log, Tip known) {
    return TipSearch.find(partition(log), producerId, marker, known);
  }

  /** Packs as many of the entries as fit one record batch. */
  Write prepare(Append append, long timeMs) {
    List<Entry> entries = append.entries();
    while (true) {
      int count = 0;
      long bytes = 0;
      while (count < entries.size()
          && (count == 0 || bytes + sizeOf(entries.get(count)) <= rawBytes)) {
        bytes += sizeOf(entries.get(count++));
      }
      MemoryRecords records = pack(entries.subList(0, count), bytes, append.at().entries(), timeMs);
      boolean fits = records.sizeInBytes() <= plan.maxBatchBytes();
      if (!fits || count < entries.size()) {
        rawBytes =
            Math.min(MOST_RAW_BYTES, bytes * plan.maxBatchBytes() / records.sizeInBytes() * 3 / 4);
      }
      if (fits || count == 1) {
        return write(partition(append.log()), append.at(), count, records);
      }
    }
  }

  @Override
  public void close() {
    link.close();
  }

  private Write write(Partition partition, Tip at, int count, MemoryRecords records) {
    var call =
        new TopicLink.Call(
            new PartitionProduceData().setIndex(partition.index()).setRecords(records));
    return new Write(
        call,
        call.answer
            .thenApply(partition::baseOffset)
            .thenCompose(
                base ->
                    identityAfter(partition, at, base)
                        .thenApply(id -> new Tip(at.entries() + count, base + count, id))));
  }

  /** A broker that has none of a producer's records takes any sequence. */
  private static CompletableFuture<Long> identityAfter(
      Partition partition, Tip at, long baseOffset) {
    if (baseOffset >= at.offset()) {
      return completedFuture(at.identity());
    }
    return partition
        .identity()
        .thenApply(
            identity -> {
              if (identity == at.identity() && at.entries() > 0) {
                throw partition.trouble(
                    Kind.LOST,
                    "has lost offsets %d to %d on all its brokers."
                        .formatted(baseOffset, at.offset() - 1),
                    "'takt read' has those rows. Resume the job to go on without them in the topic.");
              }
              return identity;
            });
  }

  private MemoryRecords pack(List<Entry> entries, long bytes, long firstIndex, long timeMs) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate((int) bytes / 3 + 1024),
            RecordBatch.CURRENT_MAGIC_VALUE,
            compression,
            TimestampType.CREATE_TIME,
            0,
            RecordBatch.NO_TIMESTAMP,
            producerId,
            EPOCH,
            TipSearch.sequenceOf(firstIndex));
    Header[] headers = marker == null ? NO_HEADERS : new Header[] {marker};
    Header[] ofBatch = NO_HEADERS;
    long batch = -1;
    for (Entry entry : entries) {
      if (entry.batch() >= 0 && entry.batch() != batch) {
        batch = entry.batch();
        ofBatch = new Header[] {new RecordHeader("batch", Long.toString(batch).getBytes(UTF_8))};
      }
      builder.append(timeMs, entry.key(), entry.value(), entry.batch() < 0 ? headers : ofBatch);
    }
    return builder.build();
  }

  private Partition partition(int log) {
    return new Partition(link, plan.name(), log - firstLog);
  }

  private static long sizeOf(Entry entry) {
    byte[] key = entry.key();
    return (long) FRAME_BYTES + entry.value().length + (key == null ? 0 : key.length);
  }
}
