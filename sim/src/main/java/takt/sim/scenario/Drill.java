package takt.sim.scenario;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/**
 * The fraud job with all defaults on many one-core machines that behave as rented ones did when
 * measured: messages cost time, new links are slow, a few machines are slow, and clocks differ. It
 * reports what each of a series of faults costs.
 */
public final class Drill {
  /** From the last worker's arrival to the job's start. */
  private static final long IDLE_MS = 15_000;

  private static final long MESSAGE_MICROS = 400;
  private static final double SLOW_SHARE = 0.01;
  private static final double SLOW_FACTOR = 2.5;
  private static final int RECORDS_A_BATCH = 2;

  /** About what a worker's 667 events a batch take, at 4 million a second on 600. */
  private static final long BATCH_NANOS = 2_000_000;

  private static final long ON_TIME_FOR_MS = 1_500;
  private static final long STALL_EVERY_MS = 500;

  /** What a drill can do. */
  public enum Event {
    /** Nothing, for 3 s. */
    CALM,
    /** For 10 s, a quarter of some machine's links stall twice a second. */
    STALLS,
    /** All machines freeze for 4 s, and the catch-up is counted from their waking. */
    BACKLOG,
    KILL,
    FREEZE,
    /** One machine stands still once, for 600 ms. */
    PAUSE,
    /** One machine stands still for 400 ms in every 500, and 10 s pass. */
    STUTTER,
    CUT_OFF,
    KILL_TEN,
    FREEZE_TEN,
    /** One host loses power. */
    HOST,
    /** The leading coordinator is cut off for 5 s. */
    LEADER,
    /** All the workers that were struck start again, and 10 s pass. */
    RETURN
  }

  private final Simulation sim;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final Trial trial;
  private final SimCluster cluster;
  private final List<SimNode> struck = new ArrayList<>();
  private final List<Runnable> stutters = new ArrayList<>();
  private final DrillMeter meter;

  /** Starts the cluster's nodes in any order. */
  public Drill(Simulation sim, Shape shape, long startWithinMs, Consumer<String> out) {
    this.sim = sim;
    this.out = out;
    int workers = shape.workers();
    random = sim.newRandom();
    sim.network().setLatency(300, 700);
    sim.network().setMessageCost(MESSAGE_MICROS);
    sim.network().makeLinksCold();
    trial = new Trial(sim, shape, startWithinMs);
    cluster = trial.cluster();
    cluster.nodes().forEach(node -> node.machine().skewClock(random.nextLong(-50, 51)));
    for (int i = 0; i < workers * SLOW_SHARE; i++) {
      sound().machine().slowDown(SLOW_FACTOR);
    }
    meter = new DrillMeter(cluster);
    out.accept(
        workers
            + " workers are up after "
            + sim.millis()
            + " ms, in roster "
            + cluster.roster().version());
    sim.runFor(IDLE_MS);
    meter.reset();
  }

  /** Starts the job, and strikes each time that it is on time again. */
  public void run(List<Event> events, Settings.Twin twin) {
    Traffic traffic = Traffic.steady(cluster.workers().size(), 1_000_000, RECORDS_A_BATCH);
    SimLog log = new SimLog(sim, SimLog.Kind.PACED, traffic, 100, sim.seed());
    log.setCost(BATCH_NANOS / RECORDS_A_BATCH);
    CommitJudge ledger =
        trial
            .submit(
                new SimJob("fraud", new Fraud(100_000), log, Settings.DEFAULT.withTwin(twin), 0))
            .ledger();
    ledger.allowClockError(150);
    ledger.onCommit(meter::committed);
    report("start");
    for (Event event : events) {
      strike(event);
      report(event.toString());
    }
  }

  private void report(String name) {
    trial.await(
        () -> meter.onTimeForMs() >= ON_TIME_FOR_MS,
        Trial.PATIENCE_MS,
        () -> name + ": no catch-up: " + trial.owners() + "; " + meter.report());
    long wronged =
        cluster.workers().stream()
            .filter(node -> !struck.contains(node) && cluster.standing(node) != Roster.Standing.UP)
            .count();
    out.accept(name + ": " + meter.report() + "; " + wronged + " sound workers are out");
    meter.reset();
  }

  private void strike(Event event) {
    switch (event) {
      case CALM -> sim.runFor(3_000);
      case STALLS -> {
        for (int i = 0; i < 10_000 / STALL_EVERY_MS; i++) {
          sim.network()
              .stall(
                  sound().machine(),
                  sim.machines().stream().filter(m -> random.nextInt(4) == 0).toList());
          sim.runFor(STALL_EVERY_MS + random.nextLong(-50, 51));
        }
      }
      case BACKLOG -> {
        List<SimMachine> sound =
            cluster.nodes().stream()
                .filter(node -> !struck.contains(node))
                .map(SimNode::machine)
                .toList();
        sound.forEach(SimMachine::freeze);
        sim.runFor(4_000);
        sound.forEach(SimMachine::thaw);
        meter.reset();
      }
      case KILL -> strike(1, SimMachine::kill);
      case FREEZE -> strike(1, SimMachine::freeze);
      case PAUSE -> {
        SimMachine machine = sound().machine();
        machine.freeze();
        sim.runFor(600);
        machine.thaw();
      }
      case STUTTER -> {
        strike(1, machine -> stutters.add(machine.stutter(400, 100)));
        sim.runFor(10_000);
      }
      case CUT_OFF -> strike(1, machine -> sim.network().isolate(List.of(machine)));
      case KILL_TEN -> strike(10, SimMachine::kill);
      case FREEZE_TEN -> strike(10, SimMachine::freeze);
      case HOST -> {
        String host = sound().host();
        cluster.workers().stream()
            .filter(node -> node.host().equals(host))
            .forEach(node -> strike(node, SimMachine::losePower));
      }
      case LEADER -> {
        SimMachine leader = requireNonNull(cluster.leader()).machine();
        Runnable heal = sim.network().isolate(List.of(leader))::heal;
        sim.metastore().setReachable(leader, false);
        sim.runFor(5_000);
        heal.run();
        sim.metastore().heal();
      }
      case RETURN -> {
        sim.network().heal();
        stutters.forEach(Runnable::run);
        stutters.clear();
        struck.forEach(node -> node.machine().kill());
        struck.forEach(SimNode::start);
        struck.clear();
        sim.runFor(10_000);
      }
    }
  }

  private void strike(int workers, Consumer<SimMachine> fault) {
    for (int i = 0; i < workers; i++) {
      strike(sound(), fault);
    }
  }

  private void strike(SimNode worker, Consumer<SimMachine> fault) {
    struck.add(worker);
    fault.accept(worker.machine());
  }

  private SimNode sound() {
    return Pick.from(
        random, cluster.workers().stream().filter(node -> !struck.contains(node)).toList());
  }
}
