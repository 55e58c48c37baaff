package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Roster;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.check.Reader;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.placement.BlockPlacement;
import takt.testsupport.KnownBug;

/** Rows of the table "What is survived", and recomputations that must not hold each other up. */
class StoreLimitsTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  /** "One host's [disks], at any moment: nothing is lost." The other host only restarts. */
  @Test
  void oneOfTwoHostsIsLostWhileTheOtherRestarts() {
    Trial trial = new Trial(new Simulation(1), Shape.of(6).onHostsOf(3));
    List<SimNode> workers = trial.cluster().workers();
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 900, 3), SETTINGS).until(100);
    workers.subList(3, 6).forEach(worker -> worker.machine().kill());
    trial.sim().runFor(30_000);
    workers.subList(0, 3).forEach(worker -> worker.machine().kill());
    workers.subList(0, 3).forEach(worker -> worker.machine().disk().wipe());
    workers.forEach(SimNode::start);
    run.finish();
  }

  @Test
  void aJobOnOneOfTwoHostsGoesOnAndHoldsItsInputUntilTheOtherIsBack() {
    Trial trial = new Trial(new Simulation(1), Shape.of(6).onHostsOf(3));
    List<SimNode> away = trial.cluster().workers().subList(3, 6);
    Settings brief = SETTINGS.withRetain(5_000);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(4, 5400, 1), brief).until(100);
    away.forEach(worker -> worker.machine().kill());
    run.until(1000).sim().runFor(30_000);
    assertThat(run.ledger().head().released().batch()).isLessThanOrEqualTo(100);
    assertThat(run.ledger().head().committed()).isGreaterThan(1290);

    away.forEach(SimNode::start);
    run.until(5300);
    assertThat(run.ledger().head().released().batch()).isGreaterThan(1000);
    run.finish();
    trial.audit();
  }

  @Test
  void fourDisksAreLostWhereOnlyFourWorkersAreNoSpares() {
    Machine twoCores = new Machine(BitSet.valueOf(new long[] {0b11}), Long.MAX_VALUE);
    Trial trial = new Trial(new Simulation(1), Shape.of(15).onHostsOf(5).on(twoCores));
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(4, 200, 2), SETTINGS).finish();
    trial.awaitAllCopies();
    Roster roster = trial.cluster().roster();
    assertThat(roster.placed()).hasSize(4);
    for (SimNode worker : trial.cluster().workers()) {
      if (!roster.isSpare(roster.seatOf(worker.id()))) {
        worker.machine().kill();
        worker.machine().disk().wipe();
        worker.start();
      }
    }
    trial.readAll(run.owner());
  }

  /** An iteration's commit needs no second disk, but sealing does. */
  @Test
  void anIterativeJobWithOneWorkerLeftKeepsLittleInTheMetastore() {
    Trial trial = Runs.cluster(1, 3);
    Run run =
        Runs.submit(
            trial, new Heavy(100), SimLog.Kind.UNPACED, Traffic.steady(1, 1, 1), Runs.ONE_ATTEMPT);
    trial.sim().runUntil(() -> run.ledger().head().committed() >= 5, Trial.PATIENCE_MS);
    List<SimNode> away = trial.cluster().workers().subList(1, 3);
    away.forEach(worker -> worker.machine().kill());
    trial.sim().runFor(20_000);
    var metastore = trial.sim().metastore();
    long sizeBytes =
        metastore.paths().stream().mapToLong(path -> metastore.peek(path).data().length).sum();
    assertThat(sizeBytes).isBetween(4L << 20, 10L << 20);

    away.forEach(SimNode::start);
    run.finish();
  }

  /** "Three or more workers at once: that block is then made again." */
  @Test
  void threeDisksAreLostUnderAJobThatIsOlderThanItsRetention() {
    Trial trial = new Trial(new Simulation(1), Shape.of(6).onHostsOf(6));
    Settings settings = SETTINGS.withRetain(120_000);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 9000, 3), settings).until(1500);
    for (SimNode worker : trial.cluster().workers().subList(0, 3)) {
      worker.machine().kill();
      worker.machine().disk().wipe();
      worker.start();
    }
    run.until(1550).owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 60_000, () -> "runs");
    trial.readAll(run.owner());
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 1500})
  void rowsThatFitNoBlockFailTheJobAndEndNoWorker(int mebibytes) {
    Trial trial = Runs.cluster(1, 3);
    Spy.inflateRows(trial, mebibytes);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(4, 20, 1), SETTINGS);
    assertThatThrownBy(run::finish).hasMessageContainingAll("failed", "the limit is 1023 MiB");
  }

  /** The job has no owner, who would judge the inflated rows. */
  @Test
  @KnownBug(id = "N184", failsWith = "the limit is 1023 MiB")
  void aBatchIsCommittedThoughItsRowsFitNoBlock() {
    Trial trial = Runs.cluster(1, 3);
    Spy.inflateRows(trial, 1024);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(1, 1, 1), 100, 7);
    SimJob job = new SimJob("large", new Fraud(50), log, SETTINGS, 0);
    trial.cluster().loader().add(job);
    trial.sim().runFor(3_000);
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(job.submission()).thenAccept(any -> {})))
        .isNull();
    trial.await(() -> !trial.cluster().job("large").state().isActive(), 60_000, () -> "it runs");

    assertThat(trial.cluster().job("large").failure()).isEmpty();
  }

  /** One job has lost its state and its input. Another job's output can be made again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHopelessJobDoesNotKeepAnotherFromBeingRecomputed(boolean cancelled) {
    for (long seed = 1; ; seed++) {
      Trial trial = new Trial(new Simulation(seed), Shape.of(3));
      SimLog log = new SimLog(trial.sim(), SimLog.Kind.UNPACED, Traffic.steady(3, 300, 20), 100, 7);
      Run finished = Runs.submit(trial, new Fraud(500), log, SETTINGS).finish();
      Run hopeless = Runs.paced(trial, new Fraud(500), Traffic.steady(3, 9000, 3), SETTINGS);
      long id = hopeless.until(100).ledger().record().id();
      BlockPlacement placement = new BlockPlacement(trial.cluster().roster());
      if (placement.recomputer(finished.ledger().record().id()) != Math.floorMod(id, 3)) {
        continue; // One worker must lead both recomputations.
      }
      trial.cluster().workers().forEach(worker -> worker.machine().kill());
      hopeless.owner().job().log().tamper();
      log.setCost(15_000_000); // A slow replay.
      LostCopiesTest.restartLosing(
          trial, name -> name.contains("CHECKPOINT") || name.contains("OUTPUT"));
      if (cancelled) {
        hopeless.owner().request(Owner.Wish.CANCEL);
      }
      Reader reader = new Reader(finished.ledger());
      trial.cluster().add("reader", "reader", reader::main);
      trial.await(reader::hasReadAll, 600_000, () -> "after ten minutes, " + reader);
      return;
    }
  }

  @Test
  void outputWhoseCopiesAreAllDamagedIsMadeAgainInAMinute() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 100, 20), SETTINGS).finish();
    for (SimNode worker : trial.cluster().workers()) {
      SimDisk disk = worker.machine().disk();
      for (String name : disk.names().stream().filter(n -> n.matches(".*OUTPUT.*seg")).toList()) {
        for (int at = 70; at < disk.sizeBytes(name); at += 61) {
          disk.flipBit(name, at);
        }
      }
    }
    trial.readAll(run.owner());
  }
}
