package takt.sim.scenario;

import takt.engine.coordinator.ClusterView;
import takt.engine.log.Head;
import takt.engine.policy.CommitTuning;
import takt.sim.cluster.SimCluster;

/**
 * Recognises a standstill that a lasting fault may cause. With one of two hosts left, nothing can
 * keep a new jar, or more lineage than the metastore holds, safe from the loss of that host.
 */
final class SecondHostWait {
  private SecondHostWait() {}

  /** Whether a job can only go on with a second host, by the true state of the cluster. */
  static boolean holdsUp(Owner owner, SimCluster cluster) {
    return needsStore(owner) && cluster.roster().lacksSecondHost();
  }

  private static boolean needsStore(Owner owner) {
    if (owner.ledger().record() == null) {
      return owner.job().jar().length > 0;
    }
    Head head = owner.ledger().head();
    return !head.ended() && head.tailBytes() >= CommitTuning.MAX_TAIL_BYTES;
  }

  /** Whether the leader tells the job's user of it. */
  static boolean isExplained(Owner waiter, ClusterView view) {
    String name = waiter.job().name();
    return view.jobs().stream()
            .anyMatch(job -> job.record().spec().name().equals(name) && says(job.waitingFor()))
        || view.events().stream().anyMatch(event -> event.job().equals(name) && says(event.text()));
  }

  private static boolean says(String sentence) {
    return sentence.contains("Only one host has workers up");
  }
}
