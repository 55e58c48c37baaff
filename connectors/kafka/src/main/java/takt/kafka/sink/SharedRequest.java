package takt.kafka.sink;

import static org.apache.kafka.common.requests.ListOffsetsRequest.CONSUMER_REPLICA_ID;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;
import takt.kafka.GateWire;
import takt.kafka.sink.TopicLink.Call;

/**
 * The calls that go to a broker in one request. Writes share one, and so do like questions for
 * offsets, and questions about the topic, whose answer may be large. For one thread.
 */
final class SharedRequest {
  /** The first version that takes every compression. Errors are explained only from the next on. */
  static final short OLDEST_PRODUCE = 7;

  /** Later versions name a topic by its id, and a sink goes on in a topic that was made anew. */
  private static final short NEWEST_PRODUCE = 12;

  private static final short OFFSETS_VERSION = 5;
  private static final short ALL_COPIES = -1;
  private static final short THE_LEADER = 1;
  private static final int REQUEST_BYTES = 16 << 20;

  /** One that a request can ask of several partitions. */
  sealed interface Question {}

  /** Opens a producer's rows before an offset, and asks who holds rows. */
  record GateQuestion(Uuid topicId, long producerId, long offset) implements Question {}

  /**
   * A question for a partition's offset.
   *
   * @param replicaId that for debugging gets the leader's own end, and a consumer's the durable one
   */
  record OffsetQuestion(long timestamp, int replicaId) implements Question {}

  final List<Call> calls = new ArrayList<>();
  private final int mostWrites;
  private final Set<Integer> partitions = new HashSet<>();
  private long writtenBytes;

  SharedRequest(int mostWrites) {
    this.mostWrites = mostWrites;
  }

  /** Returns false if the call has to wait for another request. */
  boolean add(Call call) {
    if (!calls.isEmpty() && !mayJoin(calls.get(0), call)) {
      return false;
    }
    partitions.add(call.partition);
    writtenBytes += call.isWrite() ? call.write.records().sizeInBytes() : 0;
    return calls.add(call);
  }

  /** Whether it has as many writes as it may. */
  boolean isFull() {
    return calls.size() >= mostWrites && calls.get(0).isWrite();
  }

  AbstractRequest.Builder<?> build(String topic, int timeoutMs) {
    Call first = calls.get(0);
    if (first.request != null) {
      return first.request;
    }
    if (first.question instanceof GateQuestion question) {
      return openings(topic, question);
    }
    return first.question instanceof OffsetQuestion question
        ? offsets(topic, question)
        : produce(topic, timeoutMs);
  }

  private static boolean areAlike(Question question, @Nullable Question other) {
    return (question instanceof GateQuestion one && other instanceof GateQuestion two)
        ? (one.topicId().equals(two.topicId()) && one.producerId() == two.producerId())
        : question.equals(other);
  }

  private AbstractRequest.Builder<?> openings(String topic, GateQuestion first) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (Call call : calls) {
      if (call.question instanceof GateQuestion question) {
        offsets.put(call.partition, question.offset());
      }
    }
    return GateWire.opening(topic, first.topicId(), first.producerId(), offsets);
  }

  private boolean mayJoin(Call first, Call call) {
    if (call.request != null) {
      return call.request instanceof MetadataRequest.Builder
          && first.request instanceof MetadataRequest.Builder;
    }
    return !partitions.contains(call.partition)
        && (call.question != null
            ? areAlike(call.question, first.question)
            : first.isWrite()
                && first.awaitsCopies == call.awaitsCopies
                && !isFull()
                && writtenBytes < REQUEST_BYTES);
  }

  private ListOffsetsRequest.Builder offsets(String topic, OffsetQuestion question) {
    List<ListOffsetsPartition> wanted =
        calls.stream()
            .map(call -> new ListOffsetsPartition().setPartitionIndex(call.partition))
            .map(each -> each.setTimestamp(question.timestamp()))
            .toList();
    return (question.replicaId() == CONSUMER_REPLICA_ID
            ? ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            : ListOffsetsRequest.Builder.forReplica(OFFSETS_VERSION, question.replicaId()))
        .setTargetTimes(List.of(new ListOffsetsTopic().setName(topic).setPartitions(wanted)));
  }

  /**
   * The broker is given a shorter timeout than the client's, so that its answer still arrives if
   * its followers are slow.
   */
  private AbstractRequest.Builder<?> produce(String topic, int timeoutMs) {
    var writes =
        new TopicProduceData()
            .setName(topic)
            .setPartitionData(calls.stream().map(call -> call.write).toList());
    short acks = calls.get(0).awaitsCopies ? ALL_COPIES : THE_LEADER;
    var data = new ProduceRequestData().setAcks(acks).setTimeoutMs(timeoutMs - timeoutMs / 4);
    data.topicData().add(writes);
    return GateWire.produce(data, OLDEST_PRODUCE, NEWEST_PRODUCE);
  }
}
