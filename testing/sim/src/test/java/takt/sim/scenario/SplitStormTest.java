package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.engine.log.SplitKeys;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.sim.workload.LastScans;
import takt.sim.workload.Tallies;
import takt.sim.workload.Workload;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;

/**
 * Storms in which every batch splits keys, in a grid, and into the wide ranges of many partitions.
 * The seeds' storms seldom have all three. Afterwards some of the output is made again.
 */
class SplitStormTest {
  private static final long STORM_MS = 4_000;
  private static final int BATCHES = 60;

  private static final List<Fault> LOSSES =
      List.of(Fault.KILL_WORKER, Fault.RESTART_WORKER, Fault.FREEZE, Fault.ADD_PARTITIONS);

  private static final List<Fault> MEANWHILE =
      List.of(
          Fault.KILL_LEADER,
          Fault.STRIKE_A_PAIR,
          Fault.JOIN,
          Fault.UPGRADE,
          Fault.SET_PARAMETER,
          Fault.STALL_LINKS,
          Fault.DEAD_LINK,
          Fault.ISOLATE);

  @Test
  void everyRowIsRight() {
    storms(random -> random.nextInt(3) == 0 ? new Enriched(30, 300) : new Tallies(3), LOSSES);
  }

  @Test
  void alsoWhereReplaysMergeSumsAndWholePairsAreLost() {
    List<Fault> losses = new ArrayList<>(LOSSES);
    losses.addAll(List.of(Fault.STRIKE_A_PAIR, Fault.STRIKE_A_PAIR));
    storms(random -> random.nextInt(4) == 0 ? new Fraud(300) : new LastScans(), losses);
  }

  private static void storms(Function<RandomGenerator, Workload> workloads, List<Fault> losses) {
    long first = Long.getLong("firstSeed", 0);
    LongStream.range(first, first + Long.getLong("seeds", 2))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> storm(new Simulation(seed), workloads, losses))
                    .as("seed " + seed)
                    .doesNotThrowAnyException());
  }

  private static void storm(
      Simulation sim, Function<RandomGenerator, Workload> workloads, List<Fault> losses) {
    RandomGenerator random = sim.newRandom();
    boolean hasPairs = sim.seed() % 2 == 0;
    // Without pairs, these leave holes in the grid.
    int workers = hasPairs ? Pick.of(random, 9, 13, 17) : Pick.of(random, 5, 7, 11, 14);
    Trial trial = new Trial(sim, Shape.of(workers).splittingEagerly());
    Workload workload = workloads.apply(random);
    // A live log begins with half of these, so that added ones widen the ranges.
    Traffic traffic = Traffic.uneven(random, Pick.of(random, 126, 254), BATCHES, 100);
    SimLog.Kind kind = hasPairs ? SimLog.Kind.PACED : SimLog.Kind.LIVE;
    Settings settings =
        Runs.settings(Settings.AUTOMATIC, Pick.of(random, 1_000L, 3_000L), Settings.Shuffling.GRID)
            .withSpread(Settings.ALL_WORKERS)
            .withTwin(hasPairs ? Settings.Twin.ON : Settings.Twin.OFF);
    SimLog log = new SimLog(sim, kind, traffic, 100, sim.seed());
    Runs.Run run = Runs.submit(trial, workload, log, settings).until(10);

    List<Fault> faults = new ArrayList<>(losses);
    faults.add(Pick.from(random, MEANWHILE));
    faults.add(Pick.from(random, MEANWHILE));
    Runnable calmDown = hasPairs ? Hiccups.begin(trial) : () -> {};
    Storm storm = new Storm(trial, faults, random.nextLong(300, 900), sim.millis() + STORM_MS);
    sim.runFor(STORM_MS);
    calmDown.run();
    trial.goOnWith(storm.end());
    trial.catchUp(10_000);
    run.finish().owner().request(Owner.Wish.STOP);
    run.finish();
    trial.mend();
    trial.audit();
    assertThat(run.manifests())
        .anyMatch(manifest -> SplitKeys.keysOf(manifest.splitKeys()).length > 1);

    loseMostOutput(trial);
    trial.readAll(run.owner());
  }

  /** Blocks that are made again must fit those that are left. */
  private static void loseMostOutput(Trial trial) {
    List<SimNode> workers = trial.cluster().workers();
    workers.forEach(worker -> worker.machine().kill());
    for (SimNode worker : workers.subList(2, workers.size())) {
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(name -> name.contains("OUTPUT")).forEach(disk::lose);
    }
    workers.forEach(SimNode::start);
  }
}
