package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import takt.api.connector.GatedLogs.Gate;
import takt.kafka.GateWire;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * One topic's gate on Takt's brokers. It has a link of its own, since a connection carries nothing
 * while a write waits for its copies. Thread-safe.
 */
final class TopicGate implements AutoCloseable {
  private static final long ASK_AGAIN_MS = 2_000;

  private final TopicLink link;
  private final String topic;

  /** Whether all copies are known to have the gate, for each partition that was looked at. */
  private final Map<Integer, Boolean> partitions = new ConcurrentHashMap<>();

  private final Set<Integer> unknown = ConcurrentHashMap.newKeySet();
  private final Map<Integer, CompletableFuture<Boolean>> brokers = new ConcurrentHashMap<>();

  /** A partition has one opening under way, and only the latest waits behind it. */
  private final Map<Integer, SharedRequest.GateQuestion> nextOpenings = new HashMap<>();

  private final Set<Integer> opening = ConcurrentHashMap.newKeySet();
  private volatile Uuid topicId = Uuid.ZERO_UUID;
  private volatile boolean isAbsent;
  private volatile boolean closed;

  /**
   * @param knowing brokers that need not be asked
   */
  TopicGate(
      KafkaConnection connection,
      SinkHome home,
      String topic,
      int partitions,
      List<Integer> knowing) {
    knowing.forEach(broker -> brokers.put(broker, completedFuture(true)));
    this.topic = topic;
    link = new TopicLink(connection, home, topic, partitions);
    String cluster = home.cluster();
    isAbsent = cluster != null && !Topics.isOurs(cluster);
  }

  /** For the partitions that were {@linkplain #learn looked at}. */
  Gate state() {
    return isAbsent ? Gate.ABSENT : unknown.isEmpty() ? Gate.PRESENT : Gate.UNKNOWN;
  }

  boolean isAt(int partition) {
    return partitions.getOrDefault(partition, false);
  }

  /**
   * Asks a partition's brokers until all have said that they know the gate, also one that is down.
   */
  void learn(SinkPartition partition) {
    if (!isAbsent && partitions.putIfAbsent(partition.index(), false) == null) {
      unknown.add(partition.index());
      ask(partition);
    }
  }

  private void ask(SinkPartition partition) {
    var unused =
        partition
            .describe()
            .thenCompose(answer -> askCopies(partition.index(), answer))
            .whenComplete(
                (allKnow, failure) -> {
                  if (failure == null && allKnow) {
                    partitions.put(partition.index(), true);
                    unknown.remove(partition.index());
                  } else if (!isAbsent && !closed) {
                    CompletableFuture.delayedExecutor(ASK_AGAIN_MS, TimeUnit.MILLISECONDS)
                        .execute(() -> ask(partition));
                  }
                });
  }

  private CompletableFuture<Boolean> askCopies(int partition, MetadataResponse answer) {
    if (!note(answer)) {
      return completedFuture(false);
    }
    return SinkPartition.copiesIn(answer, partition).stream()
        .map(broker -> knows(partition, broker))
        .reduce(completedFuture(true), (one, other) -> one.thenCombine(other, Boolean::logicalAnd));
  }

  /** Asks all brokers with a copy once. It does not fail. */
  CompletableFuture<List<Integer>> brokersThatKnow() {
    if (isAbsent) {
      return completedFuture(List.of());
    }
    return new SinkPartition(link, topic, 0)
        .describe()
        .thenCompose(
            answer -> {
              for (var each : answer.data().topics().iterator().next().partitions()) {
                for (int broker : each.replicaNodes()) {
                  var unused = knows(each.partitionIndex(), broker);
                }
              }
              return CompletableFuture.allOf(brokers.values().toArray(CompletableFuture<?>[]::new));
            })
        .handle(
            (asked, failure) ->
                brokers.entrySet().stream()
                    .filter(each -> each.getValue().getNow(false))
                    .map(Map.Entry::getKey)
                    .sorted()
                    .toList());
  }

  /** Returns whether Takt runs the brokers. */
  private boolean note(MetadataResponse answer) {
    topicId = answer.data().topics().iterator().next().topicId();
    isAbsent = !Topics.isOurs(String.valueOf(answer.clusterId()));
    return !isAbsent;
  }

  private CompletableFuture<Boolean> knows(int partition, int broker) {
    return Objects.requireNonNull(
        brokers.compute(
            broker,
            (id, asked) -> {
              if (asked != null && asked.getNow(true)) {
                return asked;
              }
              var call = new TopicLink.Call(partition, GateWire.question()).toCopy(broker);
              link.send(List.of(call));
              return call.answer.handle(
                  (answer, failure) ->
                      failure == null && GateWire.knowsGate((ListOffsetsResponse) answer));
            }));
  }

  /** Opens a producer's rows before an offset, unless the topic has been made anew. */
  void open(int partition, long identity, long producerId, long offset) {
    Uuid id = topicId;
    if (isAt(partition) && identity == SinkPartition.identity(id)) {
      synchronized (nextOpenings) {
        nextOpenings.put(partition, new SharedRequest.GateQuestion(id, producerId, offset));
      }
      sendOpening(partition, false);
    }
  }

  private void sendOpening(int partition, boolean isAnswered) {
    SharedRequest.GateQuestion next;
    synchronized (nextOpenings) {
      if (!opening.add(partition) && !isAnswered) {
        return;
      }
      next = nextOpenings.remove(partition);
      if (next == null) {
        opening.remove(partition);
        return;
      }
    }
    var unused =
        holder(partition, next).whenComplete((any, failure) -> sendOpening(partition, true));
  }

  /** Learns the topic's present id. */
  CompletableFuture<Uuid> topicId() {
    return new SinkPartition(link, topic, 0)
        .describe()
        .thenApply(answer -> note(answer) ? topicId : Uuid.ZERO_UUID);
  }

  /**
   * The producers whose rows a new leader would hold in these partitions. None on other brokers.
   */
  CompletableFuture<Map<Integer, Long>> holders(int from, int to) {
    Map<Integer, Long> found = new ConcurrentHashMap<>();
    return topicId()
        .thenCompose(
            id ->
                CompletableFuture.allOf(
                    IntStream.range(from, id.equals(Uuid.ZERO_UUID) ? from : to)
                        .mapToObj(
                            partition ->
                                holder(partition, new SharedRequest.GateQuestion(id, -1, 0))
                                    .thenAccept(holder -> found.put(partition, holder)))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(
            all -> {
              found.values().removeIf(holder -> holder < 0);
              return found;
            });
  }

  private CompletableFuture<Long> holder(int partition, SharedRequest.GateQuestion question) {
    var call = new TopicLink.Call(partition, question);
    link.send(List.of(call));
    return call.answer.thenApply(
        answer -> {
          var response = (ListOffsetsResponse) answer;
          if (!GateWire.knowsGate(response)) {
            return -1L;
          }
          GateWire.Answer its = Objects.requireNonNull(GateWire.answers(response).get(partition));
          if (its.error() == Errors.UNKNOWN_TOPIC_ID) {
            var unused = topicId();
          }
          new SinkPartition(link, topic, partition).check(its.error().code(), null);
          return its.holder();
        });
  }

  @Override
  public void close() {
    closed = true;
    link.close();
  }
}
