package takt.server.rehearsal;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Coordinator;
import takt.engine.coordinator.CoordinatorConfig;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Machine;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.HostAndPort;
import takt.platform.MetastoreService;
import takt.platform.RealWorld;
import takt.platform.Secret;
import takt.server.job.LentProgram;
import takt.server.publish.Publishers;

/**
 * A whole cluster inside this process, with real sockets, threads and files. It listens on loopback
 * alone and has a secret of its own, so no other node can mistake it for a peer.
 */
final class Miniature implements AutoCloseable {
  private static final HostAndPort ANY_PORT = HostAndPort.loopback(0);
  private static final long KEPT_BYTES = 4 << 20;

  /** So low that a key with most of a batch's records is split, however few they are. */
  private static final int HOT_RECORDS_PER_MS = 1;

  /** How long a node has to close its jobs, before its world is closed under them. */
  private static final long UNLOAD_MS = 10_000;

  private record Member(RealWorld world, Worker worker, Loadings jobs) {}

  private final Path dir;
  private final List<Loadings> loadings = new ArrayList<>();
  private final List<RealWorld> worlds = new ArrayList<>();
  private final List<Member> workers = new ArrayList<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private Access access;
  private @Nullable Admin admin;
  private @Nullable TaktClient client;

  /** Takes the real cluster's kind of transport. */
  Miniature(Access real, Path dir) {
    this.dir = dir;
    ClusterSettings settings =
        new ClusterSettings(
            HostAndPort.loopback(1).toString(), real.replicas(), real.settings().transport());
    access = new Access(settings, Secret.generate(), real.tls(), Optional.empty());
  }

  /** Starts the metastore and a coordinator. */
  void start(LentProgram program) {
    RealWorld store = open("metastore");
    store.call(() -> MetastoreService.inMemory(store, new Messenger(store)));
    ClusterSettings settings =
        new ClusterSettings(
            store.network().address(), access.replicas(), access.settings().transport());
    access = new Access(settings, access.secret(), access.tls(), Optional.empty());
    RealWorld world = open("coordinator");
    CoordinatorConfig config = new CoordinatorConfig("coordinator", "", access.replicas());
    Loadings jobs = loadingsOf(program);
    admin = world.call(() -> new Coordinator(world, config, jobs)).admin();
  }

  Admin admin() {
    return Objects.requireNonNull(admin);
  }

  void addWorker(LentProgram program) {
    workers.add(startWorker(workers.size(), program));
  }

  /** Ends a worker as a crash would, and starts it again. */
  void restartWorker(int index) {
    Member old = workers.get(index);
    unload(old);
    old.jobs.awaitClosed(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(UNLOAD_MS));
    old.world.close();
    worlds.remove(old.world);
    workers.set(index, startWorker(index, old.jobs.program));
  }

  boolean allAreUp() {
    return workers.stream().allMatch(member -> member.world.call(member.worker::isUp));
  }

  TaktClient client() {
    if (client == null) {
      client = new TaktClient(access);
    }
    return client;
  }

  /** What has ended one of the nodes, if anything has. */
  Optional<Throwable> failure() {
    return Optional.ofNullable(failure.getNow(null));
  }

  @Override
  public void close() {
    try {
      if (client != null) {
        client.close();
      }
      workers.forEach(Miniature::unload);
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(UNLOAD_MS);
      workers.forEach(member -> member.jobs.awaitClosed(endNanos));
    } finally {
      worlds.forEach(RealWorld::close);
      loadings.forEach(Loadings::close);
    }
  }

  /**
   * A job's buffers come from the process's pool, and would never go back to it. Its connectors'
   * threads would stay too.
   */
  private static void unload(Member member) {
    member.jobs.refuseMore();
    member.world.call(
        () -> {
          member.worker.unloadAll();
          return true;
        });
  }

  private Member startWorker(int index, LentProgram program) {
    String id = "worker-" + index;
    RealWorld world = open(id);
    WorkerConfig config =
        new WorkerConfig(
            id,
            id,
            1,
            KEPT_BYTES,
            Machine.UNKNOWN,
            HOT_RECORDS_PER_MS,
            ShuffleTuning.WHOLE_FRAME_BYTES,
            0);
    Loadings jobs = loadingsOf(program);
    // The process has one carrier of detours, which is the real worker's.
    Publishers publishers = new Publishers(world, carrier -> {});
    return new Member(world, world.call(() -> new Worker(world, config, jobs, publishers)), jobs);
  }

  private Loadings loadingsOf(LentProgram program) {
    Loadings jobs = new Loadings(program);
    loadings.add(jobs);
    return jobs;
  }

  /** A node's world, which is closed with the cluster. */
  private RealWorld open(String id) {
    RealWorld world =
        RealWorld.node(access, dir.resolve(id), ANY_PORT, ANY_PORT, failure::complete);
    worlds.add(world);
    return world;
  }
}
