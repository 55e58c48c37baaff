package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.policy.WarmUpTuning;
import takt.runtime.JobFailedException;
import takt.runtime.Step;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** A heavy job runs its first seconds before its clock starts, and nothing comes of that. */
class DryRunTest {
  private final Trial trial = Runs.cluster(1, 8);

  /** Those with which a later stage has run: one for each round, and the job's own. */
  private final NavigableSet<Long> origins = new TreeSet<>();

  private final List<Long> batches = new ArrayList<>();
  private Runnable inLaterStages = () -> {};

  @Test
  void itRunsAllStagesAndLeavesNothing() {
    Run run = submit(Settings.DEFAULT);
    List<List<String>> files = blockFiles();
    untilClock(run);

    assertThat(origins).isNotEmpty();
    assertThat(batches).contains(0L, 24L).doesNotContain(25L);
    assertThat(events()).anyMatch(text -> text.startsWith("ends its dry run after round 1"));
    assertThat(Head.FORMAT.encode(run.ledger().head())).isEqualTo(Head.FORMAT.encode(Head.EMPTY));
    assertThat(blockFiles()).isEqualTo(files);
    assertThat(run.finish().catchUpMs(0)).isZero();
    assertThat(blockFiles()).isNotEqualTo(files);
    trial.cleanUp();
  }

  @Test
  void itIsOverWellBeforeTheClockStarts() {
    Run run = submit(Runs.ONE_ATTEMPT);
    List<Long> calledAtMs = new ArrayList<>();
    inLaterStages = () -> calledAtMs.add(trial.sim().unixMs());
    long originMs = untilClock(run).originMs();
    run.sim().runFor(originMs - run.sim().unixMs());

    assertThat(calledAtMs).isNotEmpty().allMatch(ms -> ms < originMs - 500);
    assertThat(events()).contains("begins a dry run on 8 workers");
    assertThat(run.finish().manifests().get(0).blocks()).hasSize(8);
  }

  @Test
  void itGoesOnUntilARoundIsOnTime() {
    Run run = submit(Settings.DEFAULT);
    runCold(20);
    run.sim().runFor(2 * WarmUpTuning.ROUND_MS);
    assertThat(run.ledger().record().originMs()).isEqualTo(JobRecord.NO_ORIGIN);
    runCold(1);

    assertThat(untilClock(run).originMs() - run.ledger().record().traits().submittedAtMs())
        .isLessThan(5 * WarmUpTuning.ROUND_MS);
    assertThat(run.finish().catchUpMs(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.01, 20})
  void whileCompilersAreBusyItEndsOnlyInTimeForTheFirstOutput(double slowness) {
    Run run = submit(Settings.DEFAULT);
    runCold(slowness);
    JobRecord job = untilClock(run);

    assertThat(job.originMs() - job.traits().submittedAtMs()).isBetween(20_000L, 27_000L);
    runCold(1);
    run.finish();
  }

  @Test
  void aJobThatIsLateWithIdleCompilersWaitsForOneRound() {
    Run run = submit(Settings.DEFAULT);
    trial.cluster().workers().forEach(worker -> worker.machine().slowDown(20));
    untilClock(run);

    assertThat(origins).hasSize(1);
    runCold(1);
    run.finish();
  }

  @Test
  void theJobKeepsItsPlacesThoughOtherWorkersSeemQuickerByThen() {
    Run run = submit(Settings.DEFAULT);
    run.sim().runFor(1000);
    trial.cluster().workers().get(0).machine().steal(10);
    untilClock(run);
    run.until(1);

    assertThat(run.view().pairs()).anyMatch(pair -> pair.get(0).equals(firstWorker().id()));
    run.finish();
  }

  @Test
  void aFailureInItOnlyEndsIt() {
    Run run = submit(Settings.DEFAULT);
    runCold(1.01);
    inLaterStages =
        () -> {
          throw new JobFailedException("no model");
        };
    untilClock(run);
    inLaterStages = () -> {};

    assertThat(events()).contains("ends its dry run after round 1: a batch has failed");
    assertThat(run.finish().ledger().record().state()).isEqualTo(JobState.FINISHED);
  }

  @Test
  void aSlowCallIsNeitherInterruptedNorBegunAgain() {
    Run run = submit(Runs.ONE_ATTEMPT);
    runCold(1.01);
    inLaterStages = () -> Simulation.spend(10_000_000_000L);
    run.sim().runFor(9000);
    inLaterStages = () -> {};

    assertThat(origins).hasSize(1);
    run.finish();
    assertThat(events()).noneMatch(text -> text.contains("is lost"));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1500, 3200})
  void aWorkerDiesInIt(int afterMs) {
    Run run = submit(afterMs == 1500 ? Runs.ONE_ATTEMPT : Settings.DEFAULT);
    run.sim().runFor(afterMs);
    firstWorker().machine().kill();
    run.sim().runFor(1000);
    firstWorker().start();

    run.finish();
    trial.cleanUp();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1500, 3200})
  void theLeaderDiesInIt(int afterMs) {
    Run run = submit(Settings.DEFAULT);
    run.sim().runFor(afterMs);
    SimNode leader = trial.cluster().leader();
    leader.machine().kill();
    run.sim().runFor(1000);
    leader.start();

    assertThat(run.finish().catchUpMs(0)).isZero();
    trial.cleanUp();
  }

  @ParameterizedTest
  @EnumSource(names = {"STOP", "CANCEL"})
  void theJobIsEndedInIt(Owner.Wish wish) {
    Run run = submit(Settings.DEFAULT);
    runCold(20);
    run.sim().runFor(1500);
    run.owner().request(wish);
    trial.finish(2000);
    run.sim().runFor(1000);
    batches.clear();
    run.sim().runFor(2 * WarmUpTuning.ROUND_MS);

    assertThat(batches).isEmpty();
    trial.cleanUp();
  }

  private SimNode firstWorker() {
    return trial.cluster().workers().get(0);
  }

  private void runCold(double factor) {
    trial.cluster().workers().forEach(worker -> worker.machine().runCold(factor));
  }

  private List<List<String>> blockFiles() {
    return trial.cluster().workers().stream()
        .map(
            worker ->
                worker.machine().disk().names().stream()
                    .filter(name -> name.startsWith("blocks-"))
                    .toList())
        .toList();
  }

  private List<String> events() {
    return Runs.clusterView(trial).events().stream().map(ClusterView.Event::text).toList();
  }

  private JobRecord untilClock(Run run) {
    run.sim().runFor(100);
    trial.await(
        () -> run.ledger().record().originMs() != JobRecord.NO_ORIGIN, 30_000, () -> "no clock");
    return run.ledger().record();
  }

  private Run submit(Settings settings) {
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("run")) {
            origins.add(((Step) args[0]).originMs());
            batches.add(((Step) args[0]).batch());
            inLaterStages.run();
          }
          return true;
        });
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(8, 30, 320), 100, 7);
    log.offerDryRun();
    log.setCost(20_000);
    return Runs.submit(trial, new Fraud(500), log, settings);
  }
}
