package takt.kafka.source.ends;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.TopicEnds;

/**
 * Asks brokers where their copies of logs end. For one thread.
 *
 * <p>Unchanged Kafka answers without the log's lock, and so misses an append that it has stamped
 * and is still checking. It takes that lock to list a partition's producers, so it is asked for
 * those first. A broker whose answers have ticks waits for the append by itself.
 */
public final class EndQuestions {
  /** What a producer takes in a list. */
  private static final int PRODUCER_BYTES = 37;

  private final BrokerRequests wire;
  private final boolean mayTick;
  private final Set<Node> ticking = new HashSet<>();

  /** The questions of brokers that have listed the producers. */
  private final Map<Node, Runnable> halfAsked = new HashMap<>();

  private final Map<Integer, Long> listedBytes = new HashMap<>();

  /**
   * @param mayTick whether the brokers are Takt's. Others may mean anything by an end's timestamp.
   */
  EndQuestions(BrokerRequests wire, boolean mayTick) {
    this.mayTick = mayTick;
    this.wire = wire;
  }

  /**
   * @param epochs by partition, the leader's epoch, or -1 for any
   */
  public static ListOffsetsRequest.Builder request(
      BrokerRequests wire, Map<Integer, Integer> epochs) {
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(wire.topic());
    epochs.forEach(
        (partition, epoch) ->
            topic
                .partitions()
                .add(
                    new ListOffsetsPartition()
                        .setPartitionIndex(partition)
                        .setCurrentLeaderEpoch(epoch)
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)));
    return TopicEnds.toAnyCopy().setTargetTimes(List.of(topic));
  }

  /** Call it after each poll. */
  void goOn() {
    for (var each : List.copyOf(halfAsked.entrySet())) {
      if (wire.isReady(each.getKey())) {
        each.getValue().run();
        halfAsked.remove(each.getKey());
      }
    }
  }

  /** The size of a partition's last list of producers; 0 if none has come since the last call. */
  long takeListedBytes(int partition) {
    return Objects.requireNonNullElse(listedBytes.remove(partition), 0L);
  }

  boolean mayAsk(Node broker) {
    return wire.isReady(broker) && !halfAsked.containsKey(broker);
  }

  /**
   * @param epochs by partition, the leader's epoch
   * @param stamped those of the partitions whose end must cover all that was stamped by now
   * @param answered gets the answers by partition, or none if the broker gave none. A timestamp in
   *     one is a tick.
   */
  void ask(
      Node broker,
      Map<Integer, Integer> epochs,
      List<Integer> stamped,
      Consumer<Map<Integer, ListOffsetsPartitionResponse>> answered) {
    if (stamped.isEmpty() || !wire.offers(broker, ApiKeys.DESCRIBE_PRODUCERS)) {
      askForEnds(broker, epochs, Map.of(), answered);
      return;
    }
    Map<Integer, Short> unlocked = new HashMap<>();
    stamped.forEach(partition -> unlocked.put(partition, Errors.OFFSET_NOT_AVAILABLE.code()));
    if (ticking.contains(broker)) {
      askForEnds(broker, epochs, unlocked, answered);
      return;
    }
    var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
    request.addTopic(wire.topic()).setPartitionIndexes(stamped);
    wire.send(
        broker,
        request,
        0,
        DescribeProducersResponse.class,
        answer -> {
          if (answer == null) {
            answered.accept(Map.of());
            return;
          }
          answer.data().topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .forEach(
                  part -> {
                    unlocked.put(part.partitionIndex(), part.errorCode());
                    listedBytes.put(
                        part.partitionIndex(),
                        (long) PRODUCER_BYTES * part.activeProducers().size());
                  });
          halfAsked.put(broker, () -> askForEnds(broker, epochs, unlocked, answered));
        });
  }

  /**
   * @param unlocked by partition, the error that takes the place of an end without a tick
   */
  private void askForEnds(
      Node broker,
      Map<Integer, Integer> epochs,
      Map<Integer, Short> unlocked,
      Consumer<Map<Integer, ListOffsetsPartitionResponse>> answered) {
    wire.send(
        broker,
        request(wire, epochs),
        0,
        ListOffsetsResponse.class,
        answer -> {
          Map<Integer, ListOffsetsPartitionResponse> parts = new HashMap<>();
          if (answer != null) {
            answer.topics().stream()
                .flatMap(its -> its.partitions().stream())
                .forEach(part -> parts.put(part.partitionIndex(), checked(broker, part, unlocked)));
          }
          answered.accept(parts);
        });
  }

  private ListOffsetsPartitionResponse checked(
      Node broker, ListOffsetsPartitionResponse part, Map<Integer, Short> unlocked) {
    if (part.errorCode() != Errors.NONE.code()) {
      return part.setTimestamp(ListOffsetsResponse.UNKNOWN_TIMESTAMP);
    }
    if (mayTick && part.timestamp() >= 0) {
      ticking.add(broker);
      return part;
    }
    ticking.remove(broker);
    return part.setTimestamp(ListOffsetsResponse.UNKNOWN_TIMESTAMP)
        .setErrorCode(unlocked.getOrDefault(part.partitionIndex(), Errors.NONE.code()));
  }
}
