package takt.sim.scenario;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.simworld.SimDisk;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/**
 * Strikes a cluster with faults at random, and undoes each after a while. Faults overlap, and often
 * come just after one another, to hit a recovery.
 *
 * <p>Takt survives the loss of any one disk at any moment, if it keeps two copies or more. So one
 * worker is <em>doomed</em>: its disk alone is damaged, old or empty, as often as chance has it.
 */
final class Storm {
  static final long COORDINATOR_SKEW_MS = 3_000;

  private static final long LONGEST_FAULT_MS = 12_000;
  private static final long WORKER_SKEW_MS = 86_400_000;

  private final Trial trial;
  private final Simulation sim;
  private final SimCluster cluster;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final long meanGapMs;
  private final long endMs;
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private final List<SimNode> retired = new ArrayList<>();
  private final List<SimDisk.Snapshot> oldDisks = new ArrayList<>();
  private final @Nullable SimNode doomed;
  private final int founders;
  private @Nullable Namesakes namesakes;
  private long strikes;
  private long hungUntilMs;
  private boolean aiming;
  private boolean awaitsPairs;
  private boolean over;

  Storm(Trial trial, List<Fault> faults, long meanGapMs, long endMs) {
    this.endMs = endMs;
    this.trial = trial;
    this.faults = faults;
    this.meanGapMs = meanGapMs;
    sim = trial.sim();
    cluster = trial.cluster();
    network = sim.network();
    random = sim.newRandom();
    founders = cluster.workers().size();
    doomed = cluster.copies() > 1 && founders > 1 ? worker() : null;
    sim.log("a storm of " + faults + ", about every " + meanGapMs + " ms; doomed: " + doomed);
    if (!faults.isEmpty()) {
      sim.metastore().observe((writer, changes) -> aim(changes));
      scheduleNext();
    }
  }

  /**
   * Undoes every fault, and waits for hung disks. A cluster that can do without may be left with a
   * dead link, or with a {@link Scar} on its doomed worker or its leader.
   *
   * @return what ends that too
   */
  Runnable end() {
    sim.log("the storm ends");
    over = true;
    if (namesakes != null) {
      namesakes.end();
    }
    List.copyOf(undos).forEach(this::undo);
    cluster.nodes().forEach(node -> node.machine().disk().cancelInterruption());
    cluster.nodes().forEach(SimNode::start);
    trial.owners().forEach(owner -> owner.job().log().addPartitions(1 << 16));
    Runnable mend = maybeLeaveScar();
    sim.runFor(Math.max(0, hungUntilMs - sim.millis()));
    return mend;
  }

  private Runnable maybeLeaveScar() {
    List<SimNode> staying = cluster.workers().stream().filter(w -> !retired.contains(w)).toList();
    Scar scar = Pick.of(random, Scar.values());
    int choice = random.nextInt(6);
    if (choice <= 1 && doomed != null && staying.size() > 2) {
      return scar.inflict(trial, doomed);
    } else if (choice == 2 && cluster.coordinators().size() > 1) {
      return scar.inflict(trial, leader());
    } else if (choice == 3 && staying.size() > 2) {
      return network.cut(Pick.from(random, staying).machine(), Pick.from(random, staying).machine())
          ::heal;
    }
    return () -> {};
  }

  private void scheduleNext() {
    long turn = strikes;
    aiming = random.nextInt(3) == 0;
    long gapMs =
        random.nextInt(5) == 0 ? Pick.scaled(random, 1, 400) : random.nextLong(2 * meanGapMs);
    sim.after(gapMs, () -> strikeOnce(turn));
  }

  /** A recovery takes milliseconds, so chance alone would seldom hit one. */
  private void aim(List<Metastore.Change> changes) {
    if (aiming && changes.stream().anyMatch(Storm::startsRecovery)) {
      aiming = false;
      long turn = strikes;
      sim.afterMicros(Pick.scaled(random, 200, 100_000), () -> strikeOnce(turn));
    }
  }

