package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import takt.engine.log.Manifest;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

class ClosingTimesTest {
  /** With sparse input, each batch has other workers, and those begin it when they can. */
  @Test
  void anUnpacedBatchClosesNoEarlierThanTheOneBefore() {
    for (long seed = 0; seed < 4; seed++) {
      Traffic sparse = Traffic.uneven(new SplittableRandom(seed), 4, 60, 1);
      Run run =
          Runs.submit(
              Runs.cluster(seed, 4), new Fraud(50), SimLog.Kind.UNPACED, sparse, Runs.ONE_ATTEMPT);
      assertThat(run.finish().manifests()).map(Manifest::closedAtMs).isNotEmpty().isSorted();
    }
  }
}
