package takt.engine.recompute;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.JobLoader;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.WaitReasons;
import takt.runtime.disk.StateRoom;
import takt.store.Blocks;

/**
 * The parts of a worker that recomputes use.
 *
 * @param liveStateBytes the state of the worker's running jobs, in memory and on disk
 */
public record RecomputeContext(
    World world,
    String workerId,
    Messenger messenger,
    ClusterClock clock,
    Supplier<Roster> roster,
    Blocks blocks,
    JobLoader loader,
    WaitReasons reasons,
    StateRoom stateRoom,
    LongSupplier liveStateBytes,
    int wholeFrameBytes) {
  /** This worker's seat, or -1 before it has one. */
  int seat() {
    return roster.get().seatOf(workerId);
  }
}
