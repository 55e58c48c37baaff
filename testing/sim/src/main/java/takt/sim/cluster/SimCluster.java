package takt.sim.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.base.StoredFormat;
import takt.base.World;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Coordinator;
import takt.engine.coordinator.CoordinatorConfig;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.Leader;
import takt.engine.meta.MetastorePaths;
import takt.engine.protocol.Machine;
import takt.engine.worker.Worker;
import takt.engine.worker.WorkerConfig;
import takt.sim.sink.SimPublishers;
import takt.simworld.SimMachine;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

/** The nodes of one cluster, and what its metastore holds at this instant. */
public final class SimCluster {
  private static final long ASK_TIMEOUT_MS = 5_000;

  private final Simulation sim;
  private final int copies;
  private final SimLoader loader = new SimLoader();
  private final List<SimNode> coordinators = new ArrayList<>();
  private final Map<String, Worker> latestWorkers = new HashMap<>();
  private final List<SimNode> workers = new ArrayList<>();
  private final List<SimNode> all = new ArrayList<>();
  private final Map<String, Coordinator> latestCoordinators = new HashMap<>();

  public SimCluster(Simulation sim, int copies) {
    this.sim = sim;
    this.copies = copies;
  }

  public Simulation sim() {
    return sim;
  }

  public int copies() {
    return copies;
  }

  public SimLoader loader() {
    return loader;
  }

  public SimNode addCoordinator() {
    String id = "c" + coordinators.size();
    CoordinatorConfig config = new CoordinatorConfig(id, "", copies);
    SimNode node =
        add(id, id, world -> latestCoordinators.put(id, new Coordinator(world, config, loader)));
    coordinators.add(node);
    return node;
  }

  public SimNode addWorker(
      String host,
      int lanes,
      long keptBytes,
      Machine machine,
      int hotRecordsPerMs,
      int wholeFrameBytes) {
    WorkerConfig config =
        new WorkerConfig(
            "w" + workers.size(),
            host,
            lanes,
            keptBytes,
            machine,
            hotRecordsPerMs,
            wholeFrameBytes,
            0);
    SimNode node =
        add(
            config.id(),
            host,
            world ->
                latestWorkers.put(
                    requireNonNull(sim.currentMachine()).name(),
                    new Worker(world, config, loader, new SimPublishers(world, loader::sinksOf))));
    workers.add(node);
    return node;
  }

  /** The attempt of a job that a machine runs now, or none. */
  public Fence attemptOn(SimMachine machine, long job) {
    Worker worker = latestWorkers.get(machine.name());
    return worker == null || !machine.isRunning() ? Fence.NONE : worker.attemptOf(job);
  }

  /** Has a worker hand its work over and then end, as on SIGTERM. */
  public void terminate(SimNode worker, Runnable then) {
    SimProcess process = worker.machine().process();
    Runnable end =
        () -> {
          if (process != null && process.isAlive()) {
            worker.machine().kill();
            then.run();
          }
        };
    if (process != null) {
      sim.log("terminate " + worker);
      process
          .loop()
          .execute(
              () ->
                  requireNonNull(latestWorkers.get(worker.id())).handOver(() -> sim.after(0, end)));
    }
  }

  /** Starts a program on a new machine. */
  public SimNode add(String id, String host, Consumer<World> main) {
    SimNode node = new SimNode(sim.addMachine(id), host, main);
    all.add(node);
    node.start();
    return node;
  }

  public List<SimNode> coordinators() {
    return Collections.unmodifiableList(coordinators);
  }

  /** Every worker that was ever added. */
  public List<SimNode> workers() {
    return Collections.unmodifiableList(workers);
  }

  /** Coordinators, workers and clients. */
  public List<SimNode> nodes() {
    return Collections.unmodifiableList(all);
  }

  /** The coordinator that was elected last, whether it still runs or not. */
  public @Nullable SimNode leader() {
    Leader leader = peek(MetastorePaths.LEADER, Leader.FORMAT);
    return coordinators.stream()
        .filter(node -> leader != null && node.id().equals(leader.coordinator().id()))
        .findFirst()
        .orElse(null);
  }

  public long epoch() {
    Leader leader = peek(MetastorePaths.LEADER, Leader.FORMAT);
    return leader == null ? 0 : leader.epoch();
  }

  public Roster roster() {
    Roster roster = peek(MetastorePaths.ROSTER, MetastorePaths.ROSTER_FORMAT);
    return roster == null ? Roster.EMPTY : roster;
  }

  /** A worker that the roster does not list counts as gone. */
  public Roster.Standing standing(SimNode worker) {
    Roster roster = roster();
    int seat = roster.seatOf(worker.id());
    return seat < 0 ? Roster.Standing.GONE : roster.member(seat).standing();
  }

  public @Nullable JobRecord job(String name) {
    return peek(MetastorePaths.job(name), JobRecord.FORMAT);
  }

  /** The head of a job's log, which is empty before its first write. */
  public Head head(String name) {
    JobRecord job = job(name);
    Head head = job == null ? null : peek(MetastorePaths.head(job.id()), Head.FORMAT);
    return head == null ? Head.EMPTY : head;
  }

  /**
   * Puts one request to the leader. The callback comes once, with the answer or a failure, which is
   * a {@link NotLeaderException} if no answer came in time.
   */
  public <T> void ask(
      Function<Admin, CompletableFuture<T>> request,
      BiConsumer<@Nullable T, @Nullable Throwable> answer) {
    SimNode leader = leader();
    Coordinator coordinator = leader == null ? null : latestCoordinators.get(leader.id());
    CompletableFuture<T> result =
        coordinator == null ? new CompletableFuture<>() : request.apply(coordinator.admin()).copy();
    sim.after(ASK_TIMEOUT_MS, () -> result.completeExceptionally(new NotLeaderException()));
    // A future swallows what its callbacks throw, so the answer is an event of its own.
    var unused =
        result.whenComplete(
            (value, failure) -> sim.after(0, () -> answer.accept(value, unwrap(failure))));
  }

  private static @Nullable Throwable unwrap(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  private <M extends Record> @Nullable M peek(String path, StoredFormat<M> format) {
    Metastore.Found found = sim.metastore().peek(path);
    return found == null ? null : format.decode(found.data());
  }
}
