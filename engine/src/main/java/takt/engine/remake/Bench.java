package takt.engine.remake;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import takt.base.Post;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.JobLoader;
import takt.engine.plan.ClusterClock;
import takt.engine.plan.Reasons;
import takt.store.Blocks;

/**
 * What a worker lends to the making of lost blocks.
 *
 * @param liveStateBytes the memory that the worker's running jobs take
 */
public record Bench(
    World world,
    String workerId,
    Post post,
    ClusterClock clock,
    Supplier<Roster> roster,
    Blocks blocks,
    JobLoader loader,
    Reasons reasons,
    LongSupplier liveStateBytes) {
  /** This worker's seat, or -1 before it has one. */
  int seat() {
    return roster.get().seatOf(workerId);
  }
}
