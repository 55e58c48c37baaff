package takt.sim.drill;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.runtime.Splitting;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.cost.ChargedLane;
import takt.sim.cost.RecordScale;
import takt.sim.input.SimLog;
import takt.sim.scenario.Owner;
import takt.sim.scenario.Shape;
import takt.sim.scenario.Sinks;
import takt.sim.scenario.Trial;
import takt.sim.sink.SimSink;
import takt.sim.workload.SkewedFraud;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.simworld.Work;

/**
 * The fraud job on machines whose work has a cost. It reports what each of a series of events does
 * to the job. Every batch is checked as in a storm.
 */
public final class Drill {
  /** From the last worker's arrival to the job's start, in which links open. */
  private static final long IDLE_MS = 8_000;

  private static final long ON_TIME_FOR_MS = 1_500;
  private static final long STALL_EVERY_MS = 500;
  private static final long FAULT_EVERY_MS = 13_000;
  private static final long PAUSE_MS = 2_000;
  private static final long PAUSE_EVERY_MS = 9_000;
  private static final int RECORDS_A_LANE = 8;
  private static final int KAFKA_PARTITIONS = 48;
  private static final long PUBLISHER_BYTES = 256 << 20;

  /** What a drill can do. */
  public enum Event {
    /** Nothing, for {@code --seconds}. */
    CALM,
    /** The surge's rate and hot merchant, for as long. */
    SURGE,
    /** The same, and meanwhile a worker freezes for 2 s in every 9. */
    ROUGH_SURGE,
    /**
     * A kill, a freeze, ten frozen and a kill, 13 s apart, whether the job has caught up or not.
     */
    FAULTS,
    /** For 10 s, a quarter of some machine's links stall twice a second. */
    STALLS,
    /** All machines freeze for 4 s, and the catch-up is counted from their waking. */
    BACKLOG,
    KILL,
    /** The worker that has worked the most is killed: a publisher, or a hot key's owner. */
    KILL_BUSIEST,
    FREEZE,
    /** One machine stands still once, for 600 ms. */
    PAUSE,
    /** One machine stands still for 400 ms in every 500, and 10 s pass. */
    STUTTER,
    /** For 10 s, ten machines stand still for 350 ms in every 2 s. */
    PAUSE_TEN,
    CUT_OFF,
    KILL_TEN,
    FREEZE_TEN,
    /** Ten freeze for 8 s, and 12 s more pass. */
    TEN_AWAY,
    /** Ten are killed and start again after 5 s, and 20 s more pass. */
    TEN_RESTART,
    /** Both members of a place are killed. */
    KILL_PAIR,
    /** The same for the place whose stages have taken longest: the owner of the hottest key. */
    KILL_BUSIEST_PAIR,
    /** One host loses power with the leading coordinator, and the metastore elects for 1 s. */
    ZONE,
    /** One host loses power. */
    HOST,
    /** The leading coordinator is cut off for 5 s. */
    LEADER,
    /** One worker hands over as on SIGTERM and starts again, and 10 s pass. */
    RESTART,
    /** All the workers that were struck start again, and 10 s pass. */
    RETURN
  }

  private final Simulation sim;
  private final DrillOptions options;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final Trial trial;
  private final SimCluster cluster;
  private final DrillInput load;
  private final CommitJudge ledger;
  private final RemedyWatch remedies;
  private final DrillMeter meter;
  private final @Nullable TrafficMeter traffic;
  private final Set<String> frozen = new HashSet<>();
  private final List<SimNode> struck = new ArrayList<>();
  private final Set<String> paused = new HashSet<>();
  private final List<Runnable> stutters = new ArrayList<>();
  private final List<Period> periods = new ArrayList<>();

