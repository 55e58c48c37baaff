package takt.server.node;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.coordinator.Coordinator;
import takt.engine.coordinator.CoordinatorConfig;
import takt.engine.job.JobSpec;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.meta.TolerantJobs;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Machine;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.kafka.Detours;
import takt.kafka.ingest.IndexFolders;
import takt.platform.Access;
import takt.platform.Cores;
import takt.platform.HostAndPort;
import takt.platform.JobEnds;
import takt.platform.Kernels;
import takt.platform.RealWorld;
import takt.platform.SetupException;
import takt.platform.Termination;
import takt.platform.metastore.MemberProbe;
import takt.server.http.HealthPort;
import takt.server.http.HttpApi;
import takt.server.job.Loader;
import takt.server.publish.Publishers;
import takt.server.rehearsal.Rehearsal;
import takt.server.rehearsal.Rehearsals;
import takt.server.tunnel.Tunnels;

/**
 * Starts workers and coordinators on the real world. They go on after the call, on daemon threads,
 * and may be ended at any moment. On SIGTERM a worker hands its work over first.
 */
public final class Nodes {
  private static final Logger LOG = LoggerFactory.getLogger(Nodes.class);
  private static final long KEPT_BYTES_A_LANE = 1L << 30;

  /** Less than systemd waits before it kills a process. */
  private static final long LONGEST_HANDOVER_MS = 60_000;

  private static final int WORKER_ROUNDS = 21;
  private static final int COORDINATOR_ROUNDS = 3;
  private static final long LONGEST_REHEARSAL_MS = 120_000;

  /** A job that comes sooner may wait for this much of a worker's rehearsal. */
  private static final long LEAST_REHEARSAL_MS = 15_000;

  /** Enough to load and link all of the engine, which matters most. */
  private static final long SHORT_REHEARSAL_MS = 6000;

  /** A new worker looks for many others on its machine for a minute. */
  private static final long LOOK_FOR_MANY_MS = 2000;

  private static final int LOOKS_FOR_MANY = 30;

  /** When a node runs a {@link Rehearsal}. */
  public enum Rehearsing {
    AT_ITS_START,
    FOR_A_HEAVY_JOB,
    NEVER
  }

  /** Who a node is, and where. */
  public record Place(
      Access access,
      String id,
      Path dir,
      HostAndPort listen,
      HostAndPort advertised,
      Rehearsing rehearsing) {
    private Rehearsals rehearsals() {
      return new Rehearsals(access, dir.resolve("rehearsal"));
    }

    private RealWorld open() {
      Thread.setDefaultUncaughtExceptionHandler(Nodes::threadDied);
      return RealWorld.node(access, dir, listen, advertised, RealWorld::halt);
    }

    private Loader loader(Loader.Rehearser rehearser) {
      Path scratch = dir.resolve("scratch");
      FileUtils.deleteQuietly(scratch.toFile()); // The jars of the process before.
      return new Loader(scratch, rehearser, access);
    }
  }

  private Nodes() {}

  /** The file in which a worker's process tells its incarnation, as the roster will show it. */
  public static Path incarnationFile(Path dir) {
    return dir.resolve("incarnation");
  }

  /**
   * A trace shows where each batch's time goes on each worker. It is off because it writes about 10
   * kB a second for each job, which nobody reads in ordinary use. Turn it on when {@code takt
   * explain} does not say enough. See journal/measurements/where-the-time-goes.md.
   */
  private static boolean traces() {
    String asked = System.getenv().getOrDefault("TAKT_TRACE", "");
    return switch (asked) {
      case "", "off" -> false;
      case "on" -> true;
      default -> throw new SetupException("TAKT_TRACE is '" + asked + "'; use on or off");
    };
  }

  public static HealthPort.Check startWorker(Place place, String host, int lanes)
      throws IOException {
    OneCoreCompiling.lowerOptimizer();
    boolean traces = traces();
    RealWorld world = place.open();
    if (traces) {
      world.traceTo(place.dir.resolve("trace"));
    }
    // The rest is for frames in flight, blocks on their way to disk, and a second job.
    long keptBytes = Math.min(KEPT_BYTES_A_LANE * lanes, PlatformDependent.maxDirectMemory() / 3);
    Machine machine = new Machine(Cores.allowed(), Runtime.getRuntime().maxMemory(), Kernels.own());
    NodeFolder folder = new NodeFolder(place.dir);
    WorkerConfig config =
        new WorkerConfig(place.id, host, lanes, keptBytes, machine).after(folder.incarnation());
    Rehearsals rehearsals = place.rehearsals();
    CompletableFuture<Worker> started = new CompletableFuture<>();
    Loader loader =
        place.loader(
            place.rehearsing == Rehearsing.AT_ITS_START
                ? spec -> rehearseJob(rehearsals, world, started.join(), spec)
                : Loader.Rehearser.NONE);
    Publishers publishers = new Publishers(world, Detours::offer);
    Worker worker = world.call(() -> new Worker(world, config, loader, publishers));
    started.complete(worker);
    Termination.onSignal(() -> handOverAndExit(world, worker));
    JobEnds.watch((job, how) -> world.loop().execute(() -> worker.endedBy(job, how)));
    world.loop().execute(new HeapGuard(world, lanes, worker.stateRoom(), worker::shedJob)::watch);
    LongPredicate isNeeded =
        ms ->
            world.call(worker::isSpare)
                || world.call(ms < LEAST_REHEARSAL_MS ? worker::isReadyForAJob : worker::hasJobs);
    if (place.rehearsing == Rehearsing.FOR_A_HEAVY_JOB) {
      world.onRehearsalWanted(
          () ->
              rehearseEngine(
                  rehearsals,
                  world,
                  WORKER_ROUNDS,
                  worker.hasJobs()
                      ? ms -> ms > SHORT_REHEARSAL_MS
                      : isNeeded.or(ms -> !world.call(worker::isOneOfManyWithOwnCores))));
      world.loop().execute(() -> rehearseOnceAmongMany(world, worker, LOOKS_FOR_MANY));
    } else if (place.rehearsing == Rehearsing.AT_ITS_START) {
      HeapToucher.start(() -> world.call(worker::hasJobs));
      rehearseEngine(rehearsals, world, WORKER_ROUNDS, isNeeded);
    }
    world.loop().execute(() -> TolerantJobs.log(new Scope(world)));
    Tidier.start(() -> world.isRehearsing() || world.call(worker::hasJobs));
    LOG.info("{} listens on {}, with {} lanes", place.id, world.network().address(), lanes);
    world.onceJoined(() -> folder.noteIncarnation(worker.incarnation()));
    // No sooner, since little of the code of a start runs again.
    world.onceJoined(() -> OneCoreCompiling.begin(place.dir));
    return new HealthPort.Check(
        world.loop(), () -> worker.isUp() ? "" : "no leading coordinator has listed it as up");
  }

