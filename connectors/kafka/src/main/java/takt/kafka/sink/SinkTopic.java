package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Append;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Listed;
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
  final RecordBatchPacker packer;
  final GapWatch gaps;
  private final Writers writers;

  private final UntouchedPartitions untouched;
  private final BrokerTime time = new BrokerTime();

  SinkTopic(
      KafkaConnection connection,
      SinkHome home,
      SinkPlan.Topic plan,
      int firstLog,
      Writers writers,
      GapWatch gaps) {
    this.gaps = gaps;
    this.plan = plan;
    this.firstLog = firstLog;
    this.writers = writers;
    link = new TopicLink(connection, home, plan.name(), plan.partitions());
    untouched = new UntouchedPartitions(connection, plan);
    packer = new RecordBatchPacker(plan, writers.marker());
  }

  CompletableFuture<Tip> find(int log, Tip known) {
    return TipSearch.find(partition(log), writers, gaps, time, known);
  }

  CompletableFuture<Listed> listedAfter(Tip known) {
    return ListingReading.after(partition(firstLog), writers, known);
  }

  /** A write is one record batch. */
  Write prepare(Append append, long timeMs) {
    Tip at = append.at();
    RecordBatchPacker.Packed packed =
        append.skip() == 0
                && append.chunks().get(0) instanceof RecordBatchPacker.Packed whole
                && packer.fits(whole)
            ? whole
            : packer.packFirst(entriesOf(append));
    long producerId = writers.producerIds().get(at.era());
    MemoryRecords records =
        packer.stamp(
            packed,
            producerId,
            Sequences.of(at.entries()),
            time.next(append.log() - firstLog, timeMs));
    SinkPartition partition = partition(append.log());
    var call =
        new TopicLink.Call(
            new PartitionProduceData().setIndex(partition.index()).setRecords(records),
            at.offset());
    long startNanos = System.nanoTime();
    return new Write(
        call,
        call.answer
            .thenApply(partition::partOf)
            .thenCompose(
                stored -> {
                  long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                  learnFrom(stored, partition, packed, timeMs + waitedMs);
                  if (at.offset() == 0 && at.entries() > 0 && refusesSequence(stored)) {
                    return afterTouch(partition);
                  }
                  partition.check(stored.errorCode(), stored.errorMessage());
                  link.confirm(call, stored.baseOffset() + packed.count());
                  return tipAfter(partition, at, packed.count(), stored);
                }));
  }

  private static boolean refusesSequence(PartitionProduceResponse answer) {
    return answer.errorCode() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code();
  }

  /** Fails either way, so that the partition is looked at before the next write. */
  private CompletableFuture<Tip> afterTouch(SinkPartition partition) {
    return untouched
        .touch()
        .thenApply(
            done -> {
              throw partition.trouble(Kind.REFUSED, "which is new", "This ends by itself.");
            });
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
    gaps.close();
    link.close();
  }

  /** Has the next try keep to a limit that a write has met. */
  private void learnFrom(
      PartitionProduceResponse answer,
      SinkPartition partition,
      RecordBatchPacker.Packed packed,
      long nowMs) {
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.INVALID_TIMESTAMP && !answer.recordErrors().isEmpty()) {
      time.refused(String.valueOf(answer.recordErrors().get(0).batchIndexErrorMessage()), nowMs);
    } else if (error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE) {
      packer.refused(packed.records().sizeInBytes());
      if (packed.count() == 1) {
        throw partition.trouble(
            Kind.REFUSED,
            "which no longer takes a row of " + packer.limitFor(packed) + " bytes",
            "Raise the topic's max.message.bytes to that, for a moment; publishing then goes on.");
      }
    }
  }

  private CompletableFuture<Tip> tipAfter(
      SinkPartition partition, Tip at, int count, PartitionProduceResponse stored) {
    long base = stored.baseOffset();
    long entries = at.entries() + count;
    long expired = TipSearch.expired(at, entries, stored.logStartOffset(), base + count);
    return refuseRivals(partition, Math.max(at.offset(), stored.logStartOffset()), base)
        .thenCompose(none -> identityAfter(partition, at, base))
        .thenApply(
            identity -> new Tip(entries, base + count, identity, expired, base + count, at.era()));
  }

  /** Reads what others have listed since the tip, since no later look goes back to it. */
  private CompletableFuture<Void> refuseRivals(SinkPartition partition, long from, long to) {
    return from >= to || !writers.listsBatches()
        ? completedFuture(null)
        : partition
            .extent()
            .thenCompose(
                extent ->
                    partition.scan(
                        extent, from, to, batch -> writers.refuseRival(partition, batch)));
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
                    "'takt read' has those rows. " + Accepted.howToResumeBehind(0));
              }
              return identity;
            });
  }

  SinkPartition partition(int log) {
    return new SinkPartition(link, plan.name(), log - firstLog);
  }
}
