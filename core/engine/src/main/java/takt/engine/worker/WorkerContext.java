package takt.engine.worker;

import takt.base.Messenger;
import takt.base.World;
import takt.engine.job.JobLoader;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.WaitReasons;
import takt.engine.worker.host.LogFollowers;
import takt.runtime.disk.StateRoom;
import takt.store.BlockServer;
import takt.store.Blocks;

/** The parts of a worker that all its jobs share. */
public record WorkerContext(
    World world,
    WorkerConfig config,
    Messenger messenger,
    ClusterClock clock,
    Blocks blocks,
    BlockServer store,
    StateRoom stateRoom,
    JobLoader loader,
    LogFollowers followers,
    CoordinatorLink coordinators) {
  public WorkerContext withoutFollowers() {
    return new WorkerContext(
        world,
        config,
        messenger,
        clock,
        blocks,
        store,
        stateRoom,
        loader,
        LogFollowers.NONE,
        coordinators);
  }

  public WaitReasons reasons() {
    return coordinators.reasons();
  }
}
