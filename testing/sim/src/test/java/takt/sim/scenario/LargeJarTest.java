package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.engine.job.JarBlocks;
import takt.engine.job.Settings;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;
import takt.store.BlockRef;

class LargeJarTest {
  /** The simulator's loader refuses a jar of which any byte differs. */
  @Test
  void aLargeJarReachesEveryWorkerWholeInSmallBlocks() {
    Trial trial = Runs.cluster(1, 4);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 20, 3), 100, 7);
    int jarBytes = 2 * JarBlocks.PIECE_BYTES + 5;
    Owner owner = trial.submit(new SimJob("big", new Fraud(100), log, Settings.DEFAULT, jarBytes));
    List<CommitJudge.Commit> commits = new ArrayList<>();
    owner.ledger().onCommit(commits::add);

    new Runs.Run(trial, owner, commits).until(5);

    assertThat(owner.ledger().record().spec().code().jarBlocks())
        .extracting(BlockRef::sizeBytes)
        .containsExactly(JarBlocks.PIECE_BYTES, JarBlocks.PIECE_BYTES, 5);
  }

  @Test
  void aJarIsFreedOnceTheRecordNoLongerNamesIt() {
    assertThat(bytesAfterUpgrades(0)).as("the jars that nothing names").isLessThan(4 << 20);
  }

  @Test
  void aFileInUseOutlastsItsRevisionAndKeepsNoLaterJar() {
    assertThat(bytesAfterUpgrades(8 << 20)).isBetween(9L << 20, 12L << 20);
  }

  /** Options this long leave no room for an earlier revision in the job's record. */
  private static long bytesAfterUpgrades(int fileBytes) {
    Trial trial = Runs.cluster(1, 3);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 20, 3), 100, 7);
    SimJob job = new SimJob("big", new Fraud(100), log, Settings.DEFAULT, 1 << 20);
    Job withAFile =
        (pipeline, options) -> {
          pipeline.fileParameter("model", () -> 0, file -> file.length);
          job.workload().job().define(pipeline, options);
        };
    Program program =
        Programs.compile(withAFile, job.workload().options(), Simulation::strandNanos);
    trial.cluster().loader().wrapPrograms((spec, plain) -> program);
    Owner owner = trial.submit(job);
    owner.request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
    if (fileBytes > 0) {
      trial
          .cluster()
          .ask(admin -> admin.setFile("big", "model", new byte[fileBytes]), (from, failure) -> {});
      trial.sim().runFor(5000);
    }
    for (int i = 0; i < 6; i++) {
      Map<String, String> options = Map.of("rules", "x".repeat(200_000));
      trial
          .cluster()
          .ask(admin -> admin.upgrade("big", "big", job.jar(), options), (none, failure) -> {});
      trial.sim().runFor(2000);
    }
    trial.sim().runFor(60_000);

    assertThat(owner.ledger().record().spec().code().revision()).isEqualTo(6);
    return trial.cluster().workers().get(0).machine().disk().usedBytes();
  }
}
