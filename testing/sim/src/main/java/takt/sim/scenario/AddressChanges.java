package takt.sim.scenario;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;

/** The ways in which a node that restarts gets an address that another had. */
enum AddressChanges {
  /** Two nodes advertise bare addresses, and each returns with the other's. */
  EXCHANGED,

  /** Two nodes keep their names, and for some machines each name still leads to the other. */
  CROSSED_IN_DNS,

  /** For some machines, the names of two nodes both lead to one of them. */
  REUSED_IN_DNS;

  /**
   * Restarts two workers, or a worker and a coordinator, in this way.
   *
   * @return what puts DNS right
   */
  Runnable strike(SimCluster cluster, RandomGenerator random) {
    SimNode one = Pick.from(random, cluster.workers());
    SimNode other =
        Pick.from(
            random,
            Stream.concat(cluster.workers().stream(), cluster.coordinators().stream())
                .filter(node -> !node.equals(one))
                .toList());
    List<SimMachine> misled =
        cluster.sim().machines().stream().filter(machine -> random.nextInt(3) > 0).toList();
    return strike(cluster.sim().network(), one, other, misled);
  }

  /** Nodes that are down stay so. */
  Runnable strike(SimNetwork network, SimNode one, SimNode other, List<SimMachine> misled) {
    List<SimNode> running =
        Stream.of(one, other).filter(node -> node.machine().isRunning()).toList();
    running.forEach(node -> node.machine().kill());
    List<Runnable> mends =
        switch (this) {
          case EXCHANGED -> {
            one.machine().exchangeAddresses(other.machine());
            yield List.of();
          }
          case CROSSED_IN_DNS ->
              List.of(
                  network.mislead(misled, one.machine().address(), other.machine()),
                  network.mislead(misled, other.machine().address(), one.machine()));
          case REUSED_IN_DNS ->
              List.of(network.mislead(misled, one.machine().address(), other.machine()));
        };
    running.forEach(SimNode::start);
    return () -> mends.forEach(Runnable::run);
  }
}