  private static boolean startsRecovery(Metastore.Change change) {
    return change instanceof Metastore.Update update
        && (update.path().startsWith(MetastorePaths.JOBS)
            || update.path().equals(MetastorePaths.LEADER));
  }

  private void strikeOnce(long turn) {
    if (!over && turn == strikes) {
      strikes++;
      if (Scenario.changesAddresses(sim.seed()) && random.nextInt(3) == 0) {
        later(Pick.of(random, AddressChanges.values()).strike(cluster, random));
      }
      strike(Pick.from(random, faults));
      scheduleNext();
    }
  }

  private void strike(Fault fault) {
    sim.log("fault: " + fault);
    SimNode worker = worker();
    SimMachine any = node().machine();
    SimDisk disk = worker.machine().disk();
    Owner owner = Pick.from(random, trial.owners());
    SimLog log = owner.job().log();
    switch (fault) {
      case KILL_WORKER -> kill(worker);
      case RESTART_WORKER -> cluster.terminate(worker, worker::start);
      case KILL_LEADER -> kill(leader());
      case KILL_WORKER_AND_LEADER -> List.of(worker, leader()).forEach(this::kill);
      case STRIKE_A_PAIR -> strikeAPair();
      case KILL_READER -> cluster.nodes().stream().filter(this::isReader).forEach(this::kill);
      case FREEZE -> during(any::freeze, any::thaw);
      case FREEZE_LEADER -> during(leader().machine()::freeze, leader().machine()::thaw);
      case LOSE_POWER -> losePower(List.of(node()));
      case LOSE_POWER_IN_A_WRITE ->
          disk.interruptAfter(
              random.nextInt(6),
              () -> losePower(Pick.of(random, List.of(worker), cluster.nodes())));
      case LOSE_HOST ->
          losePower(
              cluster.workers().stream().filter(w -> w.host().equals(worker.host())).toList());
      case LOSE_POWER_EVERYWHERE -> losePower(cluster.nodes());
      case ISOLATE -> isolate(any);
      case PARTITION -> partition(true);
      case PARTITION_ONE_WAY -> partition(false);
      case DEAD_LINK -> later(network.cut(worker.machine(), any)::heal);
      case STALL_LINKS -> network.stall(any, someMachines());
      case RESET_LINKS -> someMachines().forEach(other -> network.reset(any, other));
      case LOSE_MESSAGES ->
          during(
              () -> network.setLoss(Pick.of(random, 0.001, 0.02, 0.2)), () -> network.setLoss(0));
      case DELAY_MESSAGES ->
          during(
              () -> network.setStraggling(Pick.of(random, 0.002, 0.05)),
              () -> network.setStraggling(0));
      case SLOW_WORKER ->
          worker.machine().slowDown((double) factor(), later(() -> worker.machine().slowDown(1)));
      case STUTTER -> later(worker.machine().stutter(Pick.of(random, 150, 400, 600), 100));
      case SLOW_DISK -> during(() -> disk.slowDown((double) factor()), () -> disk.slowDown(1));
      case HUNG_DISK -> hang(worker);
      case FULL_DISK -> fill(worker);
      case DAMAGED_DISK, OLD_DISK, EMPTY_DISK -> loseDisk(fault);
      case SKEW_CLOCK -> skew(node());
      case METASTORE_DOWN ->
          during(() -> sim.metastore().setDown(true), () -> sim.metastore().setDown(false));
      case METASTORE_CUT -> cutFromMetastore(Pick.of(random, any, leader().machine()));
      case METASTORE_TURBULENCE ->
          during(
              () -> sim.metastore().setTurbulence(Pick.of(random, 0.02, 0.1, 0.4)),
              () -> sim.metastore().setTurbulence(0));
      case WRONG_METASTORE -> mislead();
      case WRONG_CLOCK_AT_START -> restartWithWrongClock();
      case REUSE_NAME -> reuseName();
      case JOIN -> join();
      case RETIRE -> retire(worker);
      case SET_PARAMETER ->
          owner
              .job()
              .workload()
              .someParameter(random)
              .ifPresent(value -> owner.setParameter(value.getKey(), value.getValue()));
      case STOP ->
          during(() -> owner.request(Owner.Wish.STOP), () -> owner.request(Owner.Wish.RUN));
      case CANCEL ->
          during(() -> owner.request(Owner.Wish.CANCEL), () -> owner.request(Owner.Wish.RUN));
      case UPGRADE -> owner.upgrade();
      case OVERLOAD ->
          log.setOverload(
              Math.min(100, log.intervalMs()) * 1_000_000, later(() -> log.setOverload(0)));
      case FLAKY_LOG -> during(() -> log.setFlaky(true), () -> log.setFlaky(false));
      case LOG_CUT -> later(log.cutOff(worker.machine()));
      case ADD_PARTITIONS -> log.addPartitions(1 + random.nextInt(3));
    }
  }

