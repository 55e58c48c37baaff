package takt.server.publish;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.World;
import takt.client.MetastoreReads;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.protocol.Heartbeat;
import takt.engine.publish.Publishing;
import takt.engine.worker.host.LogFollowers;
import takt.kafka.Detours;
import takt.server.job.OpenJob;
import takt.server.tunnel.Tunnels;

/** A worker's share of the publishing of all jobs. Used on the loop. */
public final class Publishers implements LogFollowers {
  private static final Duration METASTORE_PATIENCE = Duration.ofSeconds(5);

  private final World world;
  private final Consumer<Detours.Carrier> detours;

  /** A job that is resumed at once is loaded again before its earlier loading has left. */
  private final Map<LoadedJob, JobPublisher> loadings = new HashMap<>();

  /** One loading may be followed several times, and its code is in use until all have ended. */
  private final Map<LoadedJob, CompletableFuture<Void>> ending = new HashMap<>();

  private @Nullable Host host;
  private @Nullable Publishing publishing;

  /**
   * @param detours is offered a way to brokers through the coordinators
   */
  public Publishers(World world, Consumer<Detours.Carrier> detours) {
    this.detours = detours;
    this.world = world;
  }

  @Override
  public void join(Host host) {
    this.host = host;
    publishing = new Publishing(world, host);
    detours.accept(new Tunnels(world, host.messenger()));
  }

  @Override
  public void follow(JobRecord job, LoadedJob code, Place place) {
    loadings.computeIfAbsent(code, unused -> start(job, (OpenJob) code)).place(job, place);
  }

  @Override
  public void unfollow(LoadedJob code, Runnable done) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    JobPublisher publisher = loadings.remove(code);
    if (publisher == null) {
      ended.complete(null);
    } else {
      publisher.end(() -> ended.complete(null));
    }
    ending.values().removeIf(CompletableFuture::isDone);
    var unused = ending.merge(code, ended, CompletableFuture::allOf).thenRun(done);
  }

  @Override
  public Heartbeat.Milestones milestones(long job) {
    return Objects.requireNonNull(publishing).milestones(job);
  }

  private JobPublisher start(JobRecord job, OpenJob code) {
    MetastoreReads catalog = new MetastoreReads(world, METASTORE_PATIENCE);
    return new JobPublisher(
        new JobLog(world, Objects.requireNonNull(host).blocks(), catalog, job),
        code,
        () -> new LogFiller(world.loop(), Objects.requireNonNull(publishing)));
  }
}
