package takt.sim.sink;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Countdown;
import takt.engine.publish.Publisher;
import takt.engine.publish.PublisherContext;
import takt.engine.publish.Publishing;
import takt.engine.worker.host.LogFollowers;

/** Has a simulated worker publish the jobs that have a {@link SimSink}. */
public final class SimPublishers implements LogFollowers {
  private final World world;
  private long lingerMs;
  private final Function<String, List<SimSink>> sinks;
  private final Map<LoadedJob, List<Publisher>> loadings = new HashMap<>();
  private @Nullable Publishing publishing;

  /** Finds a job's sinks by the job's name. */
  public SimPublishers(World world, Function<String, List<SimSink>> sinks) {
    this.world = world;
    this.sinks = sinks;
  }

  @Override
  public void join(Host host) {
    publishing = new Publishing(world, host);
  }

  @Override
  public void follow(JobRecord job, LoadedJob code, Place place) {
    List<Publisher> running = loadings.get(code);
    if (running != null) {
      running.forEach(publisher -> publisher.place(place));
    } else {
      loadings.put(
          code, SinkRoute.of(job).stream().map(route -> start(job, route, place)).toList());
    }
  }

  private Publisher start(JobRecord job, SinkRoute route, Place place) {
    SimSink sink = sinks.apply(job.spec().name()).get(route.index());
    lingerMs = sink.lingerMs();
    PublisherContext outlet =
        new PublisherContext(
            route,
            new SimLogs(sink, world.network().address(), route.sink().pinned()),
            SimCursor::new,
            sink.layout().threads(),
            sink.layout().memoryBytes());
    return Objects.requireNonNull(publishing).start(job, outlet, place);
  }

  @Override
  public void unfollow(LoadedJob code, Runnable done) {
    List<Publisher> leaving = Objects.requireNonNullElse(loadings.remove(code), List.of());
    if (lingerMs == 0) {
      end(leaving, done);
    } else {
      world.loop().schedule(lingerMs, () -> end(leaving, done));
    }
  }

  private void end(List<Publisher> publishers, Runnable done) {
    if (publishers.isEmpty()) {
      done.run();
      return;
    }
    Runnable one = Countdown.of(publishers.size(), done);
    publishers.forEach(publisher -> Objects.requireNonNull(publishing).end(publisher, one));
  }
}
