package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Semantics;
import takt.base.Metastore;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.meta.MetastorePaths;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A leader moves a running job of earlier semantics on, and the job's rows stay right. */
class SemanticsUpgradeTest {
  @ParameterizedTest
  @EnumSource(Semantics.class)
  void aJobIsUpgradedOnceUnlessItHasTheLatest(Semantics stored) {
    Code code = submittedUnder(stored).finish().ledger().record().spec().code();

    boolean latest = stored == Semantics.V5 || stored == Semantics.V5_SIGNED_ZERO;
    assertThat(code.revision()).isEqualTo(latest ? 0 : 1);
    assertThat(code.semantics()).isEqualTo(latest ? stored : Semantics.LATEST);
  }

  @Test
  void aJobKeepsItsRulesIfTheNewOnesWouldRejectItsInput() {
    Run run = submittedUnder(Semantics.V4);
    LongFunction<Record> strict =
        bits -> {
          throw new IllegalArgumentException("it would be rounded");
        };
    run.trial()
        .cluster()
        .loader()
        .setDecoding(
            (spec, usual) -> spec.code().semantics().atLeastV5() ? List.of(strict) : usual);

    assertThat(run.finish().ledger().record().spec().code().semantics()).isEqualTo(Semantics.V4);
    assertThat(Runs.clusterView(run.trial()).events())
        .anyMatch(event -> event.text().contains("it would be rounded"));
  }

  private static Run submittedUnder(Semantics stored) {
    Trial trial = Runs.cluster(1, 3);
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 2), Runs.ONE_ATTEMPT).until(30);
    trial.cluster().leader().machine().kill();
    String path = MetastorePaths.job(run.owner().job().name());
    Metastore.Found found = run.sim().metastore().peek(path);
    JobRecord record = JobRecord.FORMAT.decode(found.data());
    JobRecord earlier = record.withSpec(record.spec().with(with(record.spec().code(), stored)));
    run.sim()
        .metastore()
        .plant(path, new Metastore.Found(JobRecord.FORMAT.encode(earlier), found.version()));

    return run;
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
