package takt.engine.worker;

import takt.base.Post;
import takt.base.World;
import takt.engine.job.JobLoader;
import takt.engine.plan.ClusterClock;
import takt.engine.plan.Reasons;
import takt.store.BlockServer;
import takt.store.Blocks;

/** The parts of a worker that all its jobs share. */
record Node(
    World world,
    WorkerConfig config,
    Post post,
    ClusterClock clock,
    Blocks blocks,
    BlockServer store,
    JobLoader loader,
    Followers followers,
    CoordinatorLink coordinators) {
  Reasons reasons() {
    return coordinators.reasons();
  }
}
