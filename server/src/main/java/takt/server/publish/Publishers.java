package takt.server.publish;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import takt.base.World;
import takt.client.Catalog;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.worker.Followers;
import takt.server.job.OpenJob;
import takt.store.Blocks;

/** A worker's share of the publishing of all jobs. Used on the loop. */
public final class Publishers implements Followers {
  private static final Duration METASTORE_PATIENCE = Duration.ofSeconds(5);

  private final World world;
  private final Map<Long, JobPublisher> jobs = new HashMap<>();

  public Publishers(World world) {
    this.world = world;
  }

  @Override
  public void follow(JobRecord job, LoadedJob code, Blocks blocks, int rank, int workers) {
    JobPublisher publisher = jobs.get(job.id());
    if (publisher != null && !publisher.runs(code)) {
      publisher.end(() -> {});
      publisher = null;
    }
    if (publisher == null) {
      Catalog catalog = new Catalog(world, METASTORE_PATIENCE);
      publisher = new JobPublisher(new JobLog(world, blocks, catalog, job), (OpenJob) code);
      jobs.put(job.id(), publisher);
    }
    publisher.place(job, rank, workers);
  }

  @Override
  public void unfollow(long job, Runnable done) {
    JobPublisher publisher = jobs.remove(job);
    if (publisher == null) {
      done.run();
    } else {
      publisher.end(done);
    }
  }
}
