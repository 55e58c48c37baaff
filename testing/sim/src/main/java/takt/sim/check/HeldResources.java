package takt.sim.check;

import java.util.ArrayList;
import java.util.List;
import takt.base.Roster;
import takt.engine.identity.FolderMark;
import takt.engine.identity.LeaseNote;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.simworld.SimProcess;

/** What a cluster that has no jobs still holds: entries, files, threads and buffers. */
public record HeldResources(SimCluster cluster) {

  public boolean areGone() {
    return list().isEmpty();
  }

  public void requireGone() {
    for (SimNode node : cluster.nodes()) {
      SimProcess process = node.machine().process();
      if (process != null) {
        process.allocator().requireAllReleased(node.id());
      }
    }
    Violation.unless(areGone(), () -> "after all jobs were deleted, there are still " + list());
  }

  private List<String> list() {
    List<String> left = new ArrayList<>(cluster.sim().metastore().paths());
    left.removeIf(
        path ->
            !path.startsWith(MetastorePaths.LOGS + "/")
                && !path.startsWith(MetastorePaths.JOBS + "/"));
    Roster roster = cluster.roster();
    for (SimNode node : cluster.nodes()) {
      SimProcess process = node.machine().process();
      if (process == null) {
        continue;
      }
      int seat = roster.seatOf(node.id());
      if (seat >= 0 && roster.member(seat).standing().answers()) {
        node.machine().disk().names().stream()
            .filter(
                file -> !file.startsWith(FolderMark.PREFIX) && !file.startsWith(LeaseNote.PREFIX))
            .forEach(file -> left.add(file + " on " + node));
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
