package takt.engine.coordinator.shadow;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.JobStates;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.coordinator.admission.FileDelivery;
import takt.engine.coordinator.admission.JobUpgrade;
import takt.engine.coordinator.archive.ChangeRequests;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.job.SinkRoute;
import takt.engine.job.StoredFile;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.ShadowTuning;
import takt.runtime.Drops;
import takt.runtime.Skip;

/**
 * One promotion, up to its {@link Cutover}. Nothing here disturbs the live job: it waits for the
 * shadow to be level, has the shadow's code checked and loaded as for an upgrade, and waits for a
 * fresh checkpoint.
 */
final class Promoter {
  private final LeaderTerm term;
  private final JobSupervisor live;
  private final JobSupervisor shadow;
  private final Map<String, String> options;
  private final CompletableFuture<Long> answer = new CompletableFuture<>();

  /** A step refuses by throwing {@link IllegalArgumentException}. */
  private final Scope scope;

  private final Logs logs;

  /** As it was at the request. The promotion is refused if its code or own values change. */
  private final JobRecord tried;

  private final List<Parameter> ownValues = new ArrayList<>();

  /** The shadow's last batch when a checkpoint was asked for. */
  private long hastenedAt;

  private long checkpointDueMs;
  private int trials;
  private @Nullable Cutover cutover;

  /**
   * @param options what an upgrade takes beside the code's own options
   */
  Promoter(
      LeaderTerm term,
      Jobs jobs,
      JobSupervisor live,
      JobSupervisor shadow,
      Map<String, String> options) {
    this.term = term;
    this.live = live;
    this.shadow = shadow;
    this.options = options;
    tried = shadow.record();
    scope = term.scope().containing(this::refuse);
    logs = new Logs(scope, term.context().blocks(), live.record().id(), tried.id());
    scope.every(
        Intervals.REVIEW_MS,
        () -> {
          if (!live.scope().isOpen() || !shadow.scope().isOpen()) {
            boolean isDeleted =
                jobs.get(logs.liveId()) == null || jobs.get(logs.shadowId()) == null;
            refuse(
                isDeleted
                    ? new IllegalArgumentException("the job or its shadow has been deleted")
                    : new NotLeaderException());
          }
        });
  }

  /** The first batch of the shadow's code in the live job. */
  CompletableFuture<Long> answer() {
    return answer;
  }

  boolean isOf(JobSupervisor job) {
    return job.record().id() == tried.id();
  }

  void begin() {
    scope.run(
        () -> {
          if (!Set.of(Drops.OPTION, SinkRoute.STORED_OPTION).containsAll(options.keySet())) {
            throw new IllegalArgumentException(
                "a promotion keeps the shadow's options; to change one, upgrade the shadow");
          }
          JobStates.requireState(live.record(), JobState.RUNNING);
          // An earlier leader may have stopped it for this very request.
          CompletableFuture<Void> runs = new CompletableFuture<>();
          onceDone(runs, () -> whenLevel(this::checkSeam));
          shadow.change(ChangeToken.NONE, Cutover::running, runs);
        });
  }

  private void whenLevel(Consumer<Head> then) {
    awaitLevel(scope.millis() + ShadowTuning.CATCH_UP_MS, then);
  }

  private void awaitLevel(long endMs, Consumer<Head> then) {
    JobStates.requireState(live.record(), JobState.RUNNING);
    JobStates.requireState(shadow.record(), JobState.RUNNING);
    long intervalMs = tried.spec().settings().intervalMs();
    logs.head(
        logs.liveId(),
        ahead ->
            logs.head(
                logs.shadowId(),
                head -> {
                  long behind = ahead.committed() - head.committed();
                  if (head.committed() >= 0 && behind * intervalMs <= ShadowTuning.LEVEL_MS) {
                    then.accept(head);
                  } else if (scope.millis() < endMs) {
                    scope.after(ShadowTuning.FOLLOW_MS, () -> awaitLevel(endMs, then));
                  } else {
                    throw new IllegalArgumentException(
                        "shadow %s is at batch %d, and its live job at %d; try again once 'takt status' shows that it has caught up"
                            .formatted(tried.spec().name(), head.committed(), ahead.committed()));
                  }
                }));
  }

  private void checkSeam(Head head) {
    logs.seam(
        head.committed(),
        seam -> {
          seam.check(head.committed(), live.record().spec().code(), shadow.record().spec().code());
          hastenedAt = head.committed();
          checkpointDueMs = scope.millis() + ShadowTuning.CHECKPOINT_MS;
          shadow.hastenCheckpoint();
          copyValues(ownValuesOf(tried).entrySet().iterator());
        });
  }

