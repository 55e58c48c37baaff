package takt.sim.scenario;

import java.util.ArrayList;
import java.util.List;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/** A fault of one node that does not pass, so that the cluster must get on without the node. */
enum Scar {
  DEAD,
  FROZEN,
  CUT_OFF,
  DEAF,
  MUTE,
  CUT_FROM_WORKERS,
  CUT_FROM_COORDINATORS,
  CUT_FROM_METASTORE,
  CUT_FROM_LOG,
  FULL_DISK,
  HUNG_DISK;

  private static final long HUNG_MS = 3_600_000;

  /** Returns what ends it. */
  Runnable inflict(Trial trial, SimNode node) {
    SimCluster cluster = trial.cluster();
    List<Runnable> mends = new ArrayList<>();
    Simulation sim = cluster.sim();
    sim.log(node + " stays " + this);
    SimNetwork network = sim.network();
    SimMachine machine = node.machine();
    List<SimMachine> self = List.of(machine);
    switch (this) {
      case DEAD -> machine.losePower();
      case FROZEN -> machine.freeze();
      case CUT_OFF -> network.isolate(self);
      case DEAF -> network.cutOneWay(sim.machines(), self);
      case MUTE -> network.cutOneWay(self, sim.machines());
      case CUT_FROM_WORKERS -> network.cut(self, machines(cluster.workers()));
      case CUT_FROM_COORDINATORS -> network.cut(self, machines(cluster.coordinators()));
      case CUT_FROM_METASTORE -> sim.metastore().setReachable(machine, false);
      case CUT_FROM_LOG ->
          trial.owners().forEach(owner -> mends.add(owner.job().log().cutOff(machine)));
      case FULL_DISK -> machine.disk().setCapacity(0);
      case HUNG_DISK -> machine.disk().hang(HUNG_MS);
    }
    return () -> {
      sim.log(node + " is mended");
      network.heal();
      mends.forEach(Runnable::run);
      sim.metastore().heal();
      machine.disk().setCapacity(Long.MAX_VALUE);
      machine.thaw();
      if (this == HUNG_DISK) {
        machine.losePower();
      }
      node.start();
    };
  }

  private static List<SimMachine> machines(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::machine).toList();
  }
}
