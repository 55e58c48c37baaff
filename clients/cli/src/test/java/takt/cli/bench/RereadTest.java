package takt.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;
import takt.tools.bench.BenchCluster;
import takt.tools.bench.BenchProfiles;
import takt.tools.bench.BenchRun;
import takt.tools.bench.BenchWorkload;
import takt.tools.bench.Recording;
import takt.tools.bench.Reread;
import takt.tools.bench.Shard;
import takt.tools.bench.Usage;

class RereadTest {
  private static BenchWorkload workload(long seed, double rate) {
    BenchProfiles traffic =
        new BenchProfiles(seed, 1, 50).with("invalid_share", 0.05).phase(0.1, rate);
    return BenchWorkload.fraud(traffic.profile(), false, 100, 0);
  }

  private static Recording claiming(BenchWorkload other, Recording real) {
    return new Recording(
        1, other, "", 0, 0, true, Shard.ALL, real.batches(), List.of(), Usage.UNKNOWN, List.of());
  }

  @Test
  void wrongSurplusAndMissingRowsAreEachFound() throws IOException {
    try (BenchCluster rig = new BenchCluster(line -> {})) {
      rig.start(null, LocalCluster.Options.workers(1).withCores(1));
      Recording real;
      try (BenchRun run =
          new BenchRun(rig, "job", workload(1, 5000), "store", Settings.DEFAULT, true)) {
        run.awaitEnd();
        real = run.finish(true);
      }
      assertThat(real.problems()).isEmpty();
      assertThat(Reread.of(rig, "job", real)).isEqualTo(new Reread.Result(500, List.of()));
      for (BenchWorkload other : List.of(workload(2, 5000), workload(1, 4990), workload(1, 5010))) {
        assertThat(Reread.of(rig, "job", claiming(other, real)).problems())
            .singleElement()
            .asString()
            .startsWith("batch 0 ");
      }
    }
  }
}
