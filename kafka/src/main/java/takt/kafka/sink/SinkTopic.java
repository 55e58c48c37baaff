package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Append;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Loose;
import takt.api.connector.Logs.Tip;
import takt.kafka.KafkaConnection;

/**
 * One topic's partitions as logs. An entry's index is its sequence, so the broker's check of an
 * idempotent producer's sequences makes each write a conditional append.
 */
final class SinkTopic implements AutoCloseable {
  private static final int MOST_ENTRIES = 1 << 17;

  /** A call that is yet to be sent, and the tip after it. */
  record Write(TopicLink.Call call, CompletableFuture<Tip> tip) {}

  final SinkPlan.Topic plan;
  final int firstLog;
  final TopicLink link;
  private final long producerId;
  private final @Nullable Header marker;
  private final RecordBatchPacker packer;

  /** The header is for each record of the topic that lists whole batches. */
  SinkTopic(
      KafkaConnection connection,
      SinkPlan.Topic plan,
      int firstLog,
      long producerId,
      @Nullable Header marker) {
    this.plan = plan;
    this.firstLog = firstLog;
    this.producerId = producerId;
    this.marker = marker;
    link = new TopicLink(connection, plan.name());
    packer = new RecordBatchPacker(plan, marker);
  }

  CompletableFuture<Tip> find(int log, Tip known) {
    return TipSearch.find(partition(log), producerId, marker, known);
  }

  List<Chunk> pack(List<Entry> entries) {
    List<Chunk> chunks = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += chunks.get(chunks.size() - 1).count()) {
      chunks.add(packer.packFirst(entries.subList(from, entries.size())));
    }
    return chunks;
  }

  /** A write is one record batch. */
  Write prepare(Append append, long timeMs) {
    RecordBatchPacker.Packed packed =
        append.skip() == 0 && append.chunks().get(0) instanceof RecordBatchPacker.Packed whole
            ? whole
            : packer.packFirst(entriesOf(append));
    MemoryRecords records =
        packer.stamp(packed, producerId, TipSearch.sequenceOf(append.at().entries()), timeMs);
    return write(partition(append.log()), append.at(), packed.count(), records);
  }

  /** What is left of the first chunk, and the loose entries that follow it. */
  private static List<Entry> entriesOf(Append append) {
    Chunk first = append.chunks().get(0);
    List<Entry> all =
        first instanceof Loose loose
            ? loose.entries()
            : ((RecordBatchPacker.Packed) first).entries();
    List<Entry> entries = new ArrayList<>(all.subList(append.skip(), all.size()));
    for (Chunk next : append.chunks().subList(1, append.chunks().size())) {
      if (!(next instanceof Loose loose) || entries.size() > MOST_ENTRIES) {
        break;
      }
      entries.addAll(loose.entries());
    }
    return entries;
  }

  @Override
  public void close() {
    link.close();
  }

  private Write write(SinkPartition partition, Tip at, int count, MemoryRecords records) {
    var call =
        new TopicLink.Call(
            new PartitionProduceData().setIndex(partition.index()).setRecords(records),
            at.offset());
    return new Write(
        call,
        call.answer
            .thenApply(partition::stored)
            .thenCompose(
                stored -> {
                  long end = stored.baseOffset() + count;
                  link.confirm(call, end);
                  return identityAfter(partition, at, stored.baseOffset())
                      .thenApply(
                          id ->
                              TipSearch.tipAfter(
                                  at, at.entries() + count, stored.logStartOffset(), end, id));
                }));
  }

  /**
   * The topic's identity after a write. A write lands before the end that the leader has just
   * reported only if the topic was made anew, or if a leader was elected that lacked records. The
   * latter is a loss, and throws.
   */
  private static CompletableFuture<Long> identityAfter(
      SinkPartition partition, Tip at, long baseOffset) {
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

  private SinkPartition partition(int log) {
    return new SinkPartition(link, plan.name(), log - firstLog);
  }
}
