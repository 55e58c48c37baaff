package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Semantics;
import takt.base.Metastore;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A leader moves a running job of earlier semantics on, and the job's rows stay right. */
class SemanticsUpgradeTest {
  @ParameterizedTest
  @EnumSource(Semantics.class)
  void aJobIsUpgradedOnceUnlessItHasTheLatest(Semantics stored) {
    Code code = submittedUnder(stored).finish().ledger().record().spec().code();

    boolean latest = stored.name().startsWith("V5");
    assertThat(code.revision()).isEqualTo(latest ? 0 : 1);
    assertThat(code.semantics()).isEqualTo(latest ? stored : Semantics.LATEST);
  }

  @Test
  void aJarOfEarlierRulesNeverGetsStrictOnes() {
    Trial trial = Runs.cluster(1, 3);
    Settings settings = Runs.ONE_ATTEMPT;
    var log =
        new SimLog(
            trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 200, 2), settings.intervalMs(), 7);
    Run run = Runs.submit(trial, new Fraud(500), log, settings, 1000).until(30);
    plant(run, Semantics.V4);

    Code code = run.finish().ledger().record().spec().code();
    assertThat(code.semantics()).isEqualTo(Semantics.V5_TOLERANT);
    assertThat(code.tolerates(run.owner().job().jar())).as("in a rollback").isTrue();
    assertThat(code.tolerates(new byte[1000])).as("another jar").isFalse();
  }

  private static Run submittedUnder(Semantics stored) {
    Trial trial = Runs.cluster(1, 3);
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 2), Runs.ONE_ATTEMPT).until(30);
    plant(run, stored);
    return run;
  }

  private static void plant(Run run, Semantics stored) {
    run.trial().cluster().leader().machine().kill();
    String path = MetastorePaths.job(run.owner().job().name());
    Metastore.Found found = run.sim().metastore().peek(path);
    JobRecord record = JobRecord.FORMAT.decode(found.data());
    JobRecord earlier = record.withSpec(record.spec().with(with(record.spec().code(), stored)));
    run.sim()
        .metastore()
        .plant(path, new Metastore.Found(JobRecord.FORMAT.encode(earlier), found.version()));
  }

  static Code with(Code code, Semantics semantics) {
    return new Code(
        code.name(),
        code.jar(),
        code.options(),
        code.revision(),
        code.shape(),
        code.stages(),
        semantics,
        code.restOfJar(),
        code.acceptsReplay(),
        code.dropped(),
        code.inputFields());
  }
}
