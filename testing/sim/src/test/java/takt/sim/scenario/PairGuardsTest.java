package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.engine.meta.Protection;
import takt.engine.policy.LagTuning;
import takt.engine.worker.move.JoinMessages;
import takt.runtime.Splitting;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Tallies;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/** Rules of pairs that no storm is sure to put to the test. */
class PairGuardsTest {
  private static final Settings PAIRED = Settings.DEFAULT.withTwin(Settings.Twin.ON);

  private final Simulation sim = new Simulation(1);

  /** One worker never splits, while frames mix. */
  @ParameterizedTest
  @ValueSource(ints = {0, 11})
  void partnersThatSplitDifferentlyFailTheJobBeforeItCommits(int odd) {
    Trial trial = new Trial(sim, Shape.of(16).splittingEagerly());
    SimMachine machine = trial.cluster().workers().get(odd).machine();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("allow") && machine.equals(sim.currentMachine())) {
            Splitting its = (Splitting) args[0];
            args[0] =
                new Splitting(
                    its.helpers(), its.teams(), its.partitions(), Integer.MAX_VALUE, its.given());
          }
          return true;
        });
    sim.network().setStraggling(0.05);
    Settings settings =
        Runs.settings(50, 3_000, Settings.Shuffling.GRID).withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Tallies(3), Traffic.steady(16, 40, 4), settings);

    assertThatThrownBy(run::finish).hasMessageContaining("partners split hot keys differently");
    assertThat(run.commits()).isEmpty();
  }

  @Test
  void aSecondCommitterNamesTheOwnersAfterACheckpointThatItHasNotHeardOf() {
    Trial trial = new Trial(sim, Shape.of(8));
    Settings often =
        Runs.settings(50, 500, Settings.Shuffling.AUTOMATIC).withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 4), often);
    String committer = run.until(20).paired(5000).view().committer();
    List<String> root =
        run.view().pairs().stream().filter(its -> its.contains(committer)).findAny().orElseThrow();
    SimMachine first = run.worker(root.get(0)).machine();
    sim.network().cut(first, run.worker(root.get(1)).machine());
    first.stutter(150, 100);

    assertThat(run.finish().ledger().head().checkpoint().batch()).isGreaterThan(150);
  }

  @Test
  void noCopyBeginsWhileTheJobIsBehind() {
    Trial trial = new Trial(sim, Shape.of(9));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 4), PAIRED);
    SimNode lost = run.until(20).paired(5000).members(1).get(1);
    List<Long> lagsAtAsks = new ArrayList<>();
    sim.network()
        .tap(
            (from, to, message) -> {
              if (MessageCodec.typeOf(message) == JoinMessages.Ask.class) {
                long committed = run.ledger().head().committed();
                lagsAtAsks.add(run.ledger().record().lagMs(committed, sim.unixMs()));
              }
            });
    List<Runnable> mends =
        trial.cluster().workers().stream()
            .map(worker -> run.owner().job().log().cutOff(worker.machine()))
            .toList();
    sim.runFor(2000);
    lost.machine().kill();
    sim.runFor(2000);
    mends.forEach(Runnable::run);

    run.until(70).paired(10_000);
    assertThat(lagsAtAsks).isNotEmpty().allMatch(lagMs -> lagMs < LagTuning.BEHIND_MS);
  }

  @Test
  void theLossOfAStutterersPartnerIsMadeUpForInTime() {
    assertThat(latenessMsOnceAStutterersPartnerFreezes(8)).isLessThan(10_000);
  }

  @Test
  void aJobIsNotProtectedWhileAMemberStuttersAndNoSpareIsLeft() {
    Trial trial = new Trial(sim, Shape.of(8));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 500, 4), PAIRED);
    Runnable end = run.until(20).paired(5000).members(1).get(0).machine().stutter(400, 100);
    assertThat(run.until(220).view().twinInStep()).isFalse();
    assertThat(run.view().protection()).isNotEqualTo(Protection.WHOLE);
    end.run();
    assertThat(run.paired(5000).view().protection()).isEqualTo(Protection.WHOLE);
  }

  @ParameterizedTest
  @CsvSource({"350, 1650", "2500, 9000"})
  void aMemberThatStallsOnceInAWhileStays(long stallMs, long runMs) {
    Trial trial = new Trial(sim, Shape.of(9));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 500, 4), PAIRED);
    SimNode member = run.until(20).paired(5000).members(1).get(1);
    member.machine().stutter(stallMs, runMs);
    assertThat(run.until(400).members(1)).contains(member);
  }

  @Test
  void aSpareReplacesAMemberThatStuttersAndThenHidesThatLoss() {
    assertThat(latenessMsOnceAStutterersPartnerFreezes(9)).as("lateness in ms").isZero();
  }

  /** A ninth worker has had 20 s to replace the one that stutters. */
  private long latenessMsOnceAStutterersPartnerFreezes(int workers) {
    Trial trial = new Trial(sim, Shape.of(workers));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 500, 4), PAIRED);
    List<SimNode> pair = run.until(20).paired(5000).members(1);
    pair.get(0).machine().stutter(400, 100);
    run.until(220);
    long sinceMs = sim.unixMs();
    pair.get(1).machine().freeze();
    return run.finish().catchUpMs(sinceMs);
  }
}
