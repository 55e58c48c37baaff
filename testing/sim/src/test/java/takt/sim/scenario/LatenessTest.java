package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.testsupport.KnownBug;

/** Where the promised times are not kept. */
class LatenessTest {
  /** A job whose every record takes a millisecond. */
  private record Busy() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> (long) Math.floorMod(key.value(), 1000))
              .flatMap(
                  StateSpec.of("unused", Long.class),
                  Key.class,
                  (key, state, out) -> Simulation.spend(1_000_000))
              .output("nothing");
    }
  }

  @Test
  @KnownBug(id = "G6", failsWith = "[catch-up in ms]")
  void aClusterThatIsThreeQuartersBusyCatchesUpWithinTenSeconds() {
    Trial trial = Runs.cluster(1, 8);
    Run run =
        Runs.paced(trial, new Busy(), Traffic.steady(8, 900, 75), Runs.ONE_ATTEMPT).until(200);
    long sinceMs = run.sim().unixMs();
    assertThat(run.catchUpMs(sinceMs - 5000)).as("lateness before the fault").isZero();

    trial.cluster().workers().get(3).machine().freeze();

    assertThat(run.finish().catchUpMs(sinceMs)).as("catch-up in ms").isLessThanOrEqualTo(10_000);
  }

  /** The slowness stands for code that the warm-up has not compiled. */
  @Test
  @KnownBug(id = "G7", failsWith = "[lateness in ms after the return]")
  void aWorkerThatReturnsWithColdCodeMakesNoAnswerLate() {
    assertThat(latenessOfReturnMs(1)).as("with warm code").isZero();
    assertThat(latenessOfReturnMs(20)).as("lateness in ms after the return").isZero();
  }

  private static long latenessOfReturnMs(double slowdown) {
    Trial trial = Runs.cluster(1, 4);
    Run run = Runs.paced(trial, new Busy(), Traffic.steady(8, 400, 15), Runs.ONE_ATTEMPT).until(50);
    SimNode worker = trial.cluster().workers().get(3);
    worker.machine().kill();
    run.until(200);
    long sinceMs = run.sim().unixMs();

    worker.machine().slowDown(slowdown);
    worker.start();
    run.sim().runFor(8_000);
    worker.machine().slowDown(1);

    return run.finish().catchUpMs(sinceMs);
  }

  @Test
  void pairsHideAFailureSoonAfterAnother() {
    for (long gapMs : new long[] {1000, 700, 400}) {
      assertThat(latenessMs(gapMs)).as("lateness in ms").isZero();
    }
  }

  private static long latenessMs(long gapMs) {
    Trial trial = Runs.cluster(1, 8);
    Settings paired = Settings.DEFAULT.withTwin(Settings.Twin.ON);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 400, 4), paired).until(100);
    assertThat(Runs.clusterView(trial).jobs().get(0).twinInStep()).isTrue();
    long sinceMs = run.sim().unixMs();

    run.members(0).get(0).machine().freeze();
    run.sim().runFor(gapMs);
    run.members(1).get(1).machine().freeze();

    return run.finish().catchUpMs(sinceMs);
  }
}
