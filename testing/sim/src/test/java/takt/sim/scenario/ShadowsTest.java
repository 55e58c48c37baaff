package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.Shadowed.LIVE;
import static takt.sim.scenario.Shadowed.SHADOW;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.log.Checkpoint;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.simworld.Simulation;

/**
 * A shadow follows its live job without holding it up, and is promoted at one batch or not at all.
 */
class ShadowsTest {
  private static final Settings SETTINGS =
      Runs.settings(Settings.AUTOMATIC, 1000, Settings.Shuffling.AUTOMATIC);

  private final Trial trial = Runs.cluster(1, 4);
  private final SimCluster cluster = trial.cluster();

  private Shadowed shadowed(Settings settings) {
    Shadowed jobs = Shadowed.ofReleases(trial, 1500, settings, null);
    jobs.submitShadowAfter(20);
    jobs.until(SHADOW, 25);
    return jobs;
  }

  @Test
  void aStoppedShadowRunsItsBatchesWithTheValuesThatTheLiveJobHadForThem() {
    Shadowed jobs = shadowed(SETTINGS);
    assertThat(Runs.refusalOf(trial, admin -> admin.stop(SHADOW))).isNull();
    for (int factor = 2; factor < 5; factor++) {
      jobs.live.setParameter("factor", "" + factor);
      trial.sim().runFor(2000);
    }

    assertThat(
            Runs.refusalOf(
                trial, admin -> admin.setParameter(SHADOW, "factor", "9").thenRun(() -> {})))
        .hasMessageContaining("follows its live job's value of 'factor'");
    jobs.until(LIVE, jobs.promote() + 10);
    assertThat(cluster.job(SHADOW).parameters())
        .hasSize(3)
        .isEqualTo(cluster.job(LIVE).parameters());
  }

  @Test
  void aShadowThatIsFarBehindTakesTheValuesThatHaveLeftTheLiveJobsRecord() {
    Shadowed jobs = withAStoppedShadowAndLargeValues(SETTINGS);
    assertThat(cluster.job(LIVE).earlierValues()).hasSizeGreaterThan(2);

    assertThat(Runs.refusalOf(trial, admin -> admin.resume(SHADOW))).isNull();

    jobs.until(SHADOW, cluster.head(LIVE).committed());
    jobs.until(LIVE, jobs.promote() + 10);
  }

  @Test
  void aShadowFailsIfValuesThatItLacksHaveExpired() {
    Shadowed jobs = withAStoppedShadowAndLargeValues(SETTINGS.withRetain(2_000));
    trial.sim().runFor(15_000);
    jobs.live.setParameter("factor", "99");
    trial.sim().runFor(1_000);

    assertThat(Runs.refusalOf(trial, admin -> admin.resume(SHADOW))).isNull();

    trial.await(() -> !cluster.job(SHADOW).state().isActive(), 30_000, () -> "it runs on");
    assertThat(cluster.job(SHADOW).failure()).contains("has removed values of parameters");
  }

  /** They are more than a record holds, and the last few fit into a crowded one. */
  private Shadowed withAStoppedShadowAndLargeValues(Settings settings) {
    Shadowed jobs = Shadowed.ofReleases(trial, Traffic.steady(2, 100_000, 2), settings, null);
    jobs.submitShadowAfter(5);
    jobs.until(SHADOW, 10);
    assertThat(Runs.refusalOf(trial, admin -> admin.stop(SHADOW))).isNull();
    for (int factor = 2; factor < 19; factor++) {
      jobs.live.setParameter("factor", " ".repeat(factor < 15 ? 60_000 : 0) + factor);
      trial.sim().runFor(1_000);
    }
    return jobs;
  }

  @Test
  void theLiveJobTakesTheShadowsLanesAndLoadsNothing() {
    Shadowed jobs = shadowed(SETTINGS);

    jobs.until(LIVE, jobs.promote() + 10);

    assertThat(Runs.clusterView(trial).events().stream().map(ClusterView.Event::text))
        .filteredOn(text -> text.contains("takes the code and the state"))
        .singleElement()
        .matches(text -> !text.contains("rebuilding"));
  }

  @Test
  void aValueThatOnlyTheShadowHasGoesWithItsCode() {
    Shadowed jobs = shadowed(SETTINGS);
    assertThat(
            Runs.refusalOf(
                trial, admin -> admin.setParameter(SHADOW, "factor", "1").thenRun(() -> {})))
        .isNull();

    long first = jobs.promote();

    assertThat(cluster.job(LIVE).parameters()).containsExactly(new Parameter("factor", "1", first));
  }

  @Test
  void aShadowThatFailsMakesNoBatchOfTheLiveJobLate() {
    Shadowed jobs = Shadowed.ofReleases(trial, 1500, SETTINGS, null);
    jobs.until(LIVE, 30);
    Fence attempt = cluster.job(LIVE).fence();
    List<CommitJudge.Commit> commits = new ArrayList<>();
    jobs.live.ledger().onCommit(commits::add);
    jobs.submitShadowAfter(30);
    jobs.until(SHADOW, 50);

    assertThat(Runs.refusalOf(trial, admin -> admin.cancel(SHADOW))).isNull();
    jobs.askForPromotion(Map.of());
    jobs.awaitAnswer();
    jobs.until(LIVE, 100);

    assertThat(jobs.refusal).hasMessageContaining("pay2 is cancelled");
    assertThat(cluster.job(LIVE).fence()).isEqualTo(attempt);
    assertThat(commits)
        .allMatch(commit -> commit.manifest().isSkipped() || Runs.Run.latencyMs(commit) < 400);
  }

