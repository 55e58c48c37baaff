package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** Restarting, adding or retiring a worker makes no batch late. */
class PlannedChangesTest {
  /** A worker's state then takes seconds to load. */
  private static final long LOADING_NANOS_A_BYTE = 200_000;

  private static final int CHUNK_HEADER_BYTES = 140;

  @ParameterizedTest
  @EnumSource(names = {"OFF", "ON"})
  void allWorkersAreRestartedInTurnWithNoBatchLate(Settings.Twin twin) {
    Run run = submit(Runs.cluster(1, 6), Settings.DEFAULT.withTwin(twin)).until(50);
    long sinceMs = run.sim().unixMs();
    for (SimNode worker : run.trial().cluster().workers()) {
      terminate(run, List.of(worker), 6000);
      worker.start();
      run.sim().runFor(5000);
    }
    assertThat(run.catchUpMs(sinceMs)).isZero();
    assertThat(events(run)).noneMatch(text -> text.contains("is lost"));
  }

  @Test
  void largeStateLeavesAndArrivesWithNoBatchLate() {
    Trial trial = Runs.cluster(1, 4);
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("restore")) {
            int sizeBytes = ((ByteBuf) args[1]).readableBytes();
            Simulation.spend(LOADING_NANOS_A_BYTE * Math.max(0, sizeBytes - CHUNK_HEADER_BYTES));
          }
          return true;
        });
    Run run = submit(trial, Runs.ONE_ATTEMPT).until(300);
    long sinceMs = run.sim().unixMs();
    assertThat(Runs.refusalOf(trial, admin -> admin.retire("w1"))).isNull();
    assertThat(events(run.until(450))).contains("w1 has left");
    assertThat(run.catchUpMs(sinceMs)).as("lateness of the retirement").isZero();

    trial.addWorker();
    assertThat(events(run.until(700)))
        .anyMatch(text -> text.startsWith("some lanes have too little"));
    assertThat(run.catchUpMs(sinceMs)).as("lateness of the arrival").isZero();
  }

  @Test
  void workersThatAllStopWaitForNobody() {
    Run run = submit(Runs.cluster(1, 4), Runs.ONE_ATTEMPT).until(30);
    assertThat(terminate(run, run.trial().cluster().workers(), 10_000)).isLessThan(500);
  }

  @Test
  void aWorkerWithoutALeaderEndsSoon() {
    Run run = submit(Runs.cluster(1, 4), Runs.ONE_ATTEMPT).until(30);
    run.trial().cluster().coordinators().forEach(node -> node.machine().kill());
    assertThat(terminate(run, run.trial().cluster().workers().subList(0, 1), 10_000))
        .isLessThan(5000);
  }

  @Test
  void aDeadLinkToATakerOnlyDelaysTheHandover() {
    Run run = submit(Runs.cluster(1, 4), Runs.ONE_ATTEMPT).until(30);
    List<SimNode> workers = run.trial().cluster().workers();
    run.sim().network().cut(workers.get(0).machine(), workers.get(1).machine());
    terminate(run, workers.subList(0, 1), 30_000);
    assertThat(events(run)).noneMatch(text -> text.contains("rebuilding"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400})
  void aNewLeaderGoesOnWithTheHandover(int afterMs) {
    Run run = submit(Runs.cluster(1, 4), Runs.ONE_ATTEMPT).until(30);
    run.sim().after(afterMs, run.trial().cluster().leader().machine()::kill);
    terminate(run, run.trial().cluster().workers().subList(1, 2), 10_000);
    assertThat(events(run.until(80))).noneMatch(text -> text.contains("is lost"));
  }

  @Test
  void aWholePairHandsItsPlaceOverAtOnce() {
    Run run = submit(Runs.cluster(1, 4), Settings.DEFAULT.withTwin(Settings.Twin.ON)).until(50);
    assertThat(terminate(run, run.members(0), 30_000)).isLessThan(3000);
    assertThat(events(run)).anyMatch(text -> text.contains("moving"));
  }

  /** Returns how long they took to end. */
  private static long terminate(Run run, List<SimNode> workers, long withinMs) {
    long sinceMs = run.sim().millis();
    workers.forEach(worker -> run.trial().cluster().terminate(worker, () -> {}));
    run.trial()
        .await(
            () -> workers.stream().noneMatch(worker -> worker.machine().isRunning()),
            withinMs,
            () -> workers + " did not end");
    return run.sim().millis() - sinceMs;
  }

  private static Run submit(Trial trial, Settings settings) {
    return Runs.paced(trial, new Fraud(1_000_000), Traffic.steady(6, 1000, 4), settings);
  }

  private static List<String> events(Run run) {
    return Runs.clusterView(run.trial()).events().stream().map(ClusterView.Event::text).toList();
  }
}