  /** Both members of a place at the same instant, in every job that has pairs, once one has. */
  private void strikeAPair() {
    cluster.ask(
        Admin::clusterView,
        (view, failure) -> {
          List<ClusterView.Job> paired =
              view == null || over
                  ? List.of()
                  : view.jobs().stream().filter(job -> !job.pairs().isEmpty()).toList();
          for (ClusterView.Job job : paired) {
            List<String> pair = Pick.from(random, job.pairs());
            sim.log("the pair " + pair + " is struck");
            cluster.workers().stream()
                .filter(worker -> pair.contains(worker.id()))
                .forEach(this::stopSomehow);
          }
          if (paired.isEmpty() && !awaitsPairs) {
            awaitsPairs = true;
            sim.after(
                random.nextLong(1, 600),
                () -> {
                  awaitsPairs = false;
                  if (!over) {
                    strikeAPair();
                  }
                });
          }
        });
  }

  private void stopSomehow(SimNode worker) {
    SimMachine machine = worker.machine();
    switch (random.nextInt(5)) {
      case 0 -> kill(worker);
      case 1 -> during(machine::freeze, machine::thaw);
      case 2 -> isolate(machine);
      case 3 -> cutFromMetastore(machine);
      default -> losePower(List.of(worker));
    }
  }

  private void kill(SimNode node) {
    during(node.machine()::kill, node::start);
  }

  private void losePower(List<SimNode> nodes) {
    for (SimNode node : nodes) {
      during(node.machine()::losePower, node::start);
    }
  }

  private void isolate(SimMachine machine) {
    SimNetwork.Cut cut = network.isolate(List.of(machine));
    sim.metastore().setReachable(machine, false);
    later(
        () -> {
          cut.heal();
          sim.metastore().setReachable(machine, true);
        });
  }

  private void partition(boolean bothWays) {
    List<SimMachine> some = someMachines();
    List<SimMachine> others = new ArrayList<>(sim.machines());
    others.removeAll(Set.copyOf(some));
    if (bothWays) {
      later(network.cut(some, others)::heal);
    } else {
      later(
          (random.nextBoolean() ? network.cutOneWay(some, others) : network.cutOneWay(others, some))
              ::heal);
    }
  }

  private void cutFromMetastore(SimMachine machine) {
    during(
        () -> sim.metastore().setReachable(machine, false),
        () -> sim.metastore().setReachable(machine, true));
  }

  private void hang(SimNode worker) {
    long durationMs = durationMs();
    sim.log("the disk of " + worker + " hangs for " + durationMs + " ms");
    worker.machine().disk().hang(durationMs);
    hungUntilMs = Math.max(hungUntilMs, sim.millis() + durationMs);
  }

  private void fill(SimNode worker) {
    SimDisk disk = worker.machine().disk();
    sim.log("the disk of " + worker + " fills up");
    during(
        () -> disk.setCapacity(disk.usedBytes() + random.nextLong(2_000)),
        () -> disk.setCapacity(Long.MAX_VALUE));
  }

