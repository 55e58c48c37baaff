package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Roster;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LayerChecks;
import takt.engine.meta.Scope;
import takt.sim.check.RosterFollower;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/**
 * "Three lost disks damage one side at most", so a job must outlast them while its input is there.
 * Each job here is older than its retention, as every job is after a day.
 */
class OneSideTest {
  private static final long MINUTE_MS = 60_000;
  private static final long RETAIN_MS = 10 * MINUTE_MS;

  private final Trial trial = new Trial(new Simulation(1), Shape.of(10));

  @Test
  void aRunningJobWithACheckpointEveryTwoMinutes() {
    Run run = olderThanItsRetention(2 * MINUTE_MS);
    // The disks fail at the first moment in ten minutes at which both checkpoints are on one side.
    trial.sim().runUntil(() -> isOnOneSide(run.ledger().head()), 10 * MINUTE_MS);
    loseThreeDisks(run);
    requireProgress(run);
  }

  @Test
  void aJobWithDefaultCheckpointsThatWasStoppedForSixMinutes() {
    Run run = olderThanItsRetention(Settings.AUTOMATIC);
    long base = run.ledger().head().checkpoint().baseBatch();
    trial.sim().runUntil(() -> run.ledger().head().checkpoint().baseBatch() > base, RETAIN_MS);
    stop(run);
    trial.sim().runFor(6 * MINUTE_MS);
    run.owner().request(Owner.Wish.RUN);
    trial.sim().runFor(MINUTE_MS);
    loseThreeDisks(run);
    requireProgress(run);
  }

  /** Retention must not delete the whole checkpoint and keep the lost one. */
  @Test
  void aStoppedJobThatIsResumedLaterAfterTheLoss() {
    Run run = olderThanItsRetention(Settings.AUTOMATIC);
    trial.sim().runFor(MINUTE_MS);
    stop(run);
    loseThreeDisks(run);
    trial.sim().runFor(RETAIN_MS + MINUTE_MS);
    run.owner().request(Owner.Wish.RUN);
    requireProgress(run);
  }

  /** Nothing reads a stopped job's checkpoints or any anchor, and nothing replaces them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStoppedJobOutlastsLossesOnBothSidesInTurn(int firstSide) {
    Run run = brief().until(1200);
    stopAndKeep(run);
    assertThat(run.ledger().head().firstLineage()).isPositive();
    for (int loss = 0; loss < 3; loss++) {
      trial.sim().runFor(2 * MINUTE_MS);
      loseThreeDisks((firstSide + loss) % 2);
    }
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    trial.readAll(run.owner());
    run.owner().request(Owner.Wish.RUN);
    requireProgress(run);
  }

  /** One more lost worker is too few to start a check of its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCheckIsTakenOverFromAWorkerThatDiesBeforeItEnds(int firstSide) {
    Run run = brief().until(1200);
    stopAndKeep(run);
    trial.sim().runFor(2 * MINUTE_MS);
    Roster roster = trial.cluster().roster();
    String id =
        roster.member(new BlockPlacement(roster).recomputer(run.ledger().record().id())).id();
    SimNode checker =
        trial.cluster().workers().stream().filter(w -> w.id().equals(id)).findAny().orElseThrow();
    loseThreeDisks(firstSide);
    trial.sim().runFor(20_000);
    // Its check begins later than the others', which find no job of theirs.
    checker.machine().kill();
    checker.start();
    trial.sim().runFor(25_000);
    checker.machine().kill();

    trial.sim().runFor(2 * MINUTE_MS);
    loseThreeDisks(1 - firstSide);
    run.owner().request(Owner.Wish.RUN);
    requireProgress(run);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void outputInsideTheRetentionIsMadeAgainFromEitherSide(int side) {
    Run run = brief().until(2000);
    stopAndKeep(run);
    assertThat(run.ledger().head().firstLineage()).isPositive();
    assertThat(run.ledger().head().anchors()).hasSizeLessThanOrEqualTo(4);
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    loseThreeDisks(side);
    trial.readAll(run.owner());
  }

  /** No state from before such a replay leads to the batches after it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void outputAfterAnAcceptedReplayIsMadeAgainFromEitherSide(int side) {
    int[] factor = {1};
    Spy.varyDigests(trial, spec -> factor[0]);
    Settings settings = Runs.settings(50, 2_000, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(4, 10_000, 1), settings).until(250);
    run.owner().request(Owner.Wish.CANCEL);
    trial.finish(Trial.PATIENCE_MS);
    long accepted = run.ledger().head().committed();
    assertThat(run.ledger().head().checkpoint().batch()).isLessThan(accepted);
    factor[0] = 3;
    trial.cluster().ask(admin -> admin.resume("job0", true), (none, failure) -> {});
    trial.await(() -> run.ledger().record().state().isActive(), MINUTE_MS, () -> "not resumed");
    run.owner().request(Owner.Wish.RUN);
    stop(run.until(accepted + 300));

    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    trial.readFrom(run.owner(), accepted + 1);
    trial.awaitAllCopies();
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    loseThreeDisks(side);
    trial.readFrom(run.owner(), accepted + 1);
  }

  /** Nobody reads the anchors, and no worker restarts, so only a check can find that out. */
  @Test
  void theStartIsNotGivenUpForAnchorsThatHaveRotted() {
    Run run = brief().until(800);
    for (SimNode worker : trial.cluster().workers()) {
      SimDisk disk = worker.machine().disk();
      for (String name :
          disk.names().stream().filter(n -> n.matches(".*CHECKPOINT.*seg")).toList()) {
        for (int at = 70; at < disk.sizeBytes(name); at += 31) {
          disk.flipBit(name, at);
        }
      }
    }
    stopAndKeep(run.until(1200));
    assertThat(run.ledger().head().firstKept()).isPositive();
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    trial.readAll(run.owner());
  }

