package takt.kafka;

import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;

/** Tells that Takt's brokers have grown from one or two, and are still copying their topics. */
public final class ReplicaNotice {
  private static final int COPIES = 3;

  private ReplicaNotice() {}

  /** Whether the cluster is Takt's, and began with too few brokers for all copies. */
  public static boolean canApply(Topics topics) throws IOException {
    return topics.copiesIfOurs().orElse(COPIES) < COPIES;
  }

  /** A sentence for the status of a job that reads this topic, on a cluster where it can apply. */
  public static Optional<String> of(Topics topics, TopicDescription input) throws IOException {
    int wanted = Math.min(COPIES, topics.brokers().size());
    boolean lacks = input.partitions().stream().anyMatch(each -> each.replicas().size() < wanted);
    boolean isCopying =
        lacks
            || topics
                .askAnyBroker(
                    "list the moves of replicas",
                    any -> any.listPartitionReassignments().reassignments())
                .values()
                .stream()
                .anyMatch(move -> move.addingReplicas().size() > move.removingReplicas().size());
    return Optional.of(
            "The job goes on while the brokers add replicas to their topics. Until they are done, some records have fewer than %d copies; keep all brokers running."
                .formatted(COPIES))
        .filter(sentence -> isCopying);
  }
}
