package takt.sim.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.base.World;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.sim.check.HeldResources;
import takt.sim.check.Inventory;
import takt.sim.check.Reader;
import takt.sim.check.RisingEpochs;
import takt.sim.check.Violation;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.simworld.Simulation;

/** A cluster with all checkers attached, and the steps of a run. A broken promise is thrown. */
public final class Trial {
  /** How long a healthy cluster gets for anything but waiting for its input. */
  public static final long PATIENCE_MS = 60_000;

  private static final long LOOK_EVERY_MS = 50;
  private static final long EXPLAINED_MS = 10_000;

  private final Simulation sim;
  private final Shape shape;
  private final SimCluster cluster;
  private final List<Owner> owners = new ArrayList<>();
  private int audits;

  /** Ends the fault that a storm has left. */
  private @Nullable Runnable mending;

  /** Starts a cluster, and runs until all its workers are up. */
  public Trial(Simulation sim, Shape shape) {
    this(sim, shape, 0);
  }

  /** Like that, but each node starts at a random time within a span. */
  public Trial(Simulation sim, Shape shape, long withinMs) {
    this.sim = sim;
    this.shape = shape;
    sim.log(shape.toString());
    cluster = new SimCluster(sim, shape.copies());
    RisingEpochs.watch(sim);
    for (int i = 0; i < shape.coordinators(); i++) {
      cluster.addCoordinator();
    }
    for (int i = 0; i < shape.workers(); i++) {
      addWorker();
    }
    if (withinMs > 0) {
      RandomGenerator random = sim.newRandom();
      for (SimNode node : cluster.nodes()) {
        node.machine().kill();
        sim.after(random.nextLong(withinMs), node::start);
      }
    }
    await(
        () -> cluster.roster().seats(s -> s == Roster.Standing.UP).length == shape.workers(),
        withinMs + PATIENCE_MS,
        () -> "the cluster did not form");
  }

  public Simulation sim() {
    return sim;
  }

  public SimCluster cluster() {
    return cluster;
  }

  public List<Owner> owners() {
    return Collections.unmodifiableList(owners);
  }

  public SimNode addWorker() {
    int index = cluster.workers().size();
    return cluster.addWorker(
        "h" + index / shape.workersPerHost(),
        1 + index % shape.lanes(),
        shape.keptBytes(),
        shape.machine(),
        shape.hotRecordsPerMs(),
        shape.wholeFrameBytes());
  }

  /** Has a user submit a job, and a reader follow it. */
  public Owner submit(SimJob job) {
    sim.log("submit " + job);
    Owner owner = new Owner(cluster, job);
    owners.add(owner);
    return owner;
  }

  /**
   * Runs until every paced job is on schedule again. With one batch in each group of batches, they
   * are too slow to promise that.
   */
  public void catchUp(long limitMs) {
    awaitNone(
        owner -> owner.job().settings().group() != 1 && owner.isLate(),
        limitMs,
        "no catch-up in time: ");
  }

  /** Runs until every job has done what its owner wishes, and has been read to its end. */
  public void finish(long limitMs) {
    awaitNone(owner -> !owner.isContent(), limitMs, "no progress: ");
  }

  /** Has new clients read all output and checkpoints that are left of jobs at rest. */
  public void audit() {
    for (Owner owner : owners) {
      readAll(owner);
      Inventory inventory = new Inventory(owner.ledger());
      runClient(inventory::main, inventory::hasFoundAll, () -> "state is lost: " + inventory);
    }
  }

  /** Has a new client read all output that is left of a job at rest. */
  public void readAll(Owner owner) {
    readFrom(owner, 0);
  }

  void readFrom(Owner owner, long batch) {
    Reader reader = new Reader(owner.ledger(), batch);
    runClient(reader::main, reader::hasReadAll, () -> "committed output is lost: " + reader);
  }

  /** Runs until each running worker has told the leader that all its blocks have all copies. */
  public void awaitAllCopies() {
    sim.runFor(2_000);
    awaitInsight(this::hasAllCopies, 2 * PATIENCE_MS, "lost copies were not made again");
  }

  /** Runs until what a leader says passes a test. */
  private void awaitInsight(Predicate<ClusterView> test, long limitMs, String otherwise) {
    boolean[] passed = {false};
    await(
        () -> {
          cluster.ask(
              Admin::clusterView,
              (clusterView, failure) -> passed[0] |= clusterView != null && test.test(clusterView));
          return passed[0];
        },
        limitMs,
        () -> otherwise);
  }

