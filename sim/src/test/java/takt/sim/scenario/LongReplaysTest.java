package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.sim.workload.Refit;

/** How a job gets its state back when all its checkpoints are lost, and keeps it afterwards. */
class LongReplaysTest {
  private static final Settings SINGLE = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
  private static final Settings TWINS = SINGLE.withTwin(Settings.Twin.ON);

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
  void aLongReplayTakesAllWorkersAndTheJobThenHasTwinsAgain() {
    Run run = Runs.paced(trial, new Laborious(), Traffic.steady(12, 900, 3), TWINS).until(400);
    loseCheckpoints();
    run.until(460);
    assertThat(events())
        .anyMatch(text -> text.matches(".*in a long replay.* on 8 workers.* from batch 0 .*"));
    trial.await(() -> run.ledger().record().twin() != null, 40_000, () -> "no twin started");
    run.finish();
  }

  @Test
  void noTwinStartsFromALostCheckpointEvenUnderANewLeader() {
    Settings seldom =
        Runs.settings(50, 20_000, Settings.Shuffling.DIRECT).withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 500, 3), seldom).until(260);
    long committed = run.ledger().head().committed();
    loseCheckpoints();
    awaitEvent("key groups from batch 0");
    requireNonNull(trial.cluster().leader()).machine().kill();
    run.ledger()
        .onCommit(
            commit -> {
              if (run.ledger().head().checkpoint().baseBatch() <= committed) {
                assertThat(run.ledger().record().twin()).isNull();
              }
            });
    run.until(committed + 30);
    trial.await(
        () -> run.ledger().head().checkpoint().baseBatch() > committed,
        3000,
        () -> "the lost checkpoint was not replaced flat out");
    run.finish();
  }

  @Test
  void aLineageOfManyIterationsIsNotHandedOutByTheCoordinator() {
    Run run =
        Runs.submit(
            trial, new Refit(14_000, 20), SimLog.Kind.UNPACED, Runs.uneven(5), SINGLE.withSpread(1));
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

  private void awaitEvent(String part) {
    trial.await(
        () -> events().stream().anyMatch(text -> text.contains(part)), 30_000, () -> "no " + part);
  }

  private List<String> events() {
    return Runs.clusterView(trial).events().stream().map(ClusterView.Event::text).toList();
  }
}