  /**
   * Many workers that all begin when a heavy job comes get through a handful of batches. See
   * journal/decisions/a-crowded-start.md.
   */
  private static void rehearseOnceAmongMany(RealWorld world, Worker worker, int looks) {
    if (looks == 0 || worker.hasJobs()) {
      return;
    }
    world
        .loop()
        .schedule(
            LOOK_FOR_MANY_MS,
            () -> {
              if (!worker.hasJobs() && worker.isOneOfManyWithOwnCores()) {
                world.wantRehearsal();
              } else {
                rehearseOnceAmongMany(world, worker, looks - 1);
              }
            });
  }

  private static void rehearseEngine(
      Rehearsals rehearsals, RealWorld world, int rounds, LongPredicate isOverAfterMs) {
    world.setRehearsing(true);
    var unused =
        rehearsals
            .ofEngine(rounds, isOverAfterMs.or(ms -> ms > LONGEST_REHEARSAL_MS))
            .whenComplete((batches, failure) -> world.setRehearsing(false));
  }

  /** It would take the cores of any job that runs here, so it ends when one does. */
  private static Optional<Future<?>> rehearseJob(
      Rehearsals rehearsals, RealWorld world, Worker worker, JobSpec spec) {
    if (worker.isReadyForAJob() || !Rehearsals.suit(spec)) {
      return Optional.empty();
    }
    return Optional.of(
        rehearsals.ofJob(
            spec,
            ms -> ms > WarmUpTuning.REHEARSAL_LIMIT_MS || world.call(worker::isReadyForAJob)));
  }

  /** Keeps its own time, in case the loop hangs. */
  private static void handOverAndExit(RealWorld world, Worker worker) {
    LOG.info("Handing over, since SIGTERM has come");
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    world.loop().execute(() -> worker.handOver(() -> over.complete(true)));
    boolean isInTime =
        over.completeOnTimeout(false, LONGEST_HANDOVER_MS, TimeUnit.MILLISECONDS).join();
    LOG.info("Stopping{}", isInTime ? "" : ", though not all work is handed over");
    RealWorld.exit(0);
  }

  /** A node cannot tell what it lacks once the heap has ended one of its threads. */
  private static void threadDied(Thread thread, Throwable cause) {
    if (cause instanceof OutOfMemoryError) {
      RealWorld.halt(cause);
    }
    LOG.error("Thread {} has ended", thread.getName(), cause);
  }

  /** The HTTP API is on the port after the node's own. */
  public static HealthPort.Check startCoordinator(Place place) throws IOException {
    boolean hasServed = new NodeFolder(place.dir).isOfAnEarlierRelease();
    RealWorld world = place.open();
    world.rememberKeysIn(place.dir);
    IndexFolders.keepIn(place.dir.resolve("request-keys"));
    HttpApi http =
        HttpApi.bind(
            place.access,
            place.id,
            place.listen.host(),
            place.advertised.host(),
            place.listen.port() + 1);
    http.client().recallKeysFrom(place.dir);
    CoordinatorConfig config =
        new CoordinatorConfig(place.id, http.url(), place.access.replicas(), hasServed);
    Loader loader = place.loader(Loader.Rehearser.NONE);
    Coordinator coordinator = world.call(() -> new Coordinator(world, config, loader));
    JobEnds.watch((job, how) -> world.loop().execute(() -> coordinator.endedBy(job, how)));
    MemberProbe.watchDisks(
        place.access, disks -> world.loop().execute(() -> coordinator.metastoreDisksAre(disks)));
    world.loop().execute(() -> new Tunnels(world, coordinator.messenger()));
    http.start(coordinator.admin());
    world.loop().execute(() -> TolerantJobs.log(new Scope(world)));
    // Beside a job, it could take the cores of a metastore member that every commit waits for.
    world
        .loop()
        .execute(
            () ->
                new MetastoreCalls(new Scope(world))
                    .list(
                        MetastorePaths.JOBS,
                        jobs -> {
                          if (jobs.isEmpty() && place.rehearsing == Rehearsing.AT_ITS_START) {
                            rehearseEngine(
                                place.rehearsals(), world, COORDINATOR_ROUNDS, ms -> false);
                          }
                        }));
    LOG.info("{} listens on {} and {}", place.id, world.network().address(), http.url());
    return new HealthPort.Check(world.loop(), () -> "", http::whyCutOff);
  }
}
