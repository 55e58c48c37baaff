package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.check.MemberJudge;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.sim.workload.LastScans;
import takt.sim.workload.Timed;
import takt.sim.workload.Workload;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/**
 * Members change places in a job with a sink. A storm goes on meanwhile, and half of the changes
 * are struck as they happen.
 */
class ChangingPlacesTest {
  private static final long STORM_MS = 12_000;
  private static final Pattern CHANGE = Pattern.compile("(w\\d+) needs (w\\d+) more; (w\\d+) goes");

  private static final List<Fault> FAULTS =
      List.of(
          Fault.KILL_LEADER,
          Fault.FREEZE_LEADER,
          Fault.FREEZE,
          Fault.STUTTER,
          Fault.STRIKE_A_PAIR,
          Fault.UPGRADE,
          Fault.SET_PARAMETER,
          Fault.STALL_LINKS,
          Fault.DEAD_LINK,
          Fault.DELAY_MESSAGES,
          Fault.LOSE_MESSAGES,
          Fault.PARTITION_ONE_WAY);

  private Simulation sim;
  private RandomGenerator random;
  private Trial trial;
  private Run run;
  private MemberJudge judge;
  private boolean strikes;
  private int changes;

  @Test
  void everyRowIsRightAndIsPublishedOnce() {
    for (long seed = 0; seed < Long.getLong("seeds", 2); seed++) {
      storm(seed);
    }
    assertThat(changes).isGreaterThan(4);
  }

  private void storm(long seed) {
    strikes = true;
    sim = new Simulation(seed);
    random = sim.newRandom();
    sim.logTo(this::read);
    submit();
    List.of(run.members(0), run.members(3))
        .forEach(pair -> Pick.from(random, pair).machine().kill());
    List<Fault> faults = List.of(Pick.from(random, FAULTS), Pick.from(random, FAULTS));
    Runnable calmDown = Hiccups.begin(trial);
    Storm storm = new Storm(trial, faults, 3_000, sim.millis() + STORM_MS);
    for (long ms = 0; ms < STORM_MS; ms += 400) {
      trial.cluster().workers().forEach(worker -> worker.machine().leave(random.nextInt(600)));
      sim.runFor(400);
    }
    strikes = false;
    sim.runFor(2_500);
    calmDown.run();
    trial.goOnWith(storm.end());
    trial.catchUp(10_000);
    run.finish().owner().request(Owner.Wish.STOP);
    run.finish();
    trial.mend();
    trial.audit();
    trial.cleanUp();
  }

  private void submit() {
    trial = new Trial(sim, Shape.of(Pick.of(random, 10, 12, 16)).splittingEagerly());
    trial.cluster().loader().wrapPrograms((spec, program) -> judge.watch(program));
    Workload workload =
        Pick.of(
            random, new LastScans(), new Fraud(300), new Timed(30, 2000), new Enriched(30, 300));
    Settings.Shuffling shuffling =
        Pick.of(random, Settings.Shuffling.GRID, Settings.Shuffling.DIRECT);
    Settings settings = Runs.settings(50, 1_000, shuffling).withTwin(Settings.Twin.ON);
    run = Runs.paced(trial, workload, Traffic.steady(Pick.of(random, 12, 126), 170, 1), settings);
    judge = new MemberJudge(run.ledger());
    var layout = new SimSink.Layout(Pick.of(random, 2, 5, 20), true, 1_000, 1, 1 << 20);
    SimSink sink = Sinks.add(trial, run.owner(), layout);
    if (random.nextBoolean()) {
      sink.addGate();
      sink.setAppendTime(Pick.of(random, 0, 120));
    }
    run.until(10).paired(30_000);
  }

  private void read(String line) {
    if (Boolean.getBoolean("sim.log")) {
      System.out.println(line);
    }
    Matcher change = CHANGE.matcher(line);
    if (change.find()) {
      changes++;
      if (strikes && random.nextBoolean()) {
        SimNode one = run.worker(change.group(1 + random.nextInt(3)));
        sim.after(random.nextBoolean() ? 0 : Pick.scaled(random, 1, 400), () -> strike(one));
      }
    }
  }

  /** A worker that does not hear from the coordinators goes on with the list that it has. */
  private void strike(SimNode worker) {
    List<SimMachine> coordinators =
        trial.cluster().coordinators().stream().map(SimNode::machine).toList();
    long forMs = Pick.scaled(random, 100, 2_000);
    switch (random.nextInt(4)) {
      case 0 -> {
        worker.machine().kill();
        sim.after(forMs, worker::start);
      }
      case 1 -> {
        worker.machine().freeze();
        sim.after(forMs, worker.machine()::thaw);
      }
      default ->
          sim.after(forMs, sim.network().cutOneWay(coordinators, List.of(worker.machine()))::heal);
    }
  }
}