  /** Starts the cluster, and submits the job. */
  public Drill(Simulation sim, int workers, DrillOptions options, Consumer<String> out) {
    this.sim = sim;
    this.options = options;
    this.out = out;
    random = sim.newRandom();
    Settings settings =
        new Settings(
                options.intervalMs,
                Settings.AUTOMATIC,
                Settings.AUTOMATIC,
                Settings.AUTOMATIC,
                Settings.DAY_MS,
                Settings.Shuffling.AUTOMATIC,
                true)
            .withTwin(options.twin)
            .withSpread(Settings.parseSpread(options.spread));
    int lanes = workers * options.cores;
    boolean kafka = options.sinkPartitions > 0;
    int partitions = options.partitions > 0 ? options.partitions : kafka ? KAFKA_PARTITIONS : lanes;
    long recordsABatch = options.rate * settings.intervalMs() / 1000;
    long usualScale = recordsABatch / Math.max(partitions, RECORDS_A_LANE * lanes);
    RecordScale scale =
        new RecordScale(options.scale > 0 ? options.scale : (int) Math.max(1, usualScale));
    load = new DrillInput(partitions, scale.factor(), settings.intervalMs(), sim.seed());
    load.setFrom(0, options.rate, options.hotShare);

    sim.setScale(scale);
    Hardware.equip(sim, options);
    trial = new Trial(sim, Shape.of(0));
    cluster = trial.cluster();
    cluster.loader().wrapPrograms((spec, program) -> ChargedLane.inAllLanesOf(program, scale));
    start(workers, scale.factor());
    out.accept(
        "%d workers are up after %d ms; a simulated record stands for %d"
            .formatted(workers, sim.millis(), scale.factor()));
    sim.runFor(IDLE_MS);

    SimLog log =
        new SimLog(sim, SimLog.Kind.PACED, load.traffic(), settings.intervalMs(), sim.seed());
    log.setRecords(load::record);
    log.setCost(0);
    SkewedFraud fraud = new SkewedFraud(options.cards, scale.factor(), kafka);
    Owner owner = trial.submit(new SimJob("fraud", fraud, log, settings, 0));
    ledger = owner.ledger();
    ledger.allowClockError(150);
    LongSupplier firstNotOutput =
        kafka ? addSink(owner)::nextListed : () -> owner.ledger().head().committed() + 1;
    remedies = new RemedyWatch(cluster, ledger, this::wasStruck);
    meter = new DrillMeter(cluster, ledger, firstNotOutput, remedies);
    traffic = options.traffic ? new TrafficMeter(sim) : null;
  }

  /** Strikes each time that the job is on time again, or patience has run out. */
  public List<Period> run() {
    report("start");
    for (Event event : options.events) {
      strike(event);
      report("after " + event);
    }
    return List.copyOf(periods);
  }

  /** The workers start in any order. Limits that count records or their bytes are scaled. */
  private void start(int workers, int scale) {
    Shape usual = Shape.of(workers);
    for (int i = 0; i < workers; i++) {
      SimNode node =
          cluster.addWorker(
              "h" + i / options.perHost,
              options.cores,
              usual.keptBytes() * options.cores / scale,
              Hardware.machine(options),
              Math.max(1, Splitting.USUAL_RECORDS_PER_MS / scale),
              usual.wholeFrameBytes() / scale);
      node.machine().kill();
      node.machine().skewClock(Hardware.isOneMachine(options) ? 0 : random.nextLong(-50, 51));
      sim.after(random.nextLong(options.startWithinMs + 1), node::start);
    }
    trial.await(
        () -> cluster.roster().seats(s -> s == Roster.Standing.UP).length == workers,
        options.startWithinMs + Trial.PATIENCE_MS,
        () -> "the cluster did not form");
  }

  private SimSink addSink(Owner owner) {
    var layout =
        new SimSink.Layout(
            options.sinkPartitions, true, Integer.MAX_VALUE, options.cores, PUBLISHER_BYTES);
    SimSink sink = Sinks.add(trial, owner, layout);
    sink.setAppendTime(Hardware.costs(options).appendWaitMs());
    return sink;
  }

  private void report(String name) {
    boolean caughtUp =
        sim.runUntil(
            () -> meter.onTimeForMs() >= ON_TIME_FOR_MS,
            1000L * options.patienceSeconds + ON_TIME_FOR_MS);
    note(name, caughtUp);
    paused.clear();
  }

  private void note(String name, boolean caughtUp) {
    Period period = meter.take(name.toLowerCase(Locale.ROOT), caughtUp);
    periods.add(period);
    out.accept(period.toString());
    if (traffic != null) {
      traffic.take().forEach(line -> out.accept("  " + line));
    }
  }