  private void loseDisk(Fault fault) {
    if (doomed == null) {
      return;
    }
    SimDisk disk = doomed.machine().disk();
    if (fault == Fault.DAMAGED_DISK) {
      disk.damage();
      return;
    }
    oldDisks.add(disk.snapshot());
    if (fault == Fault.EMPTY_DISK) {
      kill(doomed);
      disk.wipe();
    } else if (oldDisks.size() > 1) {
      kill(doomed);
      disk.restore(Pick.from(random, oldDisks));
    }
  }

  private void skew(SimNode node) {
    long mostMs = cluster.coordinators().contains(node) ? COORDINATOR_SKEW_MS : WORKER_SKEW_MS;
    node.machine().skewClock(Pick.of(random, -1, 1) * Pick.scaled(random, 10, mostMs));
  }

  /** Starts one node, or all, with an empty or a foreign metastore. */
  private void mislead() {
    WrongMetastore kind = Pick.of(random, WrongMetastore.values());
    for (SimNode node : Pick.of(random, List.of(node()), List.of(leader()), cluster.nodes())) {
      later(kind.strike(sim, node));
    }
  }

  /**
   * Ends all coordinators, and starts one alone with a clock that is hours off. Only most nodes can
   * put it right, so the fault needs two workers, and no other that skews clocks.
   */
  private void restartWithWrongClock() {
    if (founders < 2 || faults.contains(Fault.SKEW_CLOCK)) {
      return;
    }
    cluster.coordinators().forEach(this::kill);
    SimNode first = cluster.coordinators().get(0);
    first.machine().skewClock(Pick.of(random, -1, 1) * Pick.scaled(random, 60_000, WORKER_SKEW_MS));
    first.start();
    later(() -> first.machine().skewClock(0));
  }

  private void reuseName() {
    namesakes = namesakes == null ? new Namesakes(cluster) : namesakes;
    namesakes.renew();
  }

  private void join() {
    if (cluster.workers().size() < founders + 3) {
      trial.addWorker();
    }
  }

  /**
   * To retire a worker that is down is to give up its disk, and any worker may be down by the time
   * the leader hears the request. So only the doomed one retires, and two others must stay.
   */
  private void retire(SimNode worker) {
    SimNode leaving = faults.stream().anyMatch(Storm::stopsWorkers) ? doomed : worker;
    if (leaving != null && founders - retired.size() > 2 && !retired.contains(leaving)) {
      sim.log("retire " + leaving);
      retired.add(leaving);
      cluster.ask(admin -> admin.retire(leaving.id()), (none, failure) -> {});
    }
  }

  private static boolean stopsWorkers(Fault fault) {
    return fault.compareTo(Fault.JOIN) < 0;
  }

  private void during(Runnable fault, Runnable undo) {
    fault.run();
    later(undo);
  }

  /** Returns the time by which the fault is undone. */
  private long later(Runnable undo) {
    long durationMs = durationMs();
    undos.add(undo);
    sim.after(durationMs, () -> undo(undo));
    return Math.min(endMs, sim.millis() + durationMs);
  }

  private void undo(Runnable undo) {
    if (undos.remove(undo)) {
      undo.run();
    }
  }

  private long durationMs() {
    return Pick.scaled(random, 30, LONGEST_FAULT_MS);
  }

  private long factor() {
    return Pick.scaled(random, 3, 300);
  }

  private SimNode worker() {
    return Pick.from(random, cluster.workers());
  }

  private SimNode node() {
    return Pick.from(random, cluster.nodes());
  }

  private boolean isReader(SimNode node) {
    return !cluster.workers().contains(node) && !cluster.coordinators().contains(node);
  }

  private SimNode leader() {
    SimNode leader = cluster.leader();
    return leader != null ? leader : cluster.coordinators().get(0);
  }

  private List<SimMachine> someMachines() {
    double share = Pick.of(random, 1.5 / sim.machines().size(), 0.25, 0.5);
    return sim.machines().stream().filter(machine -> random.nextDouble() < share).toList();
  }
}