  /** Deletes every job, and checks that nothing of them stays anywhere. */
  public void cleanUp() {
    owners.forEach(owner -> owner.request(Owner.Wish.DELETE));
    finish(PATIENCE_MS);
    HeldResources leftovers = new HeldResources(cluster);
    runUntil(leftovers::areGone, PATIENCE_MS);
    leftovers.requireGone();
  }

  /** Says that a fault lasts, until {@link #mend} or a job that must wait ends it this way. */
  void goOnWith(Runnable mend) {
    mending = mend;
  }

  void mend() {
    Runnable mend = mending;
    mending = null;
    if (mend != null) {
      mend.run();
    }
  }

  /** Runs until a condition holds, and throws if it does not within the limit. */
  public void await(BooleanSupplier condition, long limitMs, Supplier<String> otherwise) {
    if (!runUntil(condition, limitMs)) {
      String problem = otherwise.get();
      throw new Violation(problem + leadersView());
    }
  }

  /**
   * Runs until no job is behind. If all that are must wait for the host that a lasting fault keeps
   * away, that host comes back, and they get their time anew.
   */
  private void awaitNone(Predicate<Owner> isBehind, long limitMs, String otherwise) {
    BooleanSupplier none = () -> owners.stream().noneMatch(isBehind);
    Supplier<List<Owner>> behind = () -> owners.stream().filter(isBehind).toList();
    if (runUntil(none, limitMs)) {
      return;
    }
    List<Owner> waiters = behind.get();
    Predicate<Owner> lacksHost = owner -> SecondHostWait.holdsUp(owner, cluster);
    Predicate<Owner> lacksMemory = owner -> MemoryWait.mayHoldUp(owner, shape);
    if (mending == null || !waiters.stream().allMatch(lacksHost.or(lacksMemory))) {
      throw new Violation(otherwise + waiters + leadersView());
    }
    for (Owner waiter : waiters) {
      sim.log(waiter.job().name() + " may have to wait for what is away");
      awaitInsight(
          view ->
              lacksHost.test(waiter)
                  ? SecondHostWait.isExplained(waiter, view)
                  : MemoryWait.isExplained(waiter, view),
          EXPLAINED_MS,
          otherwise + waiter + ", and the leader does not say that it lacks a host or memory");
    }
    mend();
    await(none, limitMs, () -> otherwise + behind.get());
  }

  private void runClient(Consumer<World> main, BooleanSupplier done, Supplier<String> otherwise) {
    String id = "a" + audits++;
    SimNode node = cluster.add(id, id, main);
    await(done, PATIENCE_MS, otherwise);
    node.machine().kill();
  }

  private boolean runUntil(BooleanSupplier condition, long limitMs) {
    for (long endMs = sim.millis() + limitMs; !condition.getAsBoolean(); ) {
      if (sim.millis() >= endMs) {
        return false;
      }
      sim.runFor(LOOK_EVERY_MS);
    }
    return true;
  }

  private String leadersView() {
    StringBuilder view = new StringBuilder();
    cluster.ask(
        Admin::clusterView,
        (clusterView, failure) -> {
          if (clusterView != null) {
            clusterView
                .jobs()
                .forEach(job -> view.append("; the leader waits for: " + job.waitingFor()));
            clusterView.heartbeats().values().forEach(heartbeat -> sim.log(heartbeat.toString()));
          }
        });
    sim.runFor(1);
    return view.toString();
  }

  /** Until the leader has noticed a death, the others count on the dead worker's copies. */
  private boolean hasAllCopies(ClusterView clusterView) {
    return cluster.workers().stream()
            .allMatch(worker -> worker.machine().isRunning() || !cluster.standing(worker).answers())
        && clusterView.roster().equals(cluster.roster())
        && clusterView.roster().members().stream()
            .filter(member -> member.standing().answers())
            .map(member -> clusterView.heartbeats().get(member.id()))
            .allMatch(
                heartbeat ->
                    heartbeat != null
                        && heartbeat.rosterVersion() == clusterView.roster().version()
                        && heartbeat.disk().blocksShort() == 0);
  }
}
