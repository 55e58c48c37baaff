package takt.broker;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.CompletedTxn;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.ProducerAppendInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Has an idempotent librdkafka producer try again when one of its batches overtakes another, as at
 * a change of leader; see {@link Patches}.
 *
 * <p>If it is told that the batch is out of order, it takes a new epoch, and sends what was
 * unanswered in all partitions again as new records. And Kafka takes any batch from a producer that
 * it does not know, after which the overtaken one is out of order for good, and the producer gives
 * up. After any error that may pass, it waits for its answers and resends in order. So a batch that
 * comes again, with no earlier one in between, has overtaken none, and gets Kafka's own answer.
 * That holds only within one leader epoch, since the earlier one may have gone to another leader.
 */
public final class SequenceGaps {
  /** Beyond this the oldest is forgotten, and its producer waits once more. */
  private static final int MOST_NOTED = 10_000;

  /** More than a producer has in flight for one partition. */
  private static final int MOST_SEQUENCES = 16;

  /** From this version on, a request names its topics by their ids. */
  private static final short TOPIC_IDS = 13;

  /** The topic is as requests name it. */
  private record Stream(Object topic, int partition, long producer, short epoch) {
    Stream(Object topic, int partition, RecordBatch batch) {
      this(topic, partition, batch.producerId(), batch.producerEpoch());
    }
  }

  private static final ThreadLocal<Boolean> FROM_LIBRDKAFKA = ThreadLocal.withInitial(() -> false);
  private static final ThreadLocal<Boolean> BY_ID = ThreadLocal.withInitial(() -> false);
  private static final ThreadLocal<UnifiedLog> TARGET = new ThreadLocal<>();

  /** The first sequences of the batches that were put off, and after which no earlier one came. */
  private record PutOff(int leaderEpoch, NavigableSet<Integer> sequences) {}

  private static final Map<Stream, PutOff> PUT_OFF = new LinkedHashMap<>();

  private SequenceGaps() {}

  /** Called as a thread starts on a producer's request. */
  public static void begin(Request request) {
    ClientInformation client = request.context().clientInformation;
    FROM_LIBRDKAFKA.set(
        client.softwareName().startsWith("confluent-kafka")
            || (client.softwareName() + client.softwareVersion()).contains("rdkafka"));
    if (FROM_LIBRDKAFKA.get()) {
      ProduceRequest produce = request.body(ProduceRequest.class);
      BY_ID.set(produce.version() >= TOPIC_IDS);
      for (var topic : produce.data().topicData()) {
        Object named = BY_ID.get() ? topic.topicId() : topic.name();
        topic.partitionData().forEach(partition -> noteArrival(named, partition));
      }
    }
  }

  /** Called when it is done with that. */
  public static void end() {
    FROM_LIBRDKAFKA.set(false);
    TARGET.remove();
  }

  /** Called before a log checks the sequences of a request's batches. */
  public static void enter(UnifiedLog log) {
    if (FROM_LIBRDKAFKA.get()) {
      TARGET.set(log);
    }
  }

  /** Replaces the call with which a log checks a batch's sequence. */
  public static Optional<CompletedTxn> append(
      ProducerAppendInfo producer,
      RecordBatch batch,
      Optional<LogOffsetMetadata> offset,
      short transactionVersion) {
    if (!FROM_LIBRDKAFKA.get() || batch.isTransactional()) {
      return producer.append(batch, offset, transactionVersion);
    }
    UnifiedLog log = TARGET.get();
    Object topic =
        BY_ID.get() ? log.topicId().orElse(Uuid.ZERO_UUID) : log.topicPartition().topic();
    var stream = new Stream(topic, log.topicPartition().partition(), batch);
    int leaderEpoch = log.latestEpoch().orElse(RecordBatch.NO_PARTITION_LEADER_EPOCH);
    boolean unknown = producer.toEntry().producerEpoch() == RecordBatch.NO_PRODUCER_EPOCH;
    if (unknown && batch.baseSequence() > 0 && putOff(stream, leaderEpoch, batch.baseSequence())) {
      throw new NotEnoughReplicasException("this producer's earlier records have yet to arrive");
    }
    try {
      Optional<CompletedTxn> completed = producer.append(batch, offset, transactionVersion);
      forget(stream);
      return completed;
    } catch (OutOfOrderSequenceException e) {
      throw putOff(stream, leaderEpoch, batch.baseSequence())
          ? new NotEnoughReplicasException(e.getMessage(), e)
          : e;
    }
  }

  /** A batch may be refused before its sequence is checked, and the next then overtakes it anew. */
  private static void noteArrival(Object topic, PartitionProduceData partition) {
    try {
      if (partition.records() instanceof MemoryRecords records) {
        for (RecordBatch batch : records.batches()) {
          forgetAfter(new Stream(topic, partition.index(), batch), batch.baseSequence());
        }
      }
    } catch (CorruptRecordException e) {
      // Kafka answers that itself.
    }
  }

  private static synchronized void forgetAfter(Stream stream, int sequence) {
    PutOff noted = PUT_OFF.get(stream);
    if (noted != null) {
      noted.sequences().tailSet(sequence, false).clear();
    }
  }

  /** False for a batch that has been put off already in this leader epoch. */
  private static synchronized boolean putOff(Stream stream, int leaderEpoch, int sequence) {
    PutOff noted = PUT_OFF.get(stream);
    if (noted == null || noted.leaderEpoch() != leaderEpoch) {
      noted = new PutOff(leaderEpoch, new TreeSet<>());
      PUT_OFF.put(stream, noted);
    }
    NavigableSet<Integer> sequences = noted.sequences();
    boolean first = sequences.add(sequence);
    if (sequences.size() > MOST_SEQUENCES) {
      sequences.pollFirst();
    }
    if (PUT_OFF.size() > MOST_NOTED) {
      PUT_OFF.remove(PUT_OFF.keySet().iterator().next());
    }
    return first;
  }

  private static synchronized void forget(Stream stream) {
    PUT_OFF.remove(stream);
  }
}
