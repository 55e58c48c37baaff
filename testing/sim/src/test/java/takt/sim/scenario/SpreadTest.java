package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Fence;
import takt.base.Grid;
import takt.base.Kernel;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.simworld.Simulation;

/** How many workers compute a job. */
class SpreadTest {
  @Test
  void aJobKeepsTheNumberThatItAskedForThroughALoss() {
    Trial trial = Runs.cluster(1, 30);
    Run run = paced(trial, Settings.DEFAULT.withSpread(5), 80).until(10);
    List<String> first = computing(run);
    assertThat(first).hasSize(5);

    trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(first.get(0)))
        .forEach(worker -> worker.machine().kill());
    run.until(70);
    assertThat(computing(run)).hasSize(5).containsAll(first.subList(1, 5));
    run.finish();
  }

  @Test
  void aCrowdedMachineComputesOnHalfOfItsCoresButFourWorkersDo() {
    Trial trial = crowded(Long.MAX_VALUE);
    assertThat(computing(paced(trial, Settings.DEFAULT, 20).until(10))).hasSize(4);
    Settings all = Settings.DEFAULT.withSpread(Settings.ALL_WORKERS);
    assertThat(computing(paced(trial, all, 20).until(10))).hasSize(15);
  }

  @Test
  void aSpareLoadsTheJobOnlyOnceACoreIsFree() {
    Trial trial = crowded(Long.MAX_VALUE);
    Run run = paced(trial, Settings.DEFAULT, 200).until(10);
    List<String> first = computing(run);
    assertThat(Runs.clusterView(trial).heartbeats().values())
        .filteredOn(beat -> !beat.jobs().isEmpty())
        .hasSize(4);

    trial.cluster().workers().stream()
        .filter(worker -> first.contains(worker.id()))
        .forEach(worker -> worker.machine().kill());
    run.until(190);
    assertThat(computing(run)).hasSize(4).doesNotContainAnyElementsOf(first);
    run.finish();
  }

  @Test
  void sparesHoldNoBlocksAndOneTakesALostWorkersPlaceInTheGrid() {
    Trial trial =
        new Trial(
            new Simulation(1),
            Shape.of(60)
                .onHostsOf(2)
                .on(new Machine(BitSet.valueOf(new long[] {1}), Long.MAX_VALUE)));
    Run run = paced(trial, Runs.ONE_ATTEMPT, 80).until(20);
    Roster before = Runs.clusterView(trial).roster();
    assertThat(computing(run)).hasSize(30);
    assertThat(Runs.clusterView(trial).heartbeats().values())
        .filteredOn(beat -> before.isSpare(before.seatOf(beat.self().id())))
        .hasSize(30)
        .allMatch(beat -> beat.disk().storedBytes() == 0 && beat.jobs().isEmpty());

    Roster.Member lost = before.member(before.placed()[7]);
    trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(lost.id()))
        .forEach(worker -> worker.machine().kill());
    run.until(60);
    assertThat(hostsInGrid(Runs.clusterView(trial).roster())).isEqualTo(hostsInGrid(before));
    assertThat(Runs.clusterView(trial).roster().isSpare(before.seatOf(lost.id()))).isTrue();
    run.finish();
  }

  private static Map<String, List<Integer>> hostsInGrid(Roster roster) {
    Grid grid = Grid.of(roster);
    return IntStream.of(roster.placed())
        .boxed()
        .collect(
            Collectors.toMap(
                seat -> roster.member(seat).host(),
                seat -> List.of(grid.row(seat), grid.column(seat))));
  }

  @Test
  void unlessItsStateNeedsTheirMemory() {
    Run run = paced(crowded(10_000), Settings.DEFAULT, 150).until(140);
    assertThat(computing(run)).hasSize(15);
    run.finish();
  }

  @Test
  void aJobThatStartsAnewOnACrowdHasAsManyWorkersAsItsCheckpointNeeds() {
    Trial trial = crowded(10_000);
    Run run = paced(trial, Settings.DEFAULT, 400).until(250);
    Fence before = run.ledger().record().fence();
    trial.cluster().nodes().forEach(node -> node.machine().kill());
    trial.cluster().nodes().forEach(SimNode::start);
    run.until(255);
    assertThat(run.ledger().record().fence()).isNotEqualTo(before);
    assertThat(computing(run)).hasSizeGreaterThan(6);
    run.finish();
  }

  @Test
  void workersOnOneKernelShareItsCoresWhateverHostsTheyName() {
    Trial trial = new Trial(new Simulation(1), Shape.of(30).on(oneKernel(20)));
    Run run = paced(trial, Settings.DEFAULT, 80).until(60);
    assertThat(Runs.clusterView(trial).roster().placed()).hasSize(10);
    assertThat(computing(run)).hasSize(8);
    assertThat(run.view().pairs()).isEmpty();
    run.finish();
  }

  @Test
  void anUnpacedJobTakesAllOfThoseCores() {
    Trial trial = new Trial(new Simulation(1), Shape.of(12).on(oneKernel(8)));
    Traffic traffic = Traffic.steady(8, 2000, 2);
    Run run = Runs.submit(trial, new Fraud(500), SimLog.Kind.UNPACED, traffic, Settings.DEFAULT);
    run.until(1);
    assertThat(Runs.clusterView(trial).jobs().get(0).workers()).isEqualTo(8);
  }

  private static Machine oneKernel(int cores) {
    BitSet allowed = new BitSet();
    allowed.set(0, cores);
    return new Machine(allowed, Long.MAX_VALUE, new Kernel(1, 1, 1));
  }

  @Test
  void manyLightJobsShareTheWorkersOut() {
    Trial trial = Runs.cluster(1, 4);
    List<Run> runs =
        IntStream.range(0, 12).mapToObj(i -> paced(trial, Settings.DEFAULT, 250).until(1)).toList();
    runs.get(11).until(70);
    assertThat(runs).allSatisfy(run -> assertThat(computing(run)).hasSize(1));
    assertThat(runs.stream().flatMap(run -> computing(run).stream()).distinct()).hasSize(4);
    runs.get(0).finish();
  }

  @ParameterizedTest
  @CsvSource({"1000000, 100, 4", "140000, 1, 7", "5000, 1, 1"})
  void anIterativeJobWithFewRecordsStartsOnFewWorkersAndKeyGroups(
      long records, int slices, int workers) {
    Trial trial = Runs.cluster(1, 40);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, Runs.uneven(5), 100, 7);
    log.setEstimate(records);
    Run run = Runs.submit(trial, new Refit(4000, slices), log, Settings.DEFAULT).until(1);
    assertThat(computing(run)).hasSize(workers);
    assertThat(run.ledger().record().spec().settings().keyGroups()).isEqualTo(256);
    run.finish();
  }

  @Test
  void anIterativeJobThatMostlyWaitsTakesFewerWorkers() {
    Trial trial = Runs.cluster(1, 12);
    Run run =
        Runs.submit(
            trial, new Refit(6000, 1), SimLog.Kind.UNPACED, Runs.uneven(5), Settings.DEFAULT);
    run.until(5000);
    assertThat(computing(run).size()).isLessThanOrEqualTo(6);
    run.finish();
  }

  /** Three hosts of two cores, with five workers each. */
  private static Trial crowded(long heapBytes) {
    Machine machine = new Machine(BitSet.valueOf(new long[] {0b11}), heapBytes);
    return new Trial(new Simulation(1), Shape.of(15).onHostsOf(5).on(machine));
  }

  private static Run paced(Trial trial, Settings settings, int batches) {
    return Runs.paced(trial, new Fraud(500), Traffic.steady(8, batches, 2), settings);
  }

  private static List<String> computing(Run run) {
    run.sim().runFor(600);
    return Runs.clusterView(run.trial()).heartbeats().values().stream()
        .filter(
            beat -> {
              Heartbeat.Job job = beat.job(run.ledger().record().id());
              return job != null && job.started().equals(run.ledger().record().fence());
            })
        .map(beat -> beat.self().id())
        .toList();
  }
}
