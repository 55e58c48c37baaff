package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.sim.archive.SimBucket;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.WordCount;
import takt.simworld.Simulation;

/**
 * What one paired attempt has stored while a place lost both of its members, one after the other.
 * The checkpoint then has a base by a lost one, and a delta by one that has only a copy of the
 * state. Words expire all along, so that delta has removals.
 */
class PairedStorageTest {
  private final Trial trial = new Trial(new Simulation(1), Shape.of(7));
  private final Set<Integer> makers = new HashSet<>();
  private Owner owner;

  @Test
  void theJobGoesOnFromItsCheckpointAndAnotherFromEachDescriptionInItsArchive() {
    replaceBothMembers(new SimBucket(trial.sim(), "s3://sim/job"));
    LostCopiesTest.restartLosing(trial, name -> false);
    trial.finish(Trial.PATIENCE_MS);

    trial.audit();
    assertThat(owner.archive().orElseThrow().snapshots()).hasSizeGreaterThan(3);
    owner.tryRestores();
  }

  @Test
  void allItsOutputCanBeMadeAgain() {
    replaceBothMembers(null);
    trial.finish(Trial.PATIENCE_MS);

    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    trial.readAll(owner);
  }

  private void replaceBothMembers(SimBucket archive) {
    Settings settings =
        Runs.settings(50, 1_000, Settings.Shuffling.AUTOMATIC)
            .withTwin(Settings.Twin.ON)
            .withSpread(4);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 130, 4), 100, 7);
    var words = new WordCount(30_000, 5_000);
    owner = trial.submit(new SimJob("job", words, log, settings, 1_000, archive));
    owner
        .ledger()
        .onCommit(its -> its.manifest().blocks().forEach(block -> makers.add(block.id().maker())));
    long base = await(its -> its.batch() > 50 && its.layers().size() == 1).batch();
    Fence attempt = owner.ledger().record().fence();
    for (int turn = 0; turn < 2; turn++) {
      trial.await(() -> job().twinInStep(), 10_000, () -> "not all are paired: " + job().pairs());
      String first = job().pairs().get(0).get(0);
      trial.cluster().workers().stream()
          .filter(worker -> worker.id().equals(first))
          .map(SimNode::machine)
          .forEach(machine -> machine.kill());
      trial.sim().runFor(50);
    }
    long lostAfter = owner.ledger().head().committed();
    assertThat(await(its -> its.batch() > lostAfter).baseBatch()).isEqualTo(base);
    assertThat(owner.ledger().head().writtenBy()).isEqualTo(attempt);
    assertThat(makers).hasSizeGreaterThan(2);
  }

  private Checkpoint await(Predicate<Checkpoint> test) {
    trial.await(
        () -> test.test(owner.ledger().head().checkpoint()), 12_000, () -> "no such checkpoint");
    return owner.ledger().head().checkpoint();
  }

  private ClusterView.Job job() {
    return Runs.clusterView(trial).jobs().get(0);
  }
}
