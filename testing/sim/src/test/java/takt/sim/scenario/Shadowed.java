package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.job.Promotion;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.log.Manifest;
import takt.runtime.Programs;
import takt.sim.archive.SimBucket;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/**
 * A live job, a shadow of it, and an operator who asks for its promotion as the client does. Each
 * commit of both is held against the plain loop.
 */
final class Shadowed {
  static final String LIVE = "pay";
  static final String SHADOW = "pay2";

  final Trial trial;
  final Owner live;
  private final SimJob shadow;
  private boolean isAsking;

  /** The last answer, which is a batch or a refusal. */
  Long firstBatch;

  Throwable refusal;

  /** The first release is live, and the second is to be its shadow. */
  static Shadowed ofReleases(Trial trial, int batches, Settings settings, SimBucket archive) {
    return ofReleases(trial, uneven(trial, batches), settings, archive);
  }

  static Shadowed ofReleases(Trial trial, Traffic traffic, Settings settings, SimBucket archive) {
    SimCluster cluster = trial.cluster();
    cluster
        .loader()
        .wrapPrograms(
            (spec, usual) ->
                Programs.compile(
                    Release.JOB,
                    spec.code().options(),
                    spec.code().semantics(),
                    spec.code().dropCounts(),
                    spec.code().shape(),
                    Simulation::strandNanos));
    LongSupplier second =
        () -> promotionIn(cluster).map(its -> its.afterBatch() + 1).orElse(Long.MAX_VALUE);
    return new Shadowed(trial, new Release(1, second), Release.SECOND, traffic, settings, archive);
  }

  Shadowed(
      Trial trial,
      Workload ofLive,
      Workload ofShadow,
      int batches,
      Settings settings,
      SimBucket archive) {
    this(trial, ofLive, ofShadow, uneven(trial, batches), settings, archive);
  }

  private Shadowed(
      Trial trial,
      Workload ofLive,
      Workload ofShadow,
      Traffic traffic,
      Settings settings,
      SimBucket archive) {
    this.trial = trial;
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, traffic, settings.intervalMs(), 7);
    live = trial.submit(new SimJob(LIVE, ofLive, log, settings, 1000, archive));
    shadow = new SimJob(SHADOW, ofShadow, log, settings.withTwin(Settings.Twin.AUTO), 1000);
    trial.cluster().loader().add(shadow);
    trial.cluster().loader().allowJar(shadow.jar());
  }

  private static Traffic uneven(Trial trial, int batches) {
    return Traffic.uneven(new SplittableRandom(trial.sim().seed()), 6, batches, 20);
  }

  private static Optional<Promotion> promotionIn(SimCluster cluster) {
    return cluster.job(LIVE).spec().promotions().stream().findFirst();
  }

  Optional<Promotion> promotion() {
    return promotionIn(trial.cluster());
  }

  Submission submission() {
    return shadow.submission().shadowing(LIVE);
  }

  /** Submits the shadow once the live job has committed a batch. */
  void submitShadowAfter(long batch) {
    until(LIVE, batch);
    CommitJudge judge = new CommitJudge(trial.cluster(), shadow);
    judge.allowClockError(live.ledger().clockErrorMs());
    judge.onCommit(commit -> requireFollowing(judge.record(), commit.manifest()));
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(submission()))).isNull();
  }

  private void requireFollowing(JobRecord its, Manifest manifest) {
    Violation.unless(
        manifest.lastBatch() <= live.ledger().head().committed(),
        () -> "the shadow has committed batch " + manifest.lastBatch() + " before the live job");
    JobRecord ahead = live.ledger().record();
    Violation.unless(
        manifest.isSkipped()
            || manifest.batch()
                < Math.max(its.spec().shadowOf().joinsAt(), live.ledger().head().firstLineage())
            || Parameter.valuesAt(its.parameters(), manifest.batch())
                .entrySet()
                .containsAll(Parameter.valuesAt(ahead.parameters(), manifest.batch()).entrySet()),
        () -> "the shadow has run batch " + manifest.batch() + " with other values");
  }

  void until(String job, long batch) {
    trial.await(
        () -> trial.cluster().head(job).committed() >= batch,
        100 * batch + Trial.PATIENCE_MS,
        () ->
            job + " has not committed batch " + batch + ": " + trial.cluster().job(job).failure());
  }

  /** Asks once, and again only if no leader has answered. */
  void askForPromotion(Map<String, String> options) {
    isAsking = true;
    trial
        .cluster()
        .ask(
            admin -> admin.promote(SHADOW, options),
            (batch, failure) -> {
              if (failure instanceof NotLeaderException) {
                trial.sim().after(100, () -> askForPromotion(options));
                return;
              }
              trial.sim().log("the promotion's answer is " + (failure == null ? batch : failure));
              Violation.unless(
                  failure == null || failure instanceof IllegalArgumentException,
                  () -> "" + failure);
              isAsking = false;
              firstBatch = batch;
              refusal = failure;
            });
  }

  /** Runs until the answer, and checks it against the record. */
  void awaitAnswer() {
    trial.await(() -> !isAsking, 2 * Trial.PATIENCE_MS, () -> "the promotion has no answer");
    assertThat(promotion().map(its -> its.afterBatch() + 1).orElse(null))
        .as("%s", refusal)
        .isEqualTo(firstBatch);
  }

  long promote() {
    askForPromotion(Map.of());
    awaitAnswer();
    assertThat(refusal).isNull();
    return firstBatch;
  }
}
