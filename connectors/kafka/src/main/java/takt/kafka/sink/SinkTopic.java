package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import takt.api.connector.GatedLogs;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Listed;
import takt.api.connector.Logs.Tip;
import takt.kafka.GateWire;
import takt.kafka.KafkaConnection;
import takt.kafka.sink.RecordBatchPacker.Packed;

/**
 * One topic's partitions as logs. An entry's index is its sequence, so the broker's check of an
 * idempotent producer's sequences makes each write a conditional append.
 */
final class SinkTopic implements AutoCloseable {
  /** Brokers remember a producer for far longer than this, as a submit checks. */
  private static final Duration LATELY = Duration.ofMinutes(1);

  /** A call that is yet to be sent, and the tip after it. */
  record Prepared(TopicLink.Call call, CompletableFuture<Tip> tip) {}

  final SinkPlan.Topic plan;
  final int firstLog;
  final TopicLink link;
  final RecordBatchPacker packer;
  final GapWatch gaps;
  final TopicGate gate;
  private final Writers writers;

  private final UntouchedPartitions untouched;
  private final BrokerTime time = new BrokerTime();

  /** When each partition last had a write on all its copies. */
  private final Map<Integer, Long> wroteNanos = new ConcurrentHashMap<>();

  SinkTopic(
      KafkaConnection connection,
      SinkHome home,
      SinkPlan.Topic plan,
      int firstLog,
      Writers writers,
      GapWatch gaps,
      List<Integer> gatedBrokers) {
    this.gaps = gaps;
    this.plan = plan;
    this.firstLog = firstLog;
    this.writers = writers;
    link = new TopicLink(connection, home, plan.name(), plan.partitions());
    gate = new TopicGate(connection, home, plan.name(), plan.partitions(), gatedBrokers);
    untouched = new UntouchedPartitions(connection, plan);
    packer = new RecordBatchPacker(plan, writers.marker());
  }

  CompletableFuture<Tip> find(int log, Tip known) {
    wroteNanos.remove(log - firstLog);
    if (!writers.listsBatches()) {
      gate.learn(partition(log));
    }
    return TipSearch.find(partition(log), writers, gaps, time, known);
  }

  CompletableFuture<Listed> listedAfter(Tip known) {
    return ListingReading.after(partition(firstLog), writers, known);
  }

  /**
   * One round of replication carries about so many bytes. Takt's brokers take them in one request.
   * Others take one record batch at a time, so all but the last go without a wait for the copies.
   * That needs a leader that still knows the producer if it drops those, and so refuses the next.
   */
  Prepared prepare(GatedLogs.Write write, long enoughBytes, long timeMs) {
    Tip at = write.append().at();
    SinkPartition partition = partition(write.append().log());
    Long lastNanos = wroteNanos.get(partition.index());
    boolean isAtOnce = gate.isAt(partition.index());
    boolean isKnown = lastNanos != null && System.nanoTime() - lastNanos < LATELY.toNanos();
    List<Packed> batches = WriteBatches.of(packer, write, isAtOnce || isKnown ? enoughBytes : 0);
    long stampMs = time.next(partition.index(), timeMs);
    List<MemoryRecords> records = new ArrayList<>();
    long next = at.entries();
    for (Packed packed : batches) {
      MemoryRecords one =
          packer.stamp(packed, writers.producerIds().get(at.era()), Sequences.of(next), stampMs);
      next += packed.count();
      if (next > write.open()) {
        if (!isAtOnce) {
          throw new IllegalStateException(partition + " cannot hold rows back");
        }
        GateWire.mark(one, next - write.open());
      }
      records.add(one);
    }
    var first = callOf(partition, at, isAtOnce ? List.of(joined(records)) : records);
    CompletableFuture<Tip> tip =
        isAtOnce
            ? tipAfter(first, at, batches, timeMs)
            : inTurn(first, at, batches, records, timeMs);
    return new Prepared(
        first,
        tip.thenApply(
            durable -> {
              wroteNanos.put(partition.index(), System.nanoTime());
              return durable;
            }));
  }

  private static MemoryRecords joined(List<MemoryRecords> records) {
    if (records.size() == 1) {
      return records.get(0);
    }
    var all = ByteBuffer.allocate(records.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
    records.forEach(one -> all.put(one.buffer()));
    return MemoryRecords.readableRecords(all.flip());
  }

  /** For the first of these. */
  private static TopicLink.Call callOf(
      SinkPartition partition, Tip at, List<MemoryRecords> records) {
    var data = new PartitionProduceData().setIndex(partition.index()).setRecords(records.get(0));
    var call = new TopicLink.Call(data, at.offset());
    call.awaitsCopies = records.size() == 1;
    return call;
  }

  private CompletableFuture<Tip> inTurn(
      TopicLink.Call first,
      Tip at,
      List<Packed> batches,
      List<MemoryRecords> records,
      long timeMs) {
    CompletableFuture<Tip> tip = tipAfter(first, at, batches.subList(0, 1), timeMs);
    for (int i = 1; i < batches.size(); i++) {
      List<Packed> batch = batches.subList(i, i + 1);
      List<MemoryRecords> rest = records.subList(i, records.size());
      tip =
          tip.thenCompose(
              stored -> {
                var call = callOf(partition(firstLog + first.partition), stored, rest);
                link.send(List.of(call));
                return tipAfter(call, stored, batch, timeMs);
              });
    }
    return tip;
  }

  private CompletableFuture<Tip> tipAfter(
      TopicLink.Call call, Tip at, List<Packed> batches, long timeMs) {
    SinkPartition partition = partition(firstLog + call.partition);
    int count = batches.stream().mapToInt(Packed::count).sum();
    Packed largest =
        Collections.max(batches, Comparator.comparingInt(one -> one.records().sizeInBytes()));
    long startNanos = System.nanoTime();
    return call.answer
        .thenApply(partition::partOf)
        .thenCompose(
            stored -> {
              long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
              learnFrom(stored, partition, largest, timeMs + waitedMs);
              if (at.offset() == 0 && at.entries() > 0 && refusesSequence(stored)) {
                return afterTouch(partition);
              }
              partition.check(stored.errorCode(), stored.errorMessage());
              link.confirm(call, stored.baseOffset() + count);
              return tipOf(partition, at, count, stored);
            });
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

  @Override
  public void close() {
    gaps.close();
    gate.close();
    link.close();
  }

  /** Has the next try keep to a limit that a write has met. */
  private void learnFrom(
      PartitionProduceResponse answer, SinkPartition partition, Packed packed, long nowMs) {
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

  private CompletableFuture<Tip> tipOf(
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
