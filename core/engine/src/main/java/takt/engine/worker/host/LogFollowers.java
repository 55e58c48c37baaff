package takt.engine.worker.host;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.WaitReasons;
import takt.store.Blocks;

/**
 * Work that follows a job's commit log beside the batches, such as publishing. Called on the loop,
 * so it must not block.
 */
public interface LogFollowers {
  LogFollowers NONE =
      new LogFollowers() {
        @Override
        public void join(Host host) {}

        @Override
        public void follow(JobRecord job, LoadedJob code, Place place) {}

        @Override
        public void unfollow(LoadedJob code, Runnable done) {
          done.run();
        }
      };

  /** The parts of a worker that followers use. */
  record Host(
      World world, Messenger messenger, ClusterClock clock, Blocks blocks, WaitReasons reasons) {}

  /**
   * A worker's place in an attempt.
   *
   * @param workers their addresses, by rank
   * @param partners with pairs, by rank the address of the place's other member, which does the
   *     same work, or an empty text. Without pairs there are none.
   * @param busy the ranks that have work which not all have: the committer, and readers of the
   *     source
   * @param first false in a place's second member, which does only what is safe to do twice at once
   * @param inheritedThrough see {@link takt.engine.protocol.AttemptStart#inheritedThrough}
   * @param runsNoBatch whether the job stands still in this attempt, and may wait for its sinks
   * @param failJob fails the job with the exception's message, once it can be exported
   * @param broke gets an exception that nothing foresaw, and has the job leave this worker
   * @param accuse tells the coordinator that the worker of a rank is silent on every path
   */
  record Place(
      int rank,
      List<String> workers,
      List<String> partners,
      BitSet busy,
      boolean first,
      long inheritedThrough,
      boolean runsNoBatch,
      Consumer<Exception> failJob,
      Consumer<Throwable> broke,
      IntConsumer accuse) {}

  /** Called once, as the worker starts. */
  void join(Host host);

  /**
   * Tells this worker's place at the start of each attempt. A worker that has been cut off may go
   * on with an old place, so it must be safe for two followers to do the same work.
   */
  void follow(JobRecord job, LoadedJob code, Place place);

  /** See {@link Heartbeat.Job#published}. */
  default Heartbeat.Milestones milestones(long job) {
    return Heartbeat.Milestones.NONE;
  }

  /**
   * One loading of a job has left this worker. A later one may be followed already.
   *
   * @param done to be called, on any thread, once the code is no longer in use
   */
  void unfollow(LoadedJob code, Runnable done);
}
