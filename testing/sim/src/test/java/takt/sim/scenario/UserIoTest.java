package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;

/** The trial compares every committed row with the plain loop's. */
class UserIoTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void ioFailuresHalfwayThroughStagesAndReplaysChangeNoRow(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AtomicInteger failuresLeft = new AtomicInteger(12);
    Troubled job =
        new Troubled(
            () -> {
              if (random.nextInt(700) == 0 && failuresLeft.getAndDecrement() > 0) {
                throw new UncheckedIOException(new ConnectException("the registry is away"));
              }
            });
    Trial trial = Runs.cluster(seed, 2 + seed);
    Run run = Runs.paced(trial, job, Traffic.steady(8, 100, 10), Settings.DEFAULT).until(10);
    trial.cluster().workers().get(1).machine().kill();
    run.finish();

    assertThat(failuresLeft.get()).isNotPositive();
  }
}
