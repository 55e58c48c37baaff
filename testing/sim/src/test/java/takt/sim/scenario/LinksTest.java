package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.engine.job.Settings.AUTOMATIC;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Message;
import takt.engine.job.Settings;
import takt.engine.job.Settings.Shuffling;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.ShuffleFrame;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.SimNetwork;
import takt.simworld.Simulation;

/** What the shuffle does about links that are dead or new, and machines that messages keep busy. */
class LinksTest {
  private static final int PASS_ON_TAG = 1;
  private static final int FRAME_TAG = ShuffleFrame.class.getAnnotation(Message.class).tag();
  private static final int PIECE_TAG = LargeFrame.Piece.class.getAnnotation(Message.class).tag();
  private static final Settings GRID = Runs.settings(AUTOMATIC, AUTOMATIC, Shuffling.GRID);

  @Test
  void aWorkerWithNoPartInTheAttemptCarriesFramesAroundADeadLink() {
    Trial trial = Runs.cluster(1, 2);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 45, 3), GRID).until(20);
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, slowToLoad) -> {
              Simulation.spend(30_000_000_000L);
              return slowToLoad;
            });
    trial.addWorker();
    run.sim().runFor(100);
    long faultMs = run.sim().unixMs();
    run.sim().network().cut(worker(trial, 0), worker(trial, 1));
    assertThat(run.finish().catchUpMs(faultMs)).isZero();
    assertThat(run.ledger().head().writtenBy().attempt()).as("all in the first attempt").isOne();
  }

  /** The link dies as the first piece leaves, in one direction or in the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRestOfALargeFrameGetsAroundADeadLink(boolean losesPulls) {
    Trial trial = new Trial(new Simulation(1), Shape.of(3).cuttingFramesOver(200));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 45, 100), GRID).until(20);
    List<SimMachine> sender = List.of(worker(trial, 0));
    List<SimMachine> receiver = List.of(worker(trial, 1));
    List<SimNetwork.Cut> cuts = new ArrayList<>();
    SimNetwork network = run.sim().network();
    network.tap(
        (from, to, message) -> {
          if (cuts.isEmpty()
              && is(PIECE_TAG, message)
              && sender.contains(from)
              && to.equals(receiver.get(0).address())) {
            cuts.add(
                losesPulls
                    ? network.cutOneWay(receiver, sender)
                    : network.cutOneWay(sender, receiver));
          }
        });
    long faultMs = run.sim().unixMs();
    assertThat(run.finish().catchUpMs(faultMs)).isZero();
    assertThat(cuts).hasSize(1);
    assertThat(run.ledger().head().writtenBy().attempt()).as("all in the first attempt").isOne();
  }

  @Test
  void aStalledLinkCostsABatchOneWaitAndNotOneForEachShuffle() {
    Trial trial = Runs.cluster(1, 9);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(9, 16, 1), GRID).until(10);
    run.sim().network().cutOneWay(List.of(worker(trial, 0)), List.of(worker(trial, 1)));
    run.finish();
    long worstMs = run.commits().stream().mapToLong(Run::latencyMs).max().orElseThrow();
    assertThat(worstMs - Run.latencyMs(run.commits().get(10)))
        .as("a wait is 20 ms or more")
        .isBetween(20L, 39L);
  }

  /** The cut outlasts the batches that a worker may run without news. */
  @Test
  void receiptsNewsAndReadersGetAroundTheCommittersDeadLinks() {
    Trial trial = Runs.cluster(1, 9);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(9, 60, 3), GRID).until(10);
    SimMachine committer = committer(run);
    List<SimMachine> cutOff = new ArrayList<>();
    trial
        .sim()
        .network()
        .tap(
            (from, to, message) -> {
              if (from.equals(committer) && is(FRAME_TAG, message) && cutOff.isEmpty()) {
                cutOff.addAll(
                    trial.sim().machines().stream()
                        .filter(m -> m.address().equals(to) || m.address().startsWith("r-"))
                        .toList());
                trial.sim().network().cut(List.of(committer), cutOff);
              }
            });
    long faultMs = run.sim().unixMs();
    assertThat(run.until(59).catchUpMs(faultMs)).isZero();
    assertThat(cutOff).as("a child in the tree, and the reader").hasSize(2);
    trial.finish(500);
  }

  @Test
  void aStalledLinkToTheMetastoreDelaysCommitsAndStartsNoRecovery() {
    Trial trial = Runs.cluster(1, 4);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 60, 3), GRID).until(10);
    SimMachine committer = committer(run);
    long faultMs = run.sim().unixMs();
    run.sim().metastore().setReachable(committer, false);
    run.sim().after(600, run.sim().metastore()::heal);
    assertThat(run.finish().catchUpMs(faultMs)).isBetween(600L, 2_500L);
    assertThat(run.ledger().head().writtenBy().attempt()).isOne();
  }

  @Test
  void aGridsLinksAreOpenBeforeTheFirstJob() {
    Simulation sim = new Simulation(1);
    sim.network().makeLinksCold();
    Trial trial = new Trial(sim, Shape.of(25));
    sim.runFor(5_000);
    int before = sim.network().pathsUsed();
    Runs.paced(trial, new Fraud(500), Traffic.steady(4, 2, 3), Runs.ONE_ATTEMPT).until(1);
    assertThat(sim.network().pathsUsed() - before)
        .as("new links, the reader's among them")
        .isLessThanOrEqualTo(25);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aWorkerThatIsMerelySlowIsNotAskedForItsFrames(int seed) {
    Trial trial = Runs.cluster(seed, 9);
    // A task's rare long delay is slowed down too, and would be a pause that is worth an ask.
    trial.sim().setTaskTime(20);
    worker(trial, 4).slowDown(20);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(9, 40, 1), 100, 7);
    log.setCost(2_000_000);
    Run run = Runs.submit(trial, new Fraud(500), log, GRID).until(9);
    long[] detours = {0};
    run.sim().network().tap((from, to, message) -> detours[0] += is(PASS_ON_TAG, message) ? 1 : 0);
    run.finish();
    assertThat(run.commits().subList(10, 40))
        .allSatisfy(commit -> assertThat(Run.latencyMs(commit)).isGreaterThan(140));
    assertThat(detours[0]).as("messages by detours in 30 batches").isZero();
  }

  private static SimMachine committer(Run run) {
    List<SimMachine> writers = new ArrayList<>();
    run.sim().metastore().observe((writer, changes) -> writers.add(writer.machine()));
    run.until(run.ledger().head().committed() + 1);
    return writers.stream().filter(m -> m.address().startsWith("w")).findFirst().orElseThrow();
  }

  static boolean is(int tag, byte[] message) {
    return message[0] == 2 * tag;
  }

  private static SimMachine worker(Trial trial, int index) {
    return trial.cluster().workers().get(index).machine();
  }
}