  /** Those that the live job has never had. Skips of input have done their work. */
  private Map<String, String> ownValuesOf(JobRecord job) {
    Map<String, String> own = new TreeMap<>(Parameter.valuesAt(job.parameters(), Long.MAX_VALUE));
    own.keySet().removeAll(Parameter.valuesAt(live.record().parameters(), Long.MAX_VALUE).keySet());
    own.keySet()
        .removeIf(
            name ->
                Skip.ofParameter(name).filter(skip -> !(skip instanceof Skip.Joined)).isPresent());
    return own;
  }

  /** A file becomes the live job's own, since it outlasts the shadow. */
  private void copyValues(Iterator<Map.Entry<String, String>> left) {
    JarBlocks files = new JarBlocks(scope, term.context().blocks());
    if (!left.hasNext()) {
      files.fetch(tried.spec().code(), this::tryUpgrade);
      return;
    }
    Map.Entry<String, String> value = left.next();
    Consumer<String> copied =
        scope.guarded(
            json -> {
              ownValues.add(new Parameter(value.getKey(), json, 0));
              copyValues(left);
            });
    if (StoredFile.isReference(value.getValue())) {
      FileDelivery delivery = new FileDelivery(term, live, value.getKey());
      files.fetch(
          StoredFile.of(value.getValue()).blocks(),
          file -> delivery.store(file, copied, this::refuse));
    } else {
      copied.accept(value.getValue());
    }
  }

  private void tryUpgrade(byte[] jar) {
    List<Parameter> values = live.record().parameters();
    Code code = tried.spec().code();
    Map<String, String> all = new TreeMap<>(code.options());
    all.putAll(options);
    CompletableFuture<Void> refusal = new CompletableFuture<>();
    onceDone(refusal, () -> {});
    var fromShadow =
        new JobUpgrade.FromShadow(
            code,
            List.copyOf(ownValues),
            scope.guarded(upgrade -> awaitCheckpoint(() -> cutOver(upgrade, values, jar))));
    live.decide(
        ChangeRequests.Kind.CODE,
        scope.guard(
            () ->
                new JobUpgrade(term, live, ChangeToken.NONE, fromShadow, refusal)
                    .apply(code.name(), jar, all)),
        refusal);
  }

  private void awaitCheckpoint(Runnable then) {
    whenLevel(
        head -> {
          if (head.checkpoint().batch() < hastenedAt && scope.millis() < checkpointDueMs) {
            scope.after(Intervals.QUICK_LOOK_MS, () -> awaitCheckpoint(then));
          } else {
            then.run();
          }
        });
  }

  /**
   * @param checked the live job's values that the code was tried with
   */
  private void cutOver(UnaryOperator<JobRecord> upgrade, List<Parameter> checked, byte[] jar) {
    if (!live.record().parameters().equals(checked) && ++trials < ShadowTuning.TRIALS) {
      tryUpgrade(jar);
      return;
    }
    // What would be refused at the end of the pause is refused before it, if it shows.
    var unused = promoted(upgrade, live.record(), hastenedAt);
    cutover =
        new Cutover(
            term, live, shadow, logs, (now, batch) -> promoted(upgrade, now, batch), this::succeed);
    cutover.begin();
  }

  /** The live job's record with the shadow's code and values after a batch. */
  private JobRecord promoted(UnaryOperator<JobRecord> upgrade, JobRecord now, long lastBatch) {
    JobStates.requireState(now, JobState.RUNNING);
    if (!shadow.scope().isOpen()) {
      throw new IllegalArgumentException("the shadow has failed or been deleted meanwhile");
    }
    JobRecord its = shadow.record();
    if (!its.latestCode().equals(its.spec().code())
        || !its.spec().code().equals(tried.spec().code())
        || !ownValuesOf(its).equals(ownValuesOf(tried))) {
      throw new IllegalArgumentException(
          "the shadow was upgraded meanwhile, or a parameter was set; try again");
    }
    JobRecord next = upgrade.apply(now);
    List<Parameter> history = next.parameters();
    for (Parameter value : ownValues) {
      history = new Parameter(value.name(), value.json(), lastBatch + 1).addedTo(history);
    }
    next = next.withParameters(history);
    if (!next.fitsAsARemedy()) {
      throw new IllegalArgumentException(
          "the live job's record has no room for the shadow's own values; give a large value as a file");
    }
    return next;
  }

  private void onceDone(CompletableFuture<?> step, Runnable then) {
    var unused =
        step.whenComplete(
            (value, refusal) -> scope.execute(refusal == null ? then : () -> refuse(refusal)));
  }

  private void succeed(long firstBatch) {
    scope.close();
    answer.complete(firstBatch);
  }

  private void refuse(Throwable why) {
    if (!(why instanceof IllegalArgumentException || why instanceof NotLeaderException)) {
      term.scope().world().metDefect(why);
    }
    scope.close();
    if (cutover != null) {
      cutover.abandon(String.valueOf(why.getMessage()));
    }
    answer.completeExceptionally(why);
  }
}
