package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.sim.workload.Refit;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;

/** How a job gets its state back when all its checkpoints are lost, and keeps it afterwards. */
class LongReplaysTest {
  private static final Settings SINGLE = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
  private static final Settings PAIRS = SINGLE.withTwin(Settings.Twin.ON);
  private static final Settings SELDOM =
      Runs.settings(50, 20_000, Settings.Shuffling.DIRECT).withTwin(Settings.Twin.ON);

  private static final String FALLBACK = "no worker in reach has .* rebuilding .*";

  /** Each record takes 4 ms, and leaves some state. */
  private record Laborious() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> key.value())
              .flatMap(
                  StateSpec.of("seen", Long.class),
                  Key.class,
                  (key, state, out) -> {
                    state.set(1L);
                    Simulation.spend(4_000_000);
                  })
              .output("nothing");
    }
  }

  private final Trial trial = Runs.cluster(1, 8);

  @Test
  void aLongReplayTakesAllWorkersAndTheJobThenHasPairsAgain() {
    Run run = Runs.paced(trial, new Laborious(), Traffic.steady(12, 900, 3), PAIRS).until(400);
    loseCheckpoints();
    awaitEvent(".*in a long replay.* on 8 workers.* from batch 0 .*");
    trial.sim().runFor(600);
    requireNonNull(trial.cluster().leader()).machine().kill();
    run.until(460);
    assertThat(events()).anyMatch(text -> text.contains("takes over attempt"));
    assertThat(run.ledger().head().checkpoint().baseBatch()).isGreaterThan(400);
    run.paired(40_000);
    run.finish();
  }

  @Test
  void aLightJobAmongManyIsLoadedByMoreWorkersForALongReplay() {
    for (int i = 0; i < 9; i++) {
      Runs.paced(trial, new Fraud(5), Traffic.steady(1, 1300, 1), Runs.ONE_ATTEMPT);
    }
    Run run = Runs.paced(trial, new Laborious(), Traffic.steady(2, 1200, 1), SINGLE).until(1000);
    loseCheckpoints();
    awaitEvent(".*in a long replay.* on 8 workers.* from batch 0 .*");
    run.until(1060);
  }

  @Test
  void noAttemptEndsUntilALostCheckpointIsReplaced() {
    AtomicBoolean isHeldUp = new AtomicBoolean();
    Spy.onLanes(trial, (call, args) -> !(isHeldUp.get() && call.equals("continueCheckpoint")));
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 400, 3), SELDOM).until(240);
    long committed = run.ledger().head().committed();
    isHeldUp.set(true);
    loseCheckpoints();
    run.until(committed + 1);
    long attempt = run.ledger().record().fence().attempt();
    run.until(committed + 90);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(attempt);

    isHeldUp.set(false);
    trial.await(
        () -> run.ledger().head().checkpoint().baseBatch() > committed && run.view().twinInStep(),
        3000,
        () -> "no full checkpoint, or no pairs: " + events());
    run.finish();
  }

  @Test
  void aMemberIsReplacedWithNoReplayThoughTheCheckpointIsLost() {
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 500, 3), SELDOM).until(310);
    long committed = run.ledger().head().committed();
    assertThat(run.ledger().head().checkpoint().batch()).isPositive();
    for (SimNode worker : trial.cluster().workers()) {
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(name -> name.contains("CHECKPOINT")).forEach(disk::lose);
    }
    trial.cluster().workers().get(0).machine().kill();
    trial.cluster().workers().get(0).start();
    run.until(committed + 10).paired(6000);
    trial.await(
        () -> run.ledger().head().checkpoint().baseBatch() > committed,
        20_000,
        () -> "no full checkpoint was taken: " + events());
    assertThat(events()).noneMatch(text -> text.matches(FALLBACK));
    run.finish();
  }

  @Test
  void aLineageOfManyIterationsIsNotHandedOutByTheCoordinator() {
    Run run =
        Runs.submit(
            trial,
            new Refit(14_000, 20),
            SimLog.Kind.UNPACED,
            Runs.uneven(5),
            SINGLE.withSpread(1));
    run.until(13_000);
    loseCheckpoints();
    run.finish();
    assertThat(events())
        .anyMatch(text -> text.contains("has been made again"))
        .noneMatch(text -> text.contains("key groups from batch 0"));
  }

  @Test
  void outputIsMadeAgainPastBatchesWhoseFewRowsAreInTheirManifests() {
    Traffic traffic = Traffic.uneven(new SplittableRandom(7), 4, 100, 120);
    Run run = Runs.paced(trial, new Fraud(500), traffic, SINGLE.withSpread(1)).finish();
    assertThat(run.manifests())
        .anyMatch(manifest -> manifest.rows().length > 0)
        .anyMatch(manifest -> !manifest.blocks().isEmpty());
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    List<String> warnings = new ArrayList<>();
    trial.sim().logTo(warnings::add);
    trial.readAll(run.owner());
    assertThat(warnings)
        .anyMatch(line -> line.contains("again, starting at batch"))
        .noneMatch(line -> line.contains("cannot be made again"));
  }

  private void loseCheckpoints() {
    LostCopiesTest.restartLosing(trial, name -> name.contains("CHECKPOINT"));
  }

  private void awaitEvent(String pattern) {
    trial.await(
        () -> events().stream().anyMatch(text -> text.matches(pattern)),
        30_000,
        () -> "no " + pattern);
  }

  private List<String> events() {
    return Runs.clusterView(trial).events().stream().map(ClusterView.Event::text).toList();
  }
}
