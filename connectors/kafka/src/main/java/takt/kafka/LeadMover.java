package takt.kafka;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has another copy lead a partition: it puts that copy first in the partition's list, and asks for
 * an election. No data moves. The requests go to the new leader, which hands them to the cluster's
 * controller. For the wire's thread.
 */
final class LeadMover {
  private static final Logger LOG = LoggerFactory.getLogger(LeadMover.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private enum Step {
    /** A new list would undo an operator's reassignment that is under way. */
    CHECK,
    REORDER,
    ELECT
  }

  private record Next(Step step, int newLeader, long atNanos) {}

  private final BrokerRequests wire;
  private final Map<Integer, Next> moves = new HashMap<>();
  private String refusal = "";

  LeadMover(BrokerRequests wire) {
    this.wire = wire;
  }

  /** Takes the move's next step, if it is time for one. */
  void move(int partition, Node newLeader) {
    Next next = moves.get(partition);
    long overdueNanos = next == null ? 0 : System.nanoTime() - next.atNanos();
    if (overdueNanos < 0 || !wire.isReady(newLeader)) {
      return;
    }
    boolean goesOn =
        next != null && next.newLeader() == newLeader.id() && overdueNanos < PAUSE.toNanos();
    Step step = (next != null && goesOn) ? next.step() : Step.CHECK;
    moves.put(partition, new Next(Step.CHECK, newLeader.id(), System.nanoTime() + PAUSE.toNanos()));
    wire.send(
        newLeader,
        request(step, partition, newLeader),
        0,
        AbstractResponse.class,
        answer -> {
          if (answer != null && succeeded(answer)) {
            done(step, partition, newLeader);
          }
        });
  }

  /** Empty, or a remark in brackets on why the cluster has not moved a lead. */
  String refusal() {
    return refusal;
  }

  private void done(Step step, int partition, Node newLeader) {
    if (step == Step.ELECT) {
      LOG.warn(
          "Broker {} now leads partition {} of {}, whose leader was out of reach",
          newLeader.id(),
          partition,
          wire);
      wire.refresh();
    } else {
      Step then = step == Step.CHECK ? Step.REORDER : Step.ELECT;
      moves.put(partition, new Next(then, newLeader.id(), System.nanoTime()));
    }
  }

  private boolean succeeded(AbstractResponse answer) {
    var errors = answer.errorCounts().keySet();
    refusal =
        errors.contains(Errors.CLUSTER_AUTHORIZATION_FAILED)
            ? " (with the ACL Alter on the cluster, Takt would have another broker lead it)"
            : "";
    return errors.stream().allMatch(Errors.NONE::equals)
        && !(answer instanceof ListPartitionReassignmentsResponse list
            && !list.data().topics().isEmpty());
  }

  private AbstractRequest.Builder<?> request(Step step, int partition, Node newLeader) {
    return switch (step) {
      case CHECK -> {
        var topic =
            new ListPartitionReassignmentsTopics()
                .setName(wire.topic())
                .setPartitionIndexes(List.of(partition));
        yield new ListPartitionReassignmentsRequest.Builder(
            new ListPartitionReassignmentsRequestData().setTopics(List.of(topic)));
      }
      case REORDER -> {
        List<Integer> copies =
            wire.copies(partition).stream()
                .map(Node::id)
                .sorted(Comparator.comparing(id -> id != newLeader.id()))
                .toList();
        var order = new ReassignablePartition().setPartitionIndex(partition).setReplicas(copies);
        var topic = new ReassignableTopic().setName(wire.topic()).setPartitions(List.of(order));
        yield new AlterPartitionReassignmentsRequest.Builder(
            new AlterPartitionReassignmentsRequestData().setTopics(List.of(topic)));
      }
      case ELECT ->
          new ElectLeadersRequest.Builder(
              ElectionType.PREFERRED,
              List.of(new TopicPartition(wire.topic(), partition)),
              wire.timeoutMs());
    };
  }
}
