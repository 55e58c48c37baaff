package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Semantics;
import takt.base.Metastore;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimJob;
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

    boolean latest = stored.name().matches("V6.*|V5_TOLERANT.*");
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
    plant(trial, run.owner().job().name(), Semantics.V4);
    trial.cluster().loader().setDecoding(SemanticsUpgradeTest::rejectAllIfStrict);

    Code code = run.finish().ledger().record().spec().code();
    assertThat(code.semantics()).isEqualTo(Semantics.V5_TOLERANT);
  }

  @Test
  void norAfterARollbackFromAnotherJar() {
    ArchivedRun run = archivedUnderTolerantRules();
    byte[] first = run.jobOn(run.trial).jar();
    byte[] other = new byte[first.length];
    run.trial.cluster().loader().allowJar(other);

    assertThat(rulesAfterUpgrade(run, other)).isEqualTo(Semantics.V6);
    assertThat(rulesAfterUpgrade(run, first)).isEqualTo(Semantics.V5_TOLERANT);
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.assertSinkIsExact(run.trial);
  }

  @Test
  void norInARestoredJob() {
    ArchivedRun run = archivedUnderTolerantRules();
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    run.setUpRestoredJobs(
        restoredJob ->
            restoredJob.cluster().loader().setDecoding(SemanticsUpgradeTest::rejectAllIfStrict));

    Trial restoredJob = run.restoredJob();

    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    assertThat(restoredJob.cluster().job(NAME).spec().code().semantics())
        .isEqualTo(Semantics.V5_TOLERANT);
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void norInAJobThatStartsFromItsStateAndIsNoRestoredJob() {
    ArchivedRun run = archivedUnderTolerantRules();
    Trial other = Runs.cluster(2, 3);
    SimJob old = run.jobOn(other);
    SimJob next = new SimJob(NAME, old.workload(), old.log(), old.settings(), old.jarBytes());
    other.cluster().loader().add(next);

    other
        .cluster()
        .ask(
            admin -> admin.submit(next.submission().startingFrom(run.bucket.description(), "")),
            (none, refusal) -> assertThat(refusal).isNull());
    other.await(() -> other.cluster().job(NAME) != null, Trial.PATIENCE_MS, () -> "no job");

    assertThat(other.cluster().job(NAME).spec().code().semantics())
        .isEqualTo(Semantics.V5_TOLERANT);
  }

  private static List<LongFunction<Record>> rejectAllIfStrict(
      JobSpec spec, List<LongFunction<Record>> usual) {
    LongFunction<Record> strict =
        bits -> {
          throw new IllegalArgumentException("it would be rounded");
        };
    return spec.code().semantics().isStrict() ? List.of(strict) : usual;
  }

  private static ArchivedRun archivedUnderTolerantRules() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 30);
    plant(run.trial, NAME, Semantics.V4);
    run.await(
        "the job's own upgrade",
        () -> run.trial.cluster().job(NAME).spec().code().semantics() == Semantics.V5_TOLERANT);
    run.until(run.trial, run.trial.cluster().head(NAME).committed() + 100);
    return run;
  }

  private static Semantics rulesAfterUpgrade(ArchivedRun run, byte[] jar) {
    run.ask(run.trial, admin -> admin.upgrade(NAME, NAME, jar, Map.of()));
    run.await("the upgrade", () -> run.trial.cluster().job(NAME).upgrade() == null);
    return run.trial.cluster().job(NAME).spec().code().semantics();
  }

  private static Run submittedUnder(Semantics stored) {
    Trial trial = Runs.cluster(1, 3);
    Run run =
        Runs.paced(trial, new Fraud(500), Traffic.steady(8, 200, 2), Runs.ONE_ATTEMPT).until(30);
    plant(trial, run.owner().job().name(), stored);
    return run;
  }

  private static void plant(Trial trial, String job, Semantics stored) {
    trial.cluster().leader().machine().kill();
    String path = MetastorePaths.job(job);
    Metastore.Found found = trial.sim().metastore().peek(path);
    JobRecord record = JobRecord.FORMAT.decode(found.data());
    JobRecord earlier = record.withSpec(record.spec().with(with(record.spec().code(), stored)));
    trial
        .sim()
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
