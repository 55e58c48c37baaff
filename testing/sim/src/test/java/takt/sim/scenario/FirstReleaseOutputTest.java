package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.policy.RecomputeTuning;
import takt.runtime.RowDifference;
import takt.sim.check.RosterFollower;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.BlockRef;
import takt.store.Blocks;

/** Release 0dc1a56 did not record which rows were in which block, and ef2796fd not always. */
class FirstReleaseOutputTest {
  /** With one copy, a worker's files hold its own block of each batch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aBatchsOnlyLostBlockIsMadeAgain(int worker) {
    Shape usual = Shape.of(4);
    Shape oneCopy =
        new Shape(4, 1, 1, 2, 1, usual.keptBytes(), usual.machine(), usual.hotRecordsPerMs());
    Trial trial = new Trial(new Simulation(1), oneCopy);
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 10_000, 3), settings).until(30);
    stop(run);
    assertThat(run.manifests()).anyMatch(manifest -> manifest.blocks().size() == 4);
    EarlierReleases.forgetOwners(run);
    run.owner().request(Owner.Wish.RUN);
    stop(run.until(80));
    List<BlockRef> all = run.manifests().stream().flatMap(m -> m.blocks().stream()).toList();
    Map<BlockRef, byte[]> before = fetch(trial, "before", all);

    loseOutput(trial.cluster().workers().get(worker));

    assertServedAsBefore(trial, all, before);

    // A block that has been made again is no longer lost.
    trial.sim().runFor(2 * RecomputeTuning.IDLE_MS);
    loseOutput(trial.cluster().workers().get(1));

    assertServedAsBefore(trial, all, before);
  }

  /** Release ef2796fd did not always name the owners after a checkpoint. */
  @Test
  void ownersAreFoundBeforeTheCheckpoint() {
    Trial trial = Runs.cluster(1, 4);
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 10_000, 3), settings).until(40);
    stop(run);
    long base = run.ledger().head().older().batch();
    List<BlockRef> all =
        run.manifests().stream()
            .filter(m -> m.batch() > base)
            .flatMap(m -> m.blocks().stream())
            .toList();
    assertThat(base).isPositive();
    assertThat(all).isNotEmpty();
    assertThat(run.ledger().head().pages()).isEmpty();
    Map<BlockRef, byte[]> before = fetch(trial, "before", all);
    EarlierReleases.forgetOwners(run, batch -> batch > 0);

    trial.cluster().workers().forEach(FirstReleaseOutputTest::loseOutput);

    assertServedAsBefore(trial, all, before);
  }

  private static void loseOutput(SimNode hit) {
    hit.machine().kill();
    SimDisk disk = hit.machine().disk();
    disk.names().stream().filter(name -> name.contains("OUTPUT")).forEach(disk::lose);
    hit.start();
  }

  static void assertServedAsBefore(Trial trial, List<BlockRef> all, Map<BlockRef, byte[]> before) {
    Map<BlockRef, byte[]> after = fetch(trial, "at" + trial.sim().unixMs(), all);
    for (BlockRef block : all) {
      assertThat(RowDifference.of(before.get(block), List.of(after.get(block))))
          .as("what is left of %s without the rows that are served for it", block)
          .hasValueSatisfying(rest -> assertThat(rest).isEmpty());
    }
  }

  private static void stop(Run run) {
    run.owner().request(Owner.Wish.STOP);
    run.trial()
        .await(() -> run.ledger().record().state() == JobState.STOPPED, 10_000, () -> "it runs");
  }

  static Map<BlockRef, byte[]> fetch(Trial trial, String name, List<BlockRef> all) {
    List<Blocks> client = new ArrayList<>();
    trial.cluster().add(name, name, world -> client.add(RosterFollower.blocks(world)));
    trial.sim().runFor(3_000);
    Map<BlockRef, byte[]> found = new HashMap<>();
    for (BlockRef block : all) {
      client
          .get(0)
          .get(
              block,
              bytes -> {
                found.put(block, ByteBufUtil.getBytes(bytes));
                bytes.release();
              });
      trial.await(
          () -> found.containsKey(block), 20_000, () -> client.get(0).recomputing(block.id()));
    }
    return found;
  }
}
