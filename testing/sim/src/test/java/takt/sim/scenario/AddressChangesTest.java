package takt.sim.scenario;

import static takt.engine.job.Settings.AUTOMATIC;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/** Nodes return at each other's addresses. A trial checks each commit against the plain loop. */
class AddressChangesTest {
  private static final Settings DIRECT = Runs.settings(AUTOMATIC, AUTOMATIC, Shuffling.DIRECT);

  @ParameterizedTest
  @ValueSource(ints = {200, 1 << 20})
  void noBatchIsWrongThoughCrossedLinksAreAccepted(int wholeFrameBytes) {
    Trial trial = new Trial(new Simulation(1), Shape.of(4).cuttingFramesOver(wholeFrameBytes));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 80, 100), DIRECT).until(20);
    List<SimMachine> workers = trial.cluster().workers().stream().map(SimNode::machine).toList();
    SimMachine misled = workers.get(0);
    SimMachine one = workers.get(2);
    SimMachine other = workers.get(3);
    SimNetwork network = run.sim().network();
    Runnable redial = () -> List.of(one, other).forEach(peer -> network.reset(misled, peer));

    network.acceptCrossedLinks();
    network.mislead(List.of(misled), one.address(), other);
    network.mislead(List.of(misled), other.address(), one);
    redial.run();
    run.sim().runFor(3_000);
    network.heal();
    redial.run();
    run.finish();
    trial.audit();
  }

  @Test
  void aWorkerIgnoresAnInviteForTheOneThatHadItsAddress() {
    new Seed(3591, Scenario.ANY_SIZE).run();
  }

  @Test
  void everyPromiseHoldsInStormsThatChangeAddresses() {
    LongStream.range(3000, 3160)
        .filter(Scenario::changesAddresses)
        .parallel()
        .forEach(seed -> new Seed(seed, Scenario.ANY_SIZE).run());
  }
}
