package takt.server.rehearsal;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import takt.base.Messenger;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Coordinator;
import takt.engine.coordinator.CoordinatorConfig;
import takt.engine.job.JobLoader;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.engine.worker.host.LogFollowers;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.HostAndPort;
import takt.platform.MetastoreService;
import takt.platform.RealWorld;
import takt.platform.Secret;

/**
 * A whole cluster inside this process, with real sockets, threads and files. It listens on loopback
 * alone and has a secret of its own, so no other node can mistake it for a peer.
 */
final class Miniature implements AutoCloseable {
  private static final HostAndPort ANY_PORT = HostAndPort.loopback(0);
  private static final long KEPT_BYTES = 4 << 20;

  private record Member(RealWorld world, Worker worker) {}

  private final Path dir;
  private final JobLoader loader;
  private final List<RealWorld> worlds = new ArrayList<>();
  private final List<Member> workers = new ArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private Access access;

  /** Takes the real cluster's access, for its kind of transport. */
  Miniature(Access real, Path dir, JobLoader loader) {
    this.dir = dir;
    this.loader = loader;
    ClusterSettings settings =
        new ClusterSettings(
            HostAndPort.loopback(1).toString(), real.replicas(), real.settings().transport());
    access = new Access(settings, Secret.generate(), real.tls(), Optional.empty());
  }

  /** Starts the metastore and a coordinator. */
  Admin start() {
    RealWorld store = open("metastore");
    store.call(() -> MetastoreService.inMemory(store, new Messenger(store)));
    ClusterSettings settings =
        new ClusterSettings(
            store.network().address(), access.replicas(), access.settings().transport());
    access = new Access(settings, access.secret(), access.tls(), Optional.empty());
    RealWorld world = open("coordinator");
    CoordinatorConfig config = new CoordinatorConfig("coordinator", "", access.replicas());
    return world.call(() -> new Coordinator(world, config, loader)).admin();
  }

  void addWorker() {
    workers.add(startWorker(workers.size()));
  }

  /** Ends a worker as a crash would, and starts it again. */
  void restartWorker(int index) {
    Member old = workers.get(index);
    unload(old);
    old.world.close();
    worlds.remove(old.world);
    workers.set(index, startWorker(index));
  }

  boolean allAreUp() {
    return workers.stream().allMatch(member -> member.world.call(member.worker::isUp));
  }

  TaktClient connect() {
    return new TaktClient(access);
  }

  /** What has ended one of the nodes, if anything has. */
  Optional<Throwable> failure() {
    return Optional.ofNullable(failure.getNow(null));
  }

  @Override
  public void close() {
    try {
      workers.forEach(Miniature::unload);
    } finally {
      worlds.forEach(RealWorld::close);
    }
  }

  /** A job's buffers come from the process's pool, and would never go back to it. */
  private static void unload(Member member) {
    member.world.call(
        () -> {
          member.worker.unloadAll();
          return true;
        });
  }

  private Member startWorker(int index) {
    String id = "worker-" + index;
    RealWorld world = open(id);
    WorkerConfig config = new WorkerConfig(id, id, 1, KEPT_BYTES);
    return new Member(
        world, world.call(() -> new Worker(world, config, loader, LogFollowers.NONE)));
  }

  private RealWorld open(String id) {
    RealWorld world =
        RealWorld.node(access, dir.resolve(id), ANY_PORT, ANY_PORT, failure::complete);
    worlds.add(world);
    return world;
  }
}
