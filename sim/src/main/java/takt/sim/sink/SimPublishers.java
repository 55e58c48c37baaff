package takt.sim.sink;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.publish.Outlet;
import takt.engine.publish.Publisher;
import takt.engine.publish.Publishing;
import takt.engine.worker.Followers;

/** Has a simulated worker publish the jobs that have a {@link SimSink}. */
public final class SimPublishers implements Followers {
  private final World world;
  private final Function<String, @Nullable SimSink> sinks;
  private final Map<LoadedJob, Publisher> loadings = new HashMap<>();
  private @Nullable Publishing publishing;

  /** Finds a job's sink by the job's name. */
  public SimPublishers(World world, Function<String, @Nullable SimSink> sinks) {
    this.world = world;
    this.sinks = sinks;
  }

  @Override
  public void join(Host host) {
    publishing = new Publishing(world, host);
  }

  @Override
  public void follow(JobRecord job, LoadedJob code, Place place) {
    SimSink sink = sinks.apply(job.spec().name());
    Publisher running = loadings.get(code);
    if (running != null) {
      running.place(place);
    } else if (sink != null) {
      Outlet outlet =
          new Outlet(
              new SimLogs(sink, world.network().address()),
              SimCursor::new,
              sink.layout().threads(),
              sink.layout().memoryBytes(),
              batch -> {});
      loadings.put(code, Objects.requireNonNull(publishing).start(job, outlet, place));
    }
  }

  @Override
  public void unfollow(LoadedJob code, Runnable done) {
    Publisher publisher = loadings.remove(code);
    if (publisher == null) {
      done.run();
    } else {
      Objects.requireNonNull(publishing).end(publisher, done);
    }
  }
}
