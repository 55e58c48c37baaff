package takt.broker;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import kafka.cluster.Partition;
import kafka.server.KafkaApis;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;

/**
 * Answers a sink that opens its rows, or asks whether this broker knows the {@link Gate}. Both come
 * as a ListOffsets with a tagged field, which other brokers ignore. docs/formats/kafka.md has the
 * form.
 */
public final class Openings {
  private static final int TAG = 7400;
  private static final byte VERSION = 1;

  /** When each Kafka of this process began to serve. */
  private static final Map<KafkaApis, Long> STARTED_NANOS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private record Opener(Uuid topicId, long producerId) {
    static Opener of(byte[] field) {
      if (field.length < 3 * Long.BYTES) {
        throw new InvalidRequestException("An opening needs a topic's id and a producer's");
      }
      ByteBuffer bytes = ByteBuffer.wrap(field);
      return new Opener(new Uuid(bytes.getLong(), bytes.getLong()), bytes.getLong());
    }
  }

  private Openings() {}

  static void started(KafkaApis broker) {
    STARTED_NANOS.put(broker, System.nanoTime());
  }

  /** False if it is an ordinary request, which Kafka then answers. */
  public static boolean answer(KafkaApis broker, Request request) {
    var asked = request.body(ListOffsetsRequest.class).data();
    Optional<RawTaggedField> field =
        asked.unknownTaggedFields().stream().filter(each -> each.tag() == TAG).findAny();
    if (field.isEmpty()) {
      return false;
    }
    var answer = new ListOffsetsResponseData();
    answer.unknownTaggedFields().add(new RawTaggedField(TAG, about(broker)));
    for (ListOffsetsTopic topic : asked.topics()) {
      Opener opener = Opener.of(field.get().data());
      boolean mayWrite =
          broker
              .authHelper()
              .authorize(request.context(), AclOperation.WRITE, ResourceType.TOPIC, topic.name());
      List<ListOffsetsPartitionResponse> partitions =
          topic.partitions().stream()
              .map(
                  each ->
                      mayWrite
                          ? open(broker, opener, topic.name(), each)
                          : result(each, Errors.TOPIC_AUTHORIZATION_FAILED))
              .toList();
      answer
          .topics()
          .add(new ListOffsetsTopicResponse().setName(topic.name()).setPartitions(partitions));
    }
    broker.requestHelper().sendMaybeThrottle(request, new ListOffsetsResponse(answer));
    return true;
  }

  private static byte[] about(KafkaApis broker) {
    long nowNanos = System.nanoTime();
    long runNanos = nowNanos - STARTED_NANOS.getOrDefault(broker, nowNanos);
    return ByteBuffer.allocate(1 + Long.BYTES).put(VERSION).putLong(runNanos / 1_000_000).array();
  }

  /** A follower notes it too, since it may be about to lead. */
  private static ListOffsetsPartitionResponse open(
      KafkaApis broker, Opener opener, String topic, ListOffsetsPartition asked) {
    try {
      Partition partition =
          broker
              .replicaManager()
              .getPartitionOrException(
                  new TopicIdPartition(opener.topicId, asked.partitionIndex(), topic));
      var log = partition.localLogOrException();
      if (!log.topicId().equals(Optional.of(opener.topicId))) {
        return result(asked, Errors.UNKNOWN_TOPIC_ID);
      }
      LogGate gate = LogState.of(log).gate;
      gate.open(opener.producerId, asked.timestamp());
      if (!partition.isLeader()) {
        return result(asked, Errors.NOT_LEADER_OR_FOLLOWER);
      }
      partition.tryCompleteDelayedRequests();
      LogGate.Held held = opener.producerId < 0 ? gate.heldByMarks() : gate.held();
      var answer = result(asked, Errors.NONE);
      return held == null ? answer : answer.setTimestamp(held.producerId()).setOffset(held.from());
    } catch (ApiException e) {
      return result(asked, Errors.forException(e));
    }
  }

  private static ListOffsetsPartitionResponse result(ListOffsetsPartition asked, Errors error) {
    return new ListOffsetsPartitionResponse()
        .setPartitionIndex(asked.partitionIndex())
        .setErrorCode(error.code());
  }
}
