package takt.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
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
   * @param producerId -1 asks what a new leader would hold, which knows of no opening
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

  /**
   * How long that broker has served since it last looked over its files; zero if it is not said.
   */
  public static Duration uptime(ListOffsetsResponse response) {
    return response.data().unknownTaggedFields().stream()
        .filter(field -> field.tag() == TAG && field.size() >= 1 + Long.BYTES)
        .map(field -> Duration.ofMillis(ByteBuffer.wrap(field.data()).getLong(1)))
        .findAny()
        .orElse(Duration.ZERO);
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
