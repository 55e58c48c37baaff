package takt.engine.worker;

import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.store.Blocks;

/**
 * Work that follows a job's commit log from the side, such as publishing. Called on the loop, so it
 * must not block.
 */
public interface Followers {
  Followers NONE =
      new Followers() {
        @Override
        public void follow(JobRecord job, LoadedJob code, Blocks blocks, int rank, int workers) {}

        @Override
        public void unfollow(long job, Runnable done) {
          done.run();
        }
      };

  /**
   * Tells this worker's place in an attempt, at the start of each. A worker that has been cut off
   * may go on with an old place, so followers must fence each other.
   *
   * @param rank 0 to {@code workers - 1}
   */
  void follow(JobRecord job, LoadedJob code, Blocks blocks, int rank, int workers);

  /**
   * The job has left this worker.
   *
   * @param done to be called, on any thread, once its code is no longer in use
   */
  void unfollow(long job, Runnable done);
}
