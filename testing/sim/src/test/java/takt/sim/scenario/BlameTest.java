package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.log.Manifest;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** What the status page and {@code takt explain} say of late batches. */
class BlameTest {
  @ParameterizedTest
  @ValueSource(longs = {1_900, 6_000})
  void anOutageOfTheMetastoreIsLaidOnNoWorker(long outageMs) {
    Run run =
        Runs.paced(Runs.cluster(1, 4), new Fraud(50), Traffic.steady(8, 150, 3), Runs.ONE_ATTEMPT)
            .until(30);
    run.sim().metastore().setDown(true);
    run.sim().runFor(outageMs);
    run.sim().metastore().setDown(false);

    assertThat(run.finish().manifests())
        .map(Manifest::holdup)
        .filteredOn(holdup -> holdup.ms() > 300)
        .isNotEmpty()
        .allMatch(holdup -> holdup.seat() < 0);
  }
}