  private void strike(Event event) {
    switch (event) {
      case CALM -> sim.runFor(1000L * options.seconds);
      case SURGE -> surge();
      case ROUGH_SURGE -> {
        for (long atMs = 0; atMs < 1000L * options.seconds; atMs += PAUSE_EVERY_MS) {
          sim.after(atMs, () -> pause(PAUSE_MS));
        }
        surge();
      }
      case FAULTS -> {
        for (Event fault : List.of(Event.KILL, Event.FREEZE, Event.FREEZE_TEN)) {
          strike(fault);
          sim.runFor(FAULT_EVERY_MS);
          note("after " + fault, meter.onTimeForMs() >= ON_TIME_FOR_MS);
        }
        strike(Event.KILL);
      }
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
      case KILL_BUSIEST ->
          strike(
              soundWorkers().stream().max(Comparator.comparingLong(Drill::busyNanos)).orElseThrow(),
              SimMachine::kill);
      case FREEZE -> strike(1, SimMachine::freeze);
      case PAUSE -> {
        pause(600);
        sim.runFor(600);
      }
      case STUTTER -> {
        strike(1, machine -> stutters.add(machine.stutter(400, 100)));
        sim.runFor(10_000);
      }
      case PAUSE_TEN -> {
        for (int round = 0; round < 5; round++) {
          IntStream.range(0, 10).forEach(each -> pause(350));
          sim.runFor(2_000);
        }
      }
      case CUT_OFF -> strike(1, machine -> sim.network().isolate(List.of(machine)));
      case KILL_TEN -> strike(10, SimMachine::kill);
      case FREEZE_TEN -> strike(10, SimMachine::freeze);
      case TEN_AWAY -> {
        IntStream.range(0, 10).forEach(each -> pause(8_000));
        sim.runFor(20_000);
      }
      case TEN_RESTART -> {
        strike(10, SimMachine::kill);
        sim.runFor(5_000);
        struck.forEach(SimNode::start);
        sim.runFor(20_000);
        struck.clear();
      }
      case KILL_PAIR -> kill(remedies.pairs().get(random.nextInt(remedies.pairs().size())));
      case KILL_BUSIEST_PAIR ->
          kill(Collections.max(remedies.pairs(), Comparator.comparingLong(this::stagesNanos)));
      case HOST -> {
        String host = sound().host();
        cluster.workers().stream()
            .filter(node -> node.host().equals(host))
            .forEach(node -> strike(node, SimMachine::losePower));
      }
      case ZONE -> {
        strike(Event.HOST);
        strike(requireNonNull(cluster.leader()), SimMachine::losePower);
        cluster.nodes().forEach(node -> sim.metastore().setReachable(node.machine(), false));
        sim.runFor(1_000);
        sim.metastore().heal();
      }
      case LEADER -> {
        SimMachine leader = requireNonNull(cluster.leader()).machine();
        Runnable heal = sim.network().isolate(List.of(leader))::heal;
        sim.metastore().setReachable(leader, false);
        sim.runFor(5_000);
        heal.run();
        sim.metastore().heal();
      }
      case RESTART -> {
        SimNode worker = sound();
        paused.add(worker.id());
        cluster.terminate(worker, worker::start);
        sim.runFor(10_000);
      }
      case RETURN -> {
        sim.network().heal();
        stutters.forEach(Runnable::run);
        stutters.clear();
        struck.forEach(node -> node.machine().kill());
        struck.forEach(SimNode::start);
        sim.runFor(10_000);
        struck.clear();
      }
    }
  }

  /** The catch-up is counted from the surge's end. */
  private void surge() {
    var job = requireNonNull(ledger.record());
    long first = job.batchesClosedBy(sim.unixMs()) + 3;
    long end = first + 1000L * options.seconds / job.spec().settings().intervalMs();
    load.setFrom(first, options.surgeRate(), options.surgeHotShare);
    load.setFrom(end, options.rate, options.hotShare);
    sim.runFor(job.closesAtMs(end - 1) - sim.unixMs());
    note("during the surge", meter.onTimeForMs() >= ON_TIME_FOR_MS);
  }

  private void pause(long durationMs) {
    SimNode worker = sound();
    paused.add(worker.id());
    worker.machine().freeze();
    frozen.add(worker.id());
    sim.after(
        durationMs,
        () -> {
          frozen.remove(worker.id());
          worker.machine().thaw();
        });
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

  private void kill(List<String> pair) {
    membersOf(pair).forEach(node -> strike(node, SimMachine::kill));
  }

  private long stagesNanos(List<String> pair) {
    return membersOf(pair).stream()
        .mapToLong(node -> requireNonNull(node.machine().process()).busyNanos(Work.STAGES))
        .min()
        .orElse(0);
  }

  private List<SimNode> membersOf(List<String> pair) {
    return soundWorkers().stream().filter(node -> pair.contains(node.id())).toList();
  }

  private boolean wasStruck(String worker) {
    return paused.contains(worker) || struck.stream().anyMatch(node -> node.id().equals(worker));
  }

  /** One whose partner runs, if there are any. */
  private SimNode sound() {
    Set<String> away = new HashSet<>(frozen);
    struck.forEach(node -> away.add(node.id()));
    Set<String> spared =
        remedies.pairs().stream()
            .filter(pair -> pair.size() == 1 || pair.stream().anyMatch(away::contains))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    List<SimNode> covered =
        soundWorkers().stream().filter(node -> !spared.contains(node.id())).toList();
    List<SimNode> sound = covered.isEmpty() ? soundWorkers() : covered;
    return sound.get(random.nextInt(sound.size()));
  }

  private List<SimNode> soundWorkers() {
    return cluster.workers().stream().filter(node -> !struck.contains(node)).toList();
  }

  private static long busyNanos(SimNode worker) {
    var process = requireNonNull(worker.machine().process());
    return Arrays.stream(Work.values()).mapToLong(process::busyNanos).sum();
  }
}
