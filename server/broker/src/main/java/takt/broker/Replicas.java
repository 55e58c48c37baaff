package takt.broker;

import java.util.stream.IntStream;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.controller.ClusterControlManager;
import org.apache.kafka.metadata.PartitionRegistration;

/** What Kafka's controller calls as it chooses a partition's replicas; see {@link Patches}. */
public final class Replicas {
  /** How many a topic gets by default, if there are as many brokers. */
  static final int MOST = 3;

  /** A broker's id is its place in the list, which is never this long. */
  private static final int IDS = 1_024;

  private Replicas() {}

  /** Replaces the default count, which follows the brokers that have ever joined. */
  public static short ofNewTopic(short atFounding, ClusterControlManager brokers) {
    long joined =
        IntStream.range(0, IDS).filter(id -> brokers.registration(id) != null).limit(MOST).count();
    return (short) Math.max(atFounding, joined);
  }

  /** A lone replica acknowledges by itself, whatever {@code min.insync.replicas} says. */
  public static void checkMove(PartitionRegistration now, ReassignablePartition target) {
    int settled = now.replicas.length - now.addingReplicas.length;
    if (target.replicas().size() < Math.min(2, settled)) {
      throw new PolicyViolationException(
          "Takt's brokers leave no partition with one replica, since its records would go with one"
              + " disk. Name two brokers or more");
    }
  }
}
