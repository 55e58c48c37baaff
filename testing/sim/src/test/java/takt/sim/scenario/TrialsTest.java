package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.StateSpec;
import takt.engine.coordinator.Admin;
import takt.engine.job.Findings;
import takt.engine.job.Settings;
import takt.runtime.Programs;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** Values and upgrades that are first tried on all stages, with the job's true state. */
class TrialsTest {
  private static final int RECORDS_A_BATCH = 6 * 5;

  /** Its last stage needs the state of both before, and passes no row unless it is told to. */
  private record Counting() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) -> {
        Parameter<Long> share = pipeline.parameter("share", Long.class, 1L);
        Parameter<Long> showsFrom = pipeline.parameter("shows_from", Long.class, Long.MAX_VALUE);
        int divisor = options.integer("divisor", 1, 0, 9);
        pipeline
            .source(Key.class)
            .keyBy(key -> Math.floorMod(key.value(), 5))
            .map(StateSpec.of("first", Long.class), Key.class, (key, unused, at) -> key)
            .keyBy(key -> 0)
            .map(
                StateSpec.of("count", Long.class),
                Long.class,
                (key, count, at) -> {
                  count.set(count.orElse(0L) + 1);
                  long seen = count.orElse(0L) / at.get(share) / divisor;
                  return seen > at.get(showsFrom) ? seen : -1;
                })
            .filter(seen -> seen >= 0)
            .output("nothing");
      };
    }
  }

  private Trial trial = Runs.cluster(1, 3);

  @ParameterizedTest
  @ValueSource(strings = {"alone", "pairs"})
  void aValueThatMakesALaterStageThrowIsRefused(String copies) {
    if (copies.equals("pairs")) {
      trial = new Trial(new Simulation(1), Shape.of(4));
    }
    Run run = submit(copies.equals("alone") ? Settings.Twin.OFF : Settings.Twin.ON).until(100);

    assertThat(answer(admin -> admin.trying().setParameter("job0", "share", "0")))
        .asString()
        .contains("so it is not set", "Stage 2", "ArithmeticException");
    assertThat(run.ledger().record().parameters()).isEmpty();
    assertThat(run.finish().catchUpMs(0)).isZero();
  }

  @Test
  void soIsSuchAnUpgradeAndASoundOneIsMade() {
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, usual) ->
                Programs.compile(new Counting().job(), spec.code().options(), () -> 0));
    Run run = submit(Settings.Twin.OFF).until(100);

    assertThat(
            answer(
                admin ->
                    admin.trying().upgrade("job0", "job0", new byte[0], Map.of("divisor", "0"))))
        .asString()
        .contains("keeps its old code", "Stage 2", "ArithmeticException");
    assertThat(
            answer(
                admin ->
                    admin.trying().upgrade("job0", "job0", new byte[0], Map.of("divisor", "2"))))
        .isEqualTo("done");
    assertThat(run.finish().ledger().record().spec().code().revision()).isOne();
  }

  /** The count passes the limit inside the trial's batches only if it starts at its true value. */
  @ParameterizedTest
  @ValueSource(ints = {30, 280})
  void aTrialHasTheTrueStateAndSetsNothing(int batch) {
    Run run = submit(Settings.Twin.OFF).until(batch);
    Findings all = (Findings) answer(admin -> admin.tryParameter("job0", "shows_from", "0"));
    long limit = RECORDS_A_BATCH * all.firstBatch() + 7;
    Findings most =
        (Findings) answer(admin -> admin.tryParameter("job0", "shows_from", "" + limit));

    assertThat(all.changedRows()).isPositive().isEqualTo(all.records());
    assertThat(most.firstBatch())
        .isEqualTo(all.firstBatch())
        .isEqualTo(run.ledger().head().checkpoint().batch() + 1);
    assertThat(most.changedRows()).isEqualTo(most.records() - 7);
    assertThat(run.finish().ledger().record().parameters()).isEmpty();
  }

  @Test
  void theSameValueChangesNoRowAlsoIfAWorkerDiesMeanwhile() {
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(6, 400, 5), Runs.ONE_ATTEMPT).until(250);
    trial.sim().after(20, () -> trial.cluster().workers().get(1).machine().kill());
    String weights = "[20000, 55000, 3500, 280000, -35000, 45000, 110000, 400, 900]";
    Findings found = (Findings) answer(admin -> admin.tryParameter("job0", "weights", weights));

    assertThat(found.rows()).isPositive().isEqualTo(found.records());
    assertThat(found.changedRows()).isZero();
    run.finish();
  }

  private Run submit(Settings.Twin twin) {
    return Runs.paced(
        trial, new Counting(), Traffic.steady(6, 320, 5), Settings.DEFAULT.withTwin(twin));
  }

  private <T> Object answer(Function<Admin, CompletableFuture<T>> request) {
    List<Object> answers = new ArrayList<>();
    // The cluster's own answer would time out sooner than a trial that loses a worker.
    trial
        .cluster()
        .ask(
            admin ->
                request
                    .apply(admin)
                    .whenComplete(
                        (value, failure) ->
                            answers.add(
                                failure != null ? failure : value != null ? value : "done")),
            (value, failure) -> {});
    trial.await(() -> !answers.isEmpty(), 60_000, () -> "no answer");
    return answers.get(0);
  }
}
