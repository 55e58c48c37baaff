package takt.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * What a sink says to the gate of Takt's brokers, which serve consumers only the rows that are
 * open. docs/formats/kafka.md has the forms.
 */
public final class GateWire {
  private static final int TAG = 7400;
  private static final String PASSING_RACK = "takt-passes-gate";
  private static final String RELEASED = "takt.released.%s.%s.%s";
  private static final int ATTRIBUTES_AT = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final int MARK_SHIFT = 10;
  private static final int LARGEST_MARK = 62;

  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long RETRY_MS = 50;

  /** The first with tagged fields. */
  private static final short OFFSETS_VERSION = 6;

  /**
   * A partition's answer to an opening.
   *
   * @param holder the producer whose rows are still held, or -1
   * @param heldFrom the first of those, or -1
   */
  public record Answer(Errors error, long holder, long heldFrom) {}

  private GateWire() {}

  /**
   * Marks a lone record batch in place. It must be complete, since this redoes its checksum.
   *
   * @param heldRows how many of its producer's rows up to the batch's end are not open yet
   */
  public static MemoryRecords mark(MemoryRecords batch, long heldRows) {
    int mark =
        heldRows == 0
            ? 0
            : Math.min(LARGEST_MARK, Long.SIZE + 1 - Long.numberOfLeadingZeros(heldRows - 1));
    ByteBuffer bytes = batch.buffer().slice();
    short old = bytes.getShort(ATTRIBUTES_AT);
    short marked = (short) ((old & ((1 << MARK_SHIFT) - 1)) | mark << MARK_SHIFT);
    if (marked != old) {
      bytes.putShort(ATTRIBUTES_AT, marked);
      long sum = Crc32C.compute(bytes, ATTRIBUTES_AT, bytes.limit() - ATTRIBUTES_AT);
      bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) sum);
    }
    return batch;
  }

  /**
   * Opens a producer's rows before an offset in each partition, until its leader changes.
   *
   * @param before may lie beyond a partition's end. 0 opens nothing.
   */
  public static AbstractRequest.Builder<ListOffsetsRequest> opening(
      String topic, Uuid topicId, long producerId, Map<Integer, Long> before) {
    List<ListOffsetsPartition> partitions =
        before.entrySet().stream()
            .map(
                each ->
                    new ListOffsetsPartition()
                        .setPartitionIndex(each.getKey())
                        .setTimestamp(each.getValue()))
            .toList();
    byte[] opener =
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(topicId.getMostSignificantBits())
            .putLong(topicId.getLeastSignificantBits())
            .putLong(producerId)
            .array();
    return tagged(List.of(new ListOffsetsTopic().setName(topic).setPartitions(partitions)), opener);
  }

  /** By partition. They mean nothing unless the broker {@link #knowsGate}. */
  public static Map<Integer, Answer> answers(ListOffsetsResponse response) {
    Map<Integer, Answer> answers = new TreeMap<>();
    for (var topic : response.topics()) {
      for (var each : topic.partitions()) {
        answers.put(
            each.partitionIndex(),
            new Answer(Errors.forCode(each.errorCode()), each.timestamp(), each.offset()));
      }
    }
    return answers;
  }

  /** Asks any broker whether it knows the gate, and needs no rights. */
  public static AbstractRequest.Builder<ListOffsetsRequest> question() {
    return tagged(List.of(), new byte[0]);
  }

  /** By the answer to a {@link #question} or an {@link #opening}. */
  public static boolean knowsGate(ListOffsetsResponse response) {
    return response.data().unknownTaggedFields().stream().anyMatch(field -> field.tag() == TAG);
  }

  /** Has a fetch of version 11 or later get held rows too. */
  public static FetchRequest.Builder passing(FetchRequest.Builder fetch) {
    return fetch.rackId(PASSING_RACK);
  }

  /** A write that may have several record batches of one producer for each partition. */
  public static ProduceRequest.Builder produce(
      ProduceRequestData data, short oldestVersion, short newestVersion) {
    return new ProduceRequest.Builder(oldestVersion, newestVersion, data) {
      @Override
      public ProduceRequest build(short version) {
        return new ProduceRequest(data, version);
      }
    };
  }

  /** Stores an opening in Kafka's metadata, where every later leader finds it. */
  public static KafkaFuture<Void> release(
      Admin admin, Uuid topicId, int partition, long producerId, long before) {
    var opening =
        new ConfigEntry(RELEASED.formatted(topicId, partition, producerId), Long.toString(before));
    return admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, ""),
                List.of(new AlterConfigOp(opening, AlterConfigOp.OpType.SET))))
        .all();
  }

  /**
   * Releases every row that a topic holds, whoever wrote it. It is for a job that will not go on,
   * since later batches may then show before earlier ones.
   *
   * @return how many offsets it has opened; 0 also if the topic is missing, or has no gate
   */
  public static long releaseAll(KafkaConnection connection, String topic) throws IOException {
    try (Topics topics = new Topics(connection);
        BrokerRequests wire = new BrokerRequests(connection, topic)) {
      var found = topics.describe(topic).orElse(null);
      if (found == null) {
        return 0;
      }
      var ends = topics.offsets(topic, found.partitions().size(), OffsetSpec.latest());
      long released = 0;
      for (int index = 0; index < ends.size(); index++) {
        int partition = index;
        long end = ends.get(partition).offset();
        Answer held = askWhoHolds(connection, wire, found.topicId(), partition);
        if (held.holder() >= 0 && held.heldFrom() < end) {
          topics.askAnyBroker(
              "release the held rows of topic '" + topic + "'",
              any -> release(any, found.topicId(), partition, held.holder(), end));
          released += end - held.heldFrom();
        }
      }
      return released;
    }
  }

  private static Answer askWhoHolds(
      KafkaConnection connection, BrokerRequests wire, Uuid topicId, int partition)
      throws IOException {
    for (long startNanos = System.nanoTime(); ; wire.poll(RETRY_MS)) {
      ListOffsetsResponse response =
          wire.ask(
              partition,
              () -> opening(wire.topic(), topicId, -1, Map.of(partition, 0L)),
              ListOffsetsResponse.class,
              PATIENCE);
      if (response != null && !knowsGate(response)) {
        return new Answer(Errors.NONE, -1, -1);
      }
      Answer answer = response == null ? null : answers(response).get(partition);
      Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : answer.error();
      if (answer != null && error == Errors.NONE) {
        return answer;
      }
      if (!(error.exception() instanceof RetriableException)
          || wire.hasOutlasted(startNanos, PATIENCE)) {
        throw connection.failure(
            "ask who holds rows of topic '" + wire.topic() + "'", error.exception());
      }
      wire.refresh();
    }
  }

  /** Older versions have no tagged fields. Their brokers know no gate, and get a plain request. */
  private static AbstractRequest.Builder<ListOffsetsRequest> tagged(
      List<ListOffsetsTopic> topics, byte[] field) {
    return new AbstractRequest.Builder<>(ApiKeys.LIST_OFFSETS, (short) 1, OFFSETS_VERSION) {
      @Override
      public ListOffsetsRequest build(short version) {
        ListOffsetsRequest request =
            ListOffsetsRequest.Builder.forReplica(version, ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setTargetTimes(topics)
                .build(version);
        if (version >= OFFSETS_VERSION) {
          request.data().unknownTaggedFields().add(new RawTaggedField(TAG, field));
        }
        return request;
      }
    };
  }
}