  @Test
  void aSubmitThatCannotMakeTheLiveJobsBatchesIsRefused() {
    Shadowed jobs = Shadowed.ofReleases(trial, 1500, SETTINGS, null);
    jobs.until(LIVE, 5);
    Submission usual = jobs.submission();
    Function<Settings, Submission> with =
        settings ->
            new Submission(
                    SHADOW, SHADOW, usual.jar(), usual.options(), usual.source(), "store", settings)
                .shadowing(LIVE);
    Map<String, Submission> wrong =
        Map.of(
            "no job other", usual.shadowing("other"),
            "leave out --sink", usual.withSinks(Map.of("out", "discard")),
            "leave out --archive", usual.withArchive("s3://sim/pay2"),
            "leave out --key-groups", with.apply(SETTINGS.withKeyGroups(2)),
            "leave out --batch",
                with.apply(
                    new Settings(
                        200, 0, 0, 0, Settings.DAY_MS, Settings.Shuffling.AUTOMATIC, true)));

    new TreeMap<>(wrong)
        .forEach(
            (why, submission) ->
                assertThat(Runs.refusalOf(trial, admin -> admin.submit(submission)))
                    .hasMessageContaining(why));
    assertThat(Runs.refusalOf(trial, admin -> admin.promote(LIVE, Map.of()).thenRun(() -> {})))
        .hasMessageContaining("is no shadow");
  }

  @Test
  void bothJobsGoOnIfTheShadowDoesNotStopInTime() {
    Shadowed jobs = shadowed(SETTINGS);
    boolean[] hasHung = {false};
    trial
        .sim()
        .metastore()
        .observe(
            (writer, changes) -> {
              if (!hasHung[0] && cluster.job(SHADOW).state() == JobState.STOPPING) {
                hasHung[0] = true;
                cluster.workers().forEach(worker -> worker.machine().disk().hang(9_000));
              }
            });

    jobs.askForPromotion(Map.of());
    jobs.awaitAnswer();

    assertThat(jobs.refusal).hasMessageContaining("waited 8 s for the shadow's checkpoint");
    jobs.until(SHADOW, cluster.head(LIVE).committed() + 50);
    jobs.until(LIVE, jobs.promote() + 10);
  }

  @Test
  void aPromotedShadowStaysUntilTheLiveJobHasLetGoOfItsCheckpoint() {
    Shadowed jobs = shadowed(SETTINGS.withRetain(5_000));
    long first = jobs.promote();

    assertThat(jobs.promote()).isEqualTo(first);
    assertThat(Runs.refusalOf(trial, admin -> admin.resume(SHADOW)))
        .hasMessageContaining("has been promoted");
    assertThat(Runs.refusalOf(trial, admin -> admin.delete(SHADOW)))
        .hasMessageContaining("has been promoted");
    trial.await(() -> cluster.job(SHADOW) == null, 2 * Trial.PATIENCE_MS, () -> "the shadow stays");
    assertThat(cluster.head(LIVE).bases(false))
        .noneMatch(base -> base.revision() == Checkpoint.IMPORTED);
    jobs.live.request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
    trial.audit();
  }

  @Test
  void aShadowFailsOnceItsLiveJobIsDeleted() {
    shadowed(SETTINGS).live.request(Owner.Wish.DELETE);

    trial.await(
        () -> cluster.job(SHADOW).state() == JobState.FAILED,
        Trial.PATIENCE_MS,
        () -> "it runs on");

    assertThat(cluster.job(SHADOW).failure()).contains("pay, has been deleted");
    assertThat(Runs.refusalOf(trial, admin -> admin.delete(SHADOW))).isNull();
  }

  /**
   * The live job's start is kept too, and a replay from there would give the first release's sums.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void lostStateIsMadeAgainAsTheShadowMadeIt(int batchesLater) {
    Shadowed jobs = shadowed(SETTINGS);
    long first = jobs.promote();
    jobs.until(LIVE, first - 1 + batchesLater);

    LostCopiesTest.restartLosing(trial, name -> name.contains("CHECKPOINT"));

    jobs.until(LIVE, cluster.head(LIVE).committed() + 60);
    assertThat(cluster.head(LIVE).checkpoint().baseBatch()).isGreaterThan(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void threeDisksMayBeLostAtThePromotion(int firstWorker) {
    Trial six = new Trial(new Simulation(1), Shape.of(6).onHostsOf(6));
    Shadowed jobs = Shadowed.ofReleases(six, 1500, SETTINGS, null);
    jobs.submitShadowAfter(20);
    jobs.until(SHADOW, 60);
    long first = jobs.promote();
    List<SimNode> hit = six.cluster().workers().subList(firstWorker, firstWorker + 3);

    six.cluster().workers().forEach(worker -> worker.machine().kill());
    hit.forEach(worker -> worker.machine().disk().wipe());
    six.cluster().workers().forEach(SimNode::start);

    jobs.until(LIVE, first + 60);
  }

  @Test
  void lostOutputIsMadeAgainOnBothSidesOfAPromotion() {
    Shadowed jobs = shadowed(SETTINGS);
    jobs.until(LIVE, jobs.promote() + 40);
    jobs.live.request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);

    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));

    trial.readAll(jobs.live);
  }
}
