package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.check.RosterFollower;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * State and output that have lost all their copies, and that Takt cannot make again. It waits, and
 * says what is lost.
 */
class LostForGoodTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  private final Trial trial = Runs.cluster(1, 3);

  @Test
  void aJobThatIsOlderThanItsRetentionNamesTheLossOfBothSides() {
    Run run = submit(SETTINGS.withRetain(2_000)).until(400);
    assertThat(run.ledger().head().firstLineage()).isPositive();
    requireStandstillWithout(run, name -> name.contains("CHECKPOINT"), "its lineage before batch");
  }

  @Test
  void aJobNamesTheLossOfAllDisks() {
    requireStandstillWithout(
        submit(SETTINGS).until(300), name -> name.startsWith("blocks-"), "the lineage of batches");
  }

  @Test
  void aJobNamesTheLossOfItsCheckpointsAndItsEarlyInput() {
    Run run = submit(SETTINGS).until(100);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(1_000);
    run.owner().job().log().tamper();
    requireStandstillWithout(run, name -> name.contains("CHECKPOINT"), "has changed");
  }

  @Test
  void aReaderIsToldOfOutputWhoseLineageAnEarlierReleaseTrimmed() {
    Run run = submit(SETTINGS.withRetain(20_000)).until(500);
    trial.cluster().ask(admin -> admin.retain("job0", Settings.DAY_MS), (none, failure) -> {});
    stop(run);
    EarlierReleases.trimLineageWithOutput(run);
    requireNamedLossOf(
        run, run.ledger().head().firstKept(), "nor the lineage from the job's start");
  }

  @Test
  void aReaderIsToldOfSeveralLostBlocksOfOneBatchOfTheFirstRelease() {
    Run run = submit(SETTINGS).until(30);
    stop(run);
    EarlierReleases.forgetOwners(run);
    requireNamedLossOf(run, 10, "did not record which rows were in which block");
  }

  private void stop(Run run) {
    run.owner().request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
  }

  private void requireNamedLossOf(Run run, long batch, String why) {
    BlockRef block =
        run.manifests().stream()
            .filter(manifest -> manifest.batch() >= batch)
            .flatMap(manifest -> manifest.blocks().stream())
            .findFirst()
            .orElseThrow();
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    List<Blocks> client = new ArrayList<>();
    trial.cluster().add("reader", "reader", world -> client.add(RosterFollower.blocks(world)));
    trial.sim().runFor(3_000);
    List<ByteBuf> found = new ArrayList<>();
    client.get(0).get(block, found::add);
    trial.sim().runFor(10_000);
    assertThat(found).isEmpty();
    assertThat(client.get(0).recomputing(block.id())).contains(why);
  }

  private Run submit(Settings settings) {
    return Runs.paced(trial, new Fraud(50), Traffic.steady(2, 10_000, 1), settings);
  }

  private void requireStandstillWithout(Run run, Predicate<String> files, String why) {
    LostCopiesTest.restartLosing(trial, files);
    long committed = run.ledger().head().committed();
    trial.sim().runFor(Trial.PATIENCE_MS);
    assertThat(run.ledger().head().committed()).isEqualTo(committed);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains(why);
  }
}
