package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Messenger;
import takt.engine.protocol.ClusterClock;
import takt.simworld.SimMachine;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

class SlowTimeAnswerTest {
  /** The pause ends before the second question, so the slow answer is the epoch's only one. */
  @ParameterizedTest
  @ValueSource(longs = {0, -5, 30, 100, 200, -3_600_000, 3_600_000})
  void aPausedLeadersAnswerPutsNoClockAhead(long offMs) {
    Simulation sim = new Simulation(1);
    SimMachine paused = sim.addMachine("c0");
    ClusterClock leader = clockOf(sim, paused.start());
    SimProcess worker = sim.addMachine("w0").start();
    ClusterClock follower = clockOf(sim, worker);
    leader.set(sim.unixMs(), false);
    worker.loop().execute(() -> follower.follow("c0", 1));
    sim.runFor(2_000);

    follower.set(leader.millis() + offMs, false);
    paused.freeze();
    worker.loop().execute(() -> follower.follow("c0", 2));
    sim.runFor(140);
    paused.thaw();
    sim.runFor(5);
    assertThat(follower.millis() - leader.millis()).isBetween(-1L, 1L);
  }

  /** The answer waits at the follower, and so allows a time that is 140 ms earlier. */
  @Test
  void aSlowAnswerSetsNoClockBackThatThisTimeHasSet() {
    Simulation sim = new Simulation(1);
    SimMachine leading = sim.addMachine("c0");
    ClusterClock leader = clockOf(sim, leading.start());
    SimMachine paused = sim.addMachine("w0");
    SimProcess worker = paused.start();
    ClusterClock follower = clockOf(sim, worker);
    leader.set(sim.unixMs(), false);
    worker.loop().execute(() -> follower.follow("c0", 1));
    sim.runFor(2_000);

    leading.freeze();
    worker.loop().execute(() -> follower.follow("c0", 2));
    sim.runFor(2);
    paused.freeze();
    leading.thaw();
    sim.runFor(138);
    paused.thaw();
    sim.runFor(5);
    assertThat(follower.millis() - leader.millis()).isBetween(-1L, 1L);
  }

  /** On a busy worker the first answers all wait, though not for long. */
  @Test
  void aClockThatIsSomeMillisecondsLateIsPutRightWithinSeconds() {
    Simulation sim = new Simulation(1);
    ClusterClock leader = clockOf(sim, sim.addMachine("c0").start());
    SimMachine machine = sim.addMachine("w0");
    machine.skewClock(-50);
    SimProcess worker = machine.start();
    ClusterClock follower = clockOf(sim, worker);
    leader.set(sim.unixMs(), false);
    leader.confirm(sim.unixMs());
    sim.network().setLatency(12_000, 12_000);
    worker.loop().execute(() -> follower.follow("c0", 1));
    sim.runFor(2_000);
    assertThat(leader.millis() - follower.millis()).isGreaterThan(10);
    sim.network().setLatency(500, 500);
    sim.runFor(5_000);
    assertThat(leader.millis() - follower.millis()).isBetween(0L, 1L);
  }

  /** A process that starts on starved cores takes in each of its first answers 400 ms late. */
  @Test
  void aClockThatOnlySlowAnswersHaveSetIsSoonAskedForAgain() {
    Simulation sim = new Simulation(1);
    SimMachine leading = sim.addMachine("c0");
    ClusterClock leader = clockOf(sim, leading.start());
    SimMachine starved = sim.addMachine("w0");
    SimProcess worker = starved.start();
    ClusterClock follower = clockOf(sim, worker);
    leader.set(sim.unixMs(), false);
    leader.confirm(sim.unixMs());
    leading.freeze();
    worker.loop().execute(() -> follower.follow("c0", 1));
    for (int turn = 0; turn < 3; turn++) {
      sim.runFor(1_000);
      starved.freeze();
      leading.thaw();
      sim.runFor(400);
      leading.freeze();
      starved.thaw();
    }
    sim.runFor(1);
    assertThat(follower.millis() - leader.millis()).isLessThan(-300);

    leading.thaw();
    sim.runFor(2_000);
    assertThat(follower.millis() - leader.millis()).isBetween(-2L, 1L);
  }

  /** Its lag would become the cluster's, which gains only 1 ms in 30 s. */
  @Test
  void aStandbyThatLeadsAfterOneSlowAnswerKeepsTheClustersTime() {
    Simulation sim = new Simulation(1);
    SimMachine leading = sim.addMachine("c0");
    ClusterClock leader = clockOf(sim, leading.start());
    SimMachine starved = sim.addMachine("c1");
    SimProcess standby = starved.start();
    ClusterClock successor = clockOf(sim, standby);
    leader.set(sim.unixMs(), false);
    leading.freeze();
    standby.loop().execute(() -> successor.follow("c0", 1));
    sim.runFor(100);
    starved.freeze();
    leading.thaw();
    sim.runFor(480);
    leading.freeze();
    starved.thaw();
    sim.runFor(1);
    assertThat(successor.millis() - leader.millis()).isLessThan(-400);

    standby.loop().execute(() -> successor.follow("c1", 2));
    sim.runFor(5);
    assertThat(successor.millis() - leader.millis()).isBetween(-2L, 1L);
  }

  private static ClusterClock clockOf(Simulation sim, SimProcess process) {
    List<ClusterClock> built = new ArrayList<>();
    process.build(() -> built.add(new ClusterClock(process, new Messenger(process))));
    sim.runFor(1);
    return built.get(0);
  }
}
