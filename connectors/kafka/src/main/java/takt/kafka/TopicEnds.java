package takt.kafka;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;

/**
 * Asks the leaders of a topic's first partitions where they end. Unlike Kafka's admin client, it
 * turns to another copy instead of a leader that is out of reach. Blocks.
 */
public final class TopicEnds {
  /** The remedy for a sink's brokers that give no answer. */
  public static final String MEND_BROKERS =
      "Bring the brokers back, or mend the network to them; publishing then goes on.";

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long POLL_MS = 20;

  private final BrokerRequests wire;
  private final int partitions;
  private final boolean movesLead;
  private final long which;
  private final Map<Integer, Topics.Offset> ends = new TreeMap<>();
  private final Map<Integer, Errors> refusals = new HashMap<>();

  private TopicEnds(BrokerRequests wire, int partitions, boolean movesLead) {
    this(wire, partitions, movesLead, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  private TopicEnds(BrokerRequests wire, int partitions, boolean movesLead, long which) {
    this.which = which;
    this.movesLead = movesLead;
    this.wire = wire;
    this.partitions = partitions;
  }

  /** For a topic that Takt writes, since the other copy is made the leader. */
  public static List<Long> of(KafkaConnection connection, String topic, int partitions)
      throws IOException {
    try (BrokerRequests wire = new BrokerRequests(connection, topic)) {
      wire.takeDetours();
      return new TopicEnds(wire, partitions, true).await();
    }
  }

  /** Returns if this machine reaches the leaders by itself. */
  public static void reach(KafkaConnection connection, String topic, int partitions)
      throws IOException {
    try (BrokerRequests wire = new BrokerRequests(connection, topic)) {
      var unused = new TopicEnds(wire, partitions, true).await();
    }
  }

  /** Leaves the lead where it is. Another copy's end may include what is not yet committed. */
  public static List<Long> ofAnyCopy(BrokerRequests wire, int partitions) throws IOException {
    return new TopicEnds(wire, partitions, false).await();
  }

  /**
   * Looks up a time, or the latest one, among all records of any copy, committed or not.
   *
   * @param which a timestamp, or {@link ListOffsetsRequest#MAX_TIMESTAMP}
   */
  public static List<Topics.Offset> lookUp(BrokerRequests wire, int partitions, long which)
      throws IOException {
    return new TopicEnds(wire, partitions, false, which).awaitAnswers();
  }

  private List<Long> await() throws IOException {
    return awaitAnswers().stream().map(Topics.Offset::offset).toList();
  }

  private List<Topics.Offset> awaitAnswers() throws IOException {
    long startNanos = System.nanoTime();
    long askAtNanos = startNanos;
    while (ends.size() < partitions) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted while waiting for " + wire);
      }
      if (wire.hasOutlasted(startNanos, PATIENCE)) {
        throw trouble(lacking().findFirst().orElseThrow());
      }
      if (System.nanoTime() - askAtNanos >= 0) {
        ask();
        // A refusal is not repeated at once.
        askAtNanos = System.nanoTime() + (refusals.isEmpty() ? 0 : POLL_MS * 1_000_000);
      }
      wire.poll(POLL_MS);
    }
    return List.copyOf(ends.values());
  }

  private IntStream lacking() {
    return IntStream.range(0, partitions).filter(index -> !ends.containsKey(index));
  }

  private void ask() {
    Map<Node, List<ListOffsetsPartition>> wanted = new HashMap<>();
    Set<Node> standIns = new HashSet<>();
    for (int index : lacking().toArray()) {
      Node standIn = movesLead ? null : wire.standIn(index);
      Node broker = standIn != null ? standIn : wire.leader(index);
      if (broker == null || !wire.isReady(broker)) {
        if (movesLead) {
          wire.passLeadOn(index);
        }
        continue;
      }
      if (standIn != null) {
        standIns.add(standIn);
      }
      wanted
          .computeIfAbsent(broker, any -> new ArrayList<>())
          .add(new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(which));
    }
    wanted.forEach(
        (broker, its) -> {
          // Moving a lead may have taken this broker's turn.
          if (wire.isReady(broker)) {
            var topic = new ListOffsetsTopic().setName(wire.topic()).setPartitions(its);
            var request =
                standIns.contains(broker) || which != ListOffsetsRequest.LATEST_TIMESTAMP
                    ? toAnyCopy()
                    : ListOffsetsRequest.Builder.forConsumer(
                        false, IsolationLevel.READ_UNCOMMITTED);
            wire.send(
                broker,
                request.setTargetTimes(List.of(topic)),
                0,
                ListOffsetsResponse.class,
                this::note);
          }
        });
  }

  /** A question that any copy answers, with the end of its log instead of the high watermark. */
  public static ListOffsetsRequest.Builder toAnyCopy() {
    return ListOffsetsRequest.Builder.forReplica(
        ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID);
  }

  private void note(@Nullable ListOffsetsResponse answer) {
    if (answer == null) {
      wire.refresh();
      return;
    }
    for (var each : answer.topics().get(0).partitions()) {
      if (each.errorCode() == Errors.NONE.code()) {
        ends.put(each.partitionIndex(), new Topics.Offset(each.offset(), each.timestamp()));
      } else {
        refusals.put(each.partitionIndex(), Errors.forCode(each.errorCode()));
        wire.refresh();
      }
    }
  }

  private LogException trouble(int index) {
    Errors refusal = refusals.get(index);
    return refusal == null
        ? new LogException(LogException.Kind.UNREACHABLE, wire.describeSilence(index), MEND_BROKERS)
        : new LogException(
            LogException.Kind.REFUSED,
            "partition %d of %s, which answers %s".formatted(index, wire, refusal),
            "Check the topic and the brokers' logs; it is tried again.");
  }
}
