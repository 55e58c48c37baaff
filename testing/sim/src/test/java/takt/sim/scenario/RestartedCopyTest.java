package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.CopyAhead.Loaded;
import takt.engine.worker.move.JoinMessages;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.store.StoreMessages.Put;

/** A member's partner gives its copy up and begins anew, while one lane still loads the first. */
class RestartedCopyTest {
  private static final long SILENT_MS = BalanceTuning.JOIN_SILENT_MS + Intervals.UPKEEP_MS + 100;
  private static final long LOAD_MS = SILENT_MS + 2000;

  private final Simulation sim = new Simulation(1);
  private boolean hasSnapshot;
  private boolean wasSlow;

  /**
   * Nothing commits meanwhile, so the new pieces could name the snapshot's batch, and have more.
   */
  @Test
  void noPieceOfTheSecondCopyPassesForTheFirstOnesSnapshot() {
    Shape one = Shape.of(1);
    Trial trial =
        new Trial(
            sim, new Shape(4, 1, 2, 2, 3, one.keptBytes(), one.machine(), one.hotRecordsPerMs()));
    Spy.onLanes(trial, (call, args) -> slowsTheFirstLoad(call));
    Settings settings = Settings.DEFAULT.withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 20), settings);
    List<SimNode> ofTwoLanes = run.until(20).paired(5000).members(1);
    sim.network().setLatency(10_000, 10_000);
    sim.network().tap((from, to, message) -> standsStillAfterASnapshot(message));

    ofTwoLanes.get(1).machine().kill();
    ofTwoLanes.get(1).start();
    trial.await(() -> wasSlow, 10_000, () -> "no snapshot is loaded");
    run.paired(15_000);
    ofTwoLanes.get(0).machine().freeze();

    assertThat(run.finish().ledger().head().ended()).isTrue();
  }

  private boolean slowsTheFirstLoad(String call) {
    if (hasSnapshot && !wasSlow && call.equals("restore")) {
      wasSlow = true;
      Simulation.spend(LOAD_MS * 1_000_000);
    }
    return true;
  }

  /** At last only the answers are lost, so that no second round replaces the new pieces. */
  private void standsStillAfterASnapshot(byte[] sent) {
    if (!hasSnapshot && is(JoinMessages.Snapshot.class, sent)) {
      hasSnapshot = true;
      sim.network().setLost(each -> storesRows(each) || is(JoinMessages.Ask.class, each));
      loseAfter(SILENT_MS, RestartedCopyTest::storesRows);
      loseAfter(SILENT_MS + 400, each -> is(Loaded.class, each));
      loseAfter(LOAD_MS + 500, each -> false);
    }
  }

  private void loseAfter(long ms, Predicate<byte[]> messages) {
    sim.after(ms, () -> sim.network().setLost(messages));
  }

  private static boolean storesRows(byte[] message) {
    return is(Put.class, message) || MessageCodec.typeOf(message).getSimpleName().equals("PassOn");
  }

  private static boolean is(Class<? extends Record> type, byte[] message) {
    return MessageCodec.typeOf(message) == type;
  }
}