  /** Release ef2796fd dropped a stopped job's older checkpoint once its output had expired. */
  @Test
  void aStoppedJobOfAnEarlierReleaseGetsItsOtherSide() {
    Run run = brief().until(1200);
    stopAndKeep(run);
    Checkpoint last = run.ledger().head().checkpoint();
    EarlierReleases.trimLineageWithOutput(run);
    trial.sim().runFor(MINUTE_MS);

    loseThreeDisks(last.side());

    Set<BlockRef> missing = new HashSet<>();
    List<BlockRef> found = new ArrayList<>();
    trial
        .cluster()
        .add(
            "reader",
            "reader",
            world -> {
              Scope scope = new Scope(world);
              Blocks blocks = RosterFollower.blocks(world);
              Consumer<BlockRef> fetch =
                  chunk -> {
                    missing.add(chunk);
                    scope.fetch(blocks, chunk, bytes -> found.add(chunk));
                  };
              for (Checkpoint.Layer layer : last.layers()) {
                LayerChecks.chunksOf(scope, blocks, layer, all -> all.orElseThrow().forEach(fetch));
              }
            });
    trial.sim().runFor(20_000);
    assertThat(found).isNotEmpty().containsAll(missing);
  }

  /** The checkpoints were stamped by clocks that were ahead, so after any later loss. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStoppedJobOutlastsLossesInTurnAfterTheClocksWereSetBack(int firstSide) {
    trial.sim().runFor(3_000);
    restartAll(15 * MINUTE_MS);
    trial.sim().runFor(15_000);
    Run run = brief();
    run.ledger().allowClockError(30 * MINUTE_MS);
    stopAndKeep(run.until(1200));
    assertThat(run.ledger().head().firstLineage()).isPositive();
    restartAll(0);
    for (int loss = 0; loss < 3; loss++) {
      trial.sim().runFor(2 * MINUTE_MS);
      loseThreeDisks((firstSide + loss) % 2);
    }
    trial.sim().runFor(12 * MINUTE_MS);
    run.owner().request(Owner.Wish.RUN);
    requireProgress(run);
  }

  private void restartAll(long aheadMs) {
    for (SimNode node : trial.cluster().nodes()) {
      node.machine().kill();
      node.machine().skewClock(aheadMs);
    }
    trial.cluster().nodes().forEach(SimNode::start);
  }

  private Run brief() {
    Settings settings = Runs.settings(50, 2_000, Settings.Shuffling.DIRECT).withRetain(45_000);
    return Runs.paced(trial, new Fraud(50), Traffic.steady(4, 10_000, 1), settings);
  }

  private Run olderThanItsRetention(long checkpointMs) {
    Settings settings =
        new Settings(500, 0, 0, checkpointMs, RETAIN_MS, Settings.Shuffling.DIRECT, true)
            .withTwin(Settings.Twin.OFF);
    Run run = Runs.paced(trial, new Fraud(1_000_000), Traffic.steady(4, 10_000, 1), settings);
    trial.await(() -> run.ledger().head().firstKept() > 0, 2 * RETAIN_MS, () -> "nothing expired");
    return run;
  }

  /** Nothing more expires, or a reader that waits in vain would be let off. */
  private void stopAndKeep(Run run) {
    trial.cluster().ask(admin -> admin.retain("job0", Settings.DAY_MS), (none, failure) -> {});
    stop(run);
    assertThat(run.ledger().record().spec().settings().retainMs()).isEqualTo(Settings.DAY_MS);
  }

  private void stop(Run run) {
    run.owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, MINUTE_MS, () -> "runs");
    trial.awaitAllCopies();
  }

  private static boolean isOnOneSide(Head head) {
    return head.older().side() == head.checkpoint().side();
  }

  /** Those of one key group, on the side of the last checkpoint. */
  private void loseThreeDisks(Run run) {
    loseThreeDisks(run.ledger().head().checkpoint().side());
  }

  private void loseThreeDisks(int side) {
    List<SimNode> workers = trial.cluster().workers();
    BlockPlacement placement = new BlockPlacement(trial.cluster().roster());
    List<String> hit =
        Arrays.stream(placement.holders(Shelves.ofGroup(0, side)))
            .mapToObj(seat -> placement.roster().member(seat).id())
            .toList();
    assertThat(hit).hasSize(3);
    for (SimNode worker : workers.stream().filter(w -> hit.contains(w.id())).toList()) {
      worker.machine().kill();
      worker.machine().disk().wipe();
      worker.start();
    }
  }

  private void requireProgress(Run run) {
    // A recovery that rebuilds all key groups, as after any later loss of power.
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    long committed = run.ledger().head().committed();
    trial.await(
        () -> run.ledger().head().committed() > committed + 20,
        3 * MINUTE_MS,
        () -> "the job does not go on");
  }
}
