package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.log.Manifest;
import takt.engine.log.Owners;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** Key groups that go from one running worker to another. */
class MovesTest {
  private static final int WORKERS = 6;

  private final Trial trial = Runs.cluster(1, WORKERS);
  private final BitSet replayed = new BitSet();
  private final List<String> calls = new ArrayList<>();
  private final List<ClusterView> insights = new ArrayList<>();

  @Test
  void aWorkerThatStaysSlowLosesLoadAndItsLossThenRebuildsTwoWorkersGroups() {
    Run run = submit(Traffic.steady(24, 200, 2));
    run.owner().job().log().setCost(1_500_000);
    run.until(20);
    SimNode slow = trial.cluster().workers().get(2);
    slow.machine().slowDown(8);
    trial.await(() -> calls.contains("handOver"), 15_000, () -> "no key group was moved");
    run.until(run.ledger().head().committed() + 3);
    replayed.clear();
    slow.machine().kill();
    run.finish();
    int keyGroups = run.ledger().record().spec().settings().keyGroups();
    assertThat(replayed.cardinality())
        .isBetween(keyGroups / WORKERS, 2 * (keyGroups / WORKERS + 1));
  }

  @Test
  void aRestartedWorkerRunsTheJobsCodeBeforeItTakesPart() {
    Run run = submit(Traffic.steady(16, 120, 3)).until(30);
    SimNode worker = trial.cluster().workers().get(2);
    worker.machine().kill();
    run.until(60);
    long attempt = run.ledger().record().fence().attempt();
    calls.clear();
    worker.start();
    trial.await(() -> calls.contains("close"), 5_000, () -> "the warm-up's lane was not closed");
    assertThat(calls).contains("warm-up");
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt);
    run.finish();
    assertThat(run.ledger().record().fence().attempt()).isGreaterThan(attempt);
    byte[] owners =
        run.manifests().stream()
            .map(Manifest::owners)
            .filter(packed -> packed.length > 0)
            .reduce((earlier, later) -> later)
            .orElseThrow();
    assertThat(IntStream.of(Owners.unpack(owners).seatOfGroup()).distinct())
        .as("the workers that run the last batch")
        .hasSize(WORKERS);
    // Any of them may have no row in one batch.
    assertThat(run.manifests().subList(118, 120)).anyMatch(last -> last.blocks().size() == WORKERS);
  }

  @Test
  void aReturnedWorkerWaitsQuietlyWhileAPauseWouldMakeBatchesLate() {
    Run run = submit(Traffic.steady(12, 400, 1)).until(10);
    SimNode worker = trial.cluster().workers().get(2);
    worker.machine().freeze();
    run.until(40);
    // Batches now take over 300 ms, which is on time and leaves no room.
    trial.sim().network().setLatency(45_000, 45_000);
    run.until(60);
    long thawedMs = run.sim().unixMs();
    long attempt = run.ledger().record().fence().attempt();
    worker.machine().thaw();
    run.until(160);
    assertThat(trial.cluster().standing(worker)).isEqualTo(Roster.Standing.UP);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt);
    assertThat(run.catchUpMs(thawedMs)).isZero();
    trial.cluster().ask(Admin::clusterView, (clusterView, failure) -> insights.add(clusterView));
    run.until(161);
    assertThat(insights.get(0).heartbeats().get(worker.id()).jobs().get(0).started())
        .isEqualTo(Fence.NONE);

    trial.sim().network().setLatency(300, 700);
    trial.await(() -> calls.contains("handOver"), 10_000, () -> "it got no key group");
    assertThat(run.until(run.ledger().head().committed() + 5).catchUpMs(thawedMs)).isZero();
  }

  @Test
  void aReturnedWorkerTakesPartOnlyOnceAllItsLinksCanBeOpen() {
    Run run = submit(Traffic.steady(12, 100, 1)).until(10);
    SimNode worker = trial.cluster().workers().get(2);
    worker.machine().freeze();
    run.until(40);
    long thawedMs = run.sim().unixMs();
    worker.machine().thaw();
    run.sim().runFor(1_900);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(2);
    assertThat(run.finish().catchUpMs(thawedMs)).isZero();
    assertThat(run.ledger().record().fence().attempt()).isGreaterThan(2);
  }

  private Run submit(Traffic traffic) {
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("assign") && (Boolean) args[2]) {
            replayed.or((BitSet) args[0]);
          }
          return calls.contains(call) || calls.add(call);
        },
        () -> calls.add("warm-up"));
    return Runs.paced(trial, new Fraud(500), traffic, Runs.ONE_ATTEMPT);
  }
}
