package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.sim.input.SimLog;
import takt.sim.workload.WordCount;

class AddedPartitionsTest {
  @Test
  void aResumedJobRunsNoBatchWithoutThePartitionsThatWereAddedMeanwhile() {
    Trial trial = Runs.cluster(1, 3);
    Runs.Run run =
        Runs.submit(
                trial,
                new WordCount(300, 60_000),
                SimLog.Kind.LIVE,
                Runs.uneven(200),
                Runs.ONE_ATTEMPT)
            .until(20);
    run.owner().request(Owner.Wish.STOP);
    trial.await(run.owner()::isContent, Trial.PATIENCE_MS, () -> "the job did not stop");
    int before = run.commits().size();
    SimLog log = run.owner().job().log();
    log.addPartitions(1);
    log.setCountingNanos(1_500_000_000);

    run.owner().request(Owner.Wish.RUN);
    run.until(run.ledger().head().committed() + 1);

    assertThat(run.manifests().get(before).cuts()).hasSize(log.partitions());
  }
}
