package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.connector.Semantics;
import takt.base.Metastore;
import takt.engine.coordinator.Admin;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A job of earlier semantics moves on, by itself or with its user's upgrade, and stays right. */
class SemanticsUpgradeTest {
  @ParameterizedTest
  @EnumSource(Semantics.class)
  void aBuiltInJobIsUpgradedOnceUnlessItHasTheLatest(Semantics stored) {
    Code code = submittedUnder(stored).finish().ledger().record().spec().code();

    assertThat(code.revision()).isEqualTo(stored.atLeastV6() ? 0 : 1);
    assertThat(code.semantics()).isEqualTo(stored.atLeastV6() ? stored : Semantics.LATEST);
  }

  @Test
  void aJobThatItsOwnUpgradeFindsToMisreadItsInputFails() {
    Run run = jarUnder(Semantics.V5, 2);
    run.trial().cluster().loader().findMisreading("another schema");

    assertThatThrownBy(run::finish).hasMessageContaining("failed: misread input: another schema");
  }

  @Test
  void norCanSuchAJobBeResumed() {
    Run run = jarUnder(Semantics.V5, 2);
    var cluster = run.trial().cluster();
    cluster.loader().findMisreading("another schema");
    assertThatThrownBy(run::finish).hasMessageContaining("another schema");
    run.owner().leave();
    List<String> answers = new ArrayList<>();

    cluster.ask(
        admin -> admin.resume(run.owner().job().name()),
        (none, refusal) -> answers.add(String.valueOf(refusal)));
    run.trial().await(() -> !answers.isEmpty(), Trial.PATIENCE_MS, () -> "no answer");

    assertThat(answers.get(0)).contains("cannot be resumed", "another schema");
  }

  @Test
  void aJarWithStrictRulesMovesOnByItself() {
    Code code = jarUnder(Semantics.V5, 2).finish().ledger().record().spec().code();

    assertThat(code.semantics()).isEqualTo(Semantics.LATEST);
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5_TOLERANT"})
  void aTolerantJarWaitsForItsUsersUpgrade(Semantics stored) {
    Run run = jarUnder(stored, 2);
    Trial trial = run.trial();
    String name = run.owner().job().name();
    assertWaits(trial, name, trial.sim()::runFor);
    assertThat(trial.cluster().job(name).latestCode().semantics()).isEqualTo(stored);

    long last = trial.cluster().head(name).committed();
    trial.cluster().leader().machine().kill();
    trial.cluster().coordinators().forEach(SimNode::start);
    assertWaits(trial, name, trial.sim()::runFor);
    assertThat(trial.cluster().head(name).committed()).isEqualTo(last);

    assertThat(refusalOfUpgrade(run)).isEmpty();
    assertThat(run.finish().ledger().record().spec().code().semantics())
        .isEqualTo(Semantics.LATEST);
  }

  @Test
  void thatUpgradeIsRefusedIfTheStrictRulesRejectTheInput() {
    Run run = jarUnder(Semantics.V5_TOLERANT, 20);
    run.trial().cluster().loader().setDecoding(SemanticsUpgradeTest::rejectAllIfStrict);
    assertWaits(run.trial(), run.owner().job().name(), run.sim()::runFor);

    assertThat(refusalOfUpgrade(run)).contains("keeps its old code");
  }

  @Test
  void aJobWithAnArchiveWaitsAndGoesOnToo() {
    ArchivedRun run = archivedUnderTolerantRules();

    upgradeAndFinish(run, run.trial);
  }

  @Test
  void aRestoredJobMakesItsOriginalsBatchesAgainAndThenWaits() {
    ArchivedRun run = archivedUnderTolerantRules();
    long original = run.trial.cluster().head(NAME).committed();
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());

    Trial restored = run.restoredJob();

    assertWaits(restored, NAME, run::runFor);
    assertThat(restored.cluster().head(NAME).committed()).isGreaterThanOrEqualTo(original);
    assertThat(restored.cluster().job(NAME).latestCode().semantics())
        .isEqualTo(Semantics.V5_TOLERANT);
    upgradeAndFinish(run, restored);
  }

  @Test
  void anyOtherJobFromItsStateNeedsAnotherJar() {
    ArchivedRun run = archivedUnderTolerantRules();
    SimJob old = run.jobOn(run.trial);

    assertThat(refusalOfCopy(run, old.jarBytes())).contains("tolerant rules", "Rebuild");
    assertThat(refusalOfCopy(run, old.jarBytes() + 1)).isEmpty();
  }

  private static String refusalOfCopy(ArchivedRun run, int jarBytes) {
    Trial other = Runs.cluster(2, 3);
    SimJob old = run.jobOn(other);
    SimJob next = new SimJob(NAME, old.workload(), old.log(), old.settings(), jarBytes);
    other.cluster().loader().add(next);
    return refusalOf(
        other, admin -> admin.submit(next.submission().startingFrom(run.bucket.description(), "")));
  }

  private static String refusalOfUpgrade(Run run) {
    SimJob job = run.owner().job();
    return refusalOf(
        run.trial(), admin -> admin.upgrade(job.name(), job.name(), job.jar(), Map.of()));
  }

  private static String refusalOf(Trial trial, Function<Admin, CompletableFuture<Void>> request) {
    List<String> answers = new ArrayList<>();
    trial.cluster().ask(request, (none, why) -> answers.add(why == null ? "" : why.getMessage()));
    trial.await(() -> !answers.isEmpty(), Trial.PATIENCE_MS, () -> "no answer");
    return answers.get(0);
  }

  private static void assertWaits(Trial trial, String name, LongConsumer runFor) {
    runFor.accept(20_000);
    long last = trial.cluster().head(name).committed();
    runFor.accept(5_000);

    assertThat(trial.cluster().head(name).committed()).isEqualTo(last);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor())
        .contains("takt upgrade --name " + name);
  }

  private static void upgradeAndFinish(ArchivedRun run, Trial cluster) {
    run.ask(cluster, admin -> admin.upgrade(NAME, NAME, run.jobOn(cluster).jar(), Map.of()));

    assertThat(run.awaitEnd(cluster)).isEmpty();
    assertThat(cluster.cluster().job(NAME).spec().code().semantics()).isEqualTo(Semantics.LATEST);
    run.assertSinkIsExact(cluster);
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
    run.until(run.trial, 60);
    plant(run.trial, NAME, Semantics.V5_TOLERANT);
    assertWaits(run.trial, NAME, run::runFor);
    return run;
  }

  private static Run jarUnder(Semantics stored, int recordsABatch) {
    Trial trial = Runs.cluster(1, 3);
    Settings settings = Runs.ONE_ATTEMPT;
    Traffic traffic = Traffic.steady(8, 600, recordsABatch);
    var log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, settings.intervalMs(), 7);
    Run run = Runs.submit(trial, new Fraud(500), log, settings, 1000).until(30);
    plant(trial, run.owner().job().name(), stored);
    return run;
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
