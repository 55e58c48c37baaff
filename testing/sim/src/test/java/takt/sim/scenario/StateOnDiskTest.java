package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.CheckpointShards;
import takt.engine.protocol.Machine;
import takt.engine.worker.StateFiles;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;

/** A job whose state is many times its workers' memory. The judges check each of its batches. */
class StateOnDiskTest {
  private static final long HEAP_BYTES = 10_000;
  private static final Machine MACHINE = new Machine(new BitSet(), HEAP_BYTES);
  private static final Settings SETTINGS = Runs.settings(10, 1_000, Settings.Shuffling.DIRECT);

  private final Trial trial = new Trial(new Simulation(1), Shape.of(4).on(MACHINE));
  private final SimNode struck = trial.cluster().workers().get(1);
  private final SimDisk disk = struck.machine().disk();
  private final Run run =
      Runs.paced(trial, new Fraud(5_000), Traffic.steady(4, 200, 20), SETTINGS).until(80);

  @Test
  void theOthersTakeOverFromAKilledWorkerWhoseFilesGoWhenItReturns() {
    assertThat(files().stream().mapToLong(disk::sizeBytes).sum()).isGreaterThan(2 * HEAP_BYTES);
    long killedAtMs = trial.sim().unixMs();
    struck.machine().kill();
    assertThat(run.finish().catchUpMs(killedAtMs)).isLessThan(10_000);
    struck.start();
    trial.sim().runFor(1_000);
    assertThat(files()).isEmpty();
    trial.cleanUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedStateIsRebuilt(boolean cutShort) {
    for (String file : files()) {
      for (int at = 0; at < disk.sizeBytes(file); at += 200) {
        disk.flipBit(file, at);
      }
      disk.truncate(file, cutShort ? 0 : Integer.MAX_VALUE);
    }
    run.finish();
    assertThat(Runs.clusterView(trial).events().toString()).contains("disk is damaged");
    trial.cleanUp();
  }

  @Test
  void aDiskThatIsFullForAWhileCostsOnlyTime() {
    disk.setCapacity(disk.usedBytes() + 100);
    trial.sim().runFor(1_500);
    disk.setCapacity(1L << 40);
    run.finish();
    trial.cleanUp();
  }

  /** Between batches no block is being written, so only the lanes meet the disk. */
  @Test
  void aWorkerWhoseLanesHangInItsDiskIsLeftOut() {
    Trial own = new Trial(new Simulation(1), Shape.of(4).on(MACHINE));
    Settings rareCheckpoints = Runs.settings(10, 60_000, Settings.Shuffling.DIRECT);
    Run job =
        Runs.paced(own, new Fraud(5_000), Traffic.steady(4, 200, 20), rareCheckpoints).until(20);
    own.sim().runFor(60);
    long hungAtMs = own.sim().unixMs();
    own.cluster().workers().get(1).machine().disk().hang(600_000);
    assertThat(job.finish().catchUpMs(hungAtMs)).isLessThan(10_000);
  }

  @Test
  void afterAnOutageTheJobCatchesUpWithoutAWorkerThatStaysDown() {
    List<SimNode> nodes = trial.cluster().nodes();
    nodes.forEach(node -> node.machine().kill());
    long backAtMs = trial.sim().unixMs();
    nodes.stream().filter(node -> !node.equals(struck)).forEach(SimNode::start);
    assertThat(run.finish().catchUpMs(backAtMs)).as("catch-up in ms").isLessThan(10_000);
  }

  @Test
  void stateOnDiskMovesToANewWorker() {
    SimDisk its = trial.addWorker().machine().disk();
    run.until(190);
    assertThat(its.names()).anyMatch(name -> name.startsWith(StateFiles.PREFIX));
    run.finish();
  }

  /** A layer has its changes and as much rewriting, so here far fewer than half the keys change. */
  @Test
  void noLayerOfARewriteComesNearTheWholeState() {
    Trial six = new Trial(new Simulation(1), Shape.of(6).onHostsOf(6).on(MACHINE));
    Run job = Runs.paced(six, new Fraud(10_000), Traffic.steady(4, 450, 20), SETTINGS).until(300);
    Checkpoint last = awaitMiddleOfRewrite(six, job);
    assertThat(last.layers()).allMatch(layer -> layer.sizeBytes() < 0.75 * last.wholeBytes());
  }

  private static Checkpoint awaitMiddleOfRewrite(Trial trial, Run job) {
    trial.await(
        () ->
            lastLayerOf(job).firstCheckpointShard() > 16
                && lastLayerOf(job).endCheckpointShard() < CheckpointShards.COUNT,
        10_000,
        () -> "the state is not rewritten in pieces");
    Checkpoint last = job.ledger().head().checkpoint();
    assertThat(last.baseLayers()).isGreaterThan(1);
    return last;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void threeLostDisksInTheMiddleOfARewriteLeaveAWholeCheckpoint(int first) {
    Trial six = new Trial(new Simulation(1), Shape.of(6).onHostsOf(6).on(MACHINE));
    Run job = Runs.paced(six, new Fraud(2_000), Traffic.steady(4, 450, 20), SETTINGS).until(300);
    awaitMiddleOfRewrite(six, job);
    List<SimNode> hit = six.cluster().workers().subList(first, first + 3);
    hit.forEach(worker -> worker.machine().kill());
    hit.forEach(worker -> worker.machine().disk().wipe());
    hit.forEach(SimNode::start);
    job.finish();
    assertThat(Runs.clusterView(six).events().toString()).doesNotContain("groups from batch 0");
    six.readAll(job.owner());
  }

  private static Checkpoint.Layer lastLayerOf(Run job) {
    List<Checkpoint.Layer> layers = job.ledger().head().checkpoint().layers();
    return layers.get(layers.size() - 1);
  }

  private List<String> files() {
    return disk.names().stream().filter(name -> name.startsWith(StateFiles.PREFIX)).toList();
  }
}
