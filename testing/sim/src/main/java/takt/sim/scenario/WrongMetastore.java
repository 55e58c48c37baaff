package takt.sim.scenario;

import takt.base.ClusterId;
import takt.base.Metastore;
import takt.engine.identity.FolderMark;
import takt.engine.meta.MetastorePaths;
import takt.sim.check.Violation;
import takt.sim.cluster.SimNode;
import takt.simworld.SimMetastore;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

/** A metastore that is not the cluster's. No node of the cluster may write to it. */
enum WrongMetastore {
  /** As when its folders are not mounted. */
  EMPTY,

  /** Another cluster's, with the same names of nodes and as many epochs, but none of the jobs. */
  FOREIGN;

  SimMetastore make(Simulation sim) {
    SimMetastore wrong =
        sim.metastore().copy(path -> this == FOREIGN && path.lastIndexOf('/') == 0);
    if (this == FOREIGN) {
      wrong.plant(
          MetastorePaths.cluster(ClusterId.draw(sim.newRandom())),
          new Metastore.Found(new byte[0], 0));
    }
    wrong.observe(
        (writer, changes) -> {
          throw new Violation(writer.machine() + " wrote to the wrong metastore: " + changes);
        });
    return wrong;
  }

  /**
   * Restarts a node with a metastore of this kind, unless its folder is new and so may join any.
   *
   * @return what puts that right
   */
  Runnable strike(Simulation sim, SimNode node) {
    if (node.machine().disk().names().stream().noneMatch(f -> f.startsWith(FolderMark.PREFIX))) {
      return () -> {};
    }
    SimProcess misled = node.restartWith(make(sim));
    return () -> {
      if (misled.isAlive()) {
        node.machine().kill();
      }
      node.start();
    };
  }
}
