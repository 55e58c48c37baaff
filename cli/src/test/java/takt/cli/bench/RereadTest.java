package takt.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.cli.cluster.LocalCluster;
import takt.engine.job.Settings;

class RereadTest {
  private static Workload workload(long seed, double rate) {
    Traffic traffic = new Traffic(seed, 1, 50).with("invalid_share", 0.05).phase(0.1, rate);
    return Workload.fraud(traffic.profile(), false, 100, 0);
  }

  private static Recording claiming(Workload other, Recording real) {
    return new Recording(
        1, other, "", 0, 0, true, real.batches(), List.of(), Usage.UNKNOWN, List.of());
  }

  @Test
  void wrongSurplusAndMissingRowsAreEachFound() throws IOException {
    try (Rig rig = new Rig(line -> {})) {
      rig.start(null, LocalCluster.Options.workers(1).withCores(1));
      Recording real;
      try (Run run = new Run(rig, "job", workload(1, 5000), "store", Settings.DEFAULT, true)) {
        run.awaitEnd();
        real = run.finish(true);
      }
      assertThat(real.problems()).isEmpty();
      assertThat(Reread.of(rig, "job", real)).isEqualTo(new Reread.Result(500, List.of()));
      for (Workload other : List.of(workload(2, 5000), workload(1, 4990), workload(1, 5010))) {
        assertThat(Reread.of(rig, "job", claiming(other, real)).problems())
            .singleElement()
            .asString()
            .startsWith("batch 0 ");
      }
    }
  }
}
