package takt.sim.check;

import java.util.ArrayList;
import java.util.List;
import takt.base.Roster;
import takt.engine.meta.Paths;
import takt.sim.cluster.Node;
import takt.sim.cluster.SimCluster;
import takt.sim.world.SimProcess;

/** What a cluster that has no jobs still holds: entries, files, threads and buffers. */
public record Leftovers(SimCluster cluster) {

  public boolean areGone() {
    return list().isEmpty();
  }

  public void requireGone() {
    for (Node node : cluster.nodes()) {
      SimProcess process = node.machine().process();
      if (process != null) {
        process.allocator().requireAllReleased(node.id());
      }
    }
    Violation.unless(areGone(), () -> "after all jobs were deleted, there are still " + list());
  }

  private List<String> list() {
    List<String> left = new ArrayList<>(cluster.sim().metastore().paths());
    left.removeIf(path -> !path.startsWith(Paths.LOGS + "/") && !path.startsWith(Paths.JOBS + "/"));
    Roster roster = cluster.roster();
    for (Node node : cluster.nodes()) {
      SimProcess process = node.machine().process();
      if (process == null) {
        continue;
      }
      int seat = roster.seatOf(node.id());
      if (seat >= 0 && roster.member(seat).standing().answers()) {
        node.machine().disk().names().forEach(file -> left.add(file + " on " + node));
      }
      if (process.allocator().liveBuffers() > 0) {
        left.add("buffers on " + node);
      }
      if (process.openStrands() > 0) {
        left.add(process.openStrands() + " threads on " + node);
      }
    }
    return left;
  }
}
