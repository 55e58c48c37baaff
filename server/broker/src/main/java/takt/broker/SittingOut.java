package takt.broker;

import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.controller.ClusterControlManager;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.replica.Replica;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * What Kafka calls so that a slow broker <em>sits out</em>: it leads nothing and is in no in-sync
 * set, wherever others can do without it. It goes on fetching, and is back in a set as soon as that
 * has too few without it. Kafka's own rules change the sets, so records are as safe as while one
 * broker is down. See {@link SlowCopies} and {@link FlowPatches}.
 */
public final class SittingOut {
  /** A follower that has lagged for longer may be about to leave, and is not counted on. */
  private static final long STEADY_LAG_MS = 1_000;

  private SittingOut() {}

  /** Called with each fetch of a follower. */
  public static void fetched(Partition partition, Replica follower, LogOffsetMetadata end) {
    var log = partition.log();
    SlowCopies copies = log.isDefined() ? SlowCopies.BY_FOLDER.get(log.get().parentDir()) : null;
    if (copies != null) {
      copies.time(partition, log.get(), follower.brokerId(), end.messageOffset);
    }
  }

  /** Called with Kafka's finding whether a follower is to leave the in-sync set. */
  public static boolean isOutOfSync(boolean usual, Partition partition, int follower) {
    return usual || canSpare(partition, follower);
  }

  /** Called with its finding whether one may join, which the high watermark would wait for. */
  public static boolean isEligible(boolean usual, Partition partition, int follower) {
    return usual && !canSpare(partition, follower);
  }

  /** Called on the controller, with its finding that a partition needs no preferred election. */
  public static boolean keepsLeader(
      boolean usual,
      PartitionRegistration partition,
      Map<String, String> settings,
      ClusterControlManager brokers) {
    return usual && !sitters(settings, brokers).contains(partition.leader);
  }

  /** Called there with who may win such an election. A slow leader is better than none. */
  public static IntPredicate candidates(
      IntPredicate usual,
      PartitionRegistration partition,
      Map<String, String> settings,
      ClusterControlManager brokers) {
    Set<Integer> sitters = sitters(settings, brokers);
    IntPredicate quick = usual.and(broker -> !sitters.contains(broker));
    return IntStream.of(partition.isr).anyMatch(quick) ? quick : usual;
  }

  private static Set<Integer> sitters(Map<String, String> settings, ClusterControlManager brokers) {
    return Verdicts.of(new ClusterFacts(settings)).sitters(brokers::registration);
  }

  private static boolean canSpare(Partition partition, int follower) {
    if (partition.log().isEmpty()) {
      return false;
    }
    UnifiedLog log = partition.log().get();
    SlowCopies copies = SlowCopies.BY_FOLDER.get(log.parentDir());
    Sitters sitters = copies == null ? Sitters.NONE : copies.sitters();
    if (!sitters.has(follower)) {
      return false;
    }
    Set<Integer> inSync = partition.partitionState().isr();
    long nowMs = Time.SYSTEM.milliseconds();
    int staying = 0;
    for (int broker : inSync) {
      var replica = partition.getReplica(broker);
      boolean isLeader = replica.isEmpty();
      if (isLeader
          || (sitters.standsIn(broker, follower, inSync.contains(follower))
              && replica
                  .get()
                  .stateSnapshot()
                  .isCaughtUp(log.logEndOffset(), nowMs, STEADY_LAG_MS))) {
        staying++;
      }
    }
    return staying >= Math.max(2, log.config().minInSyncReplicas);
  }
}
