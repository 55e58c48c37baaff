package takt.engine.recompute;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.DamagedException;
import takt.base.Messenger;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.log.StateRequests;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecomputeTuning;
import takt.engine.recompute.RecomputeMessages.Answer;
import takt.engine.recompute.RecomputeMessages.StateAsked;
import takt.engine.recompute.RecomputeMessages.StateIs;
import takt.store.RecomputeRequests;

/**
 * Starts recomputations: for readers that find no copy of some output, and for a coordinator or a
 * client that finds none of a checkpoint, or wants the last state of a job that has ended without
 * one. A worker leads one {@link Recomputation} at a time, for a job's state if any is asked for,
 * and otherwise for the batch that has been wanted longest. A state that has been refused before is
 * asked for again without end, so it only takes turns with output.
 */
public final class Recomputations {
  private static final Logger LOG = LoggerFactory.getLogger(Recomputations.class);

  private static final String TOPIC = "lost output";

  /** The batches of a range cannot be made, and nobody tries again for a while. */
  private record Refusal(
      long job, long firstBatch, long lastBatch, String sentence, long untilMs) {}

  private final RecomputeContext recomputeContext;
  private final Scope scope;
  private final RecomputeParts parts;

  /** By job and batch, when it was last asked for. Readers have a bounded window. */
  private final Map<Long, NavigableMap<Long, Long>> wanted = new LinkedHashMap<>();

  /** When each was last asked for. A coordinator asks for one state of a job. */
  private final Map<StateAsked, Long> wantedStates = new LinkedHashMap<>();

  /** Each is kept only for a while, since the state may be lost again. */
  private final Map<StateAsked, StateIs> stateAnswers = new HashMap<>();

  /** The states that have been refused, and when each was last asked for or refused. */
  private final Map<StateAsked, Long> refusedStates = new HashMap<>();

  private final List<Refusal> refusals = new ArrayList<>();
  private @Nullable Recomputation running;
  private boolean starting;
  private boolean reviewing;
  private long usedAtMs;
  private long startedAtMs;

  /** Whether the latest recomputation, which may still be starting, is one of state. */
  private boolean makesState;

  public Recomputations(RecomputeContext recomputeContext) {
    this.recomputeContext = recomputeContext;
    scope = new Scope(recomputeContext.world());
    parts = new RecomputeParts(recomputeContext);
    new SideMirrors(recomputeContext, scope).start();
    Trials trials = new Trials(recomputeContext, parts);
    Messenger messenger = recomputeContext.messenger();
    messenger.on(
        RecomputeRequests.Lost.class,
        (from, lost) ->
            messenger.send(
                from,
                new RecomputeRequests.Progress(
                    lost.ticket(), asked(lost.block().job(), lost.block().batch()))));
    messenger.on(StateAsked.class, (from, ask) -> messenger.send(from, asked(ask)));
    messenger.on(StateRequests.Lost.class, (from, lost) -> messenger.send(from, asked(lost)));
    messenger.on(
        Answer.class,
        (from, answer) -> {
          trials.heard(answer);
          if (running != null) {
            running.heard(answer);
          }
        });
  }

  public RecomputeParts parts() {
    return parts;
  }

  private StateRequests.Progress asked(StateRequests.Lost lost) {
    StateIs answer = asked(new StateAsked(lost.job(), lost.batch()));
    Checkpoint made = answer.made();
    return new StateRequests.Progress(
        lost, made == null ? List.of() : made.layers(), answer.refusal());
  }

  private StateIs asked(StateAsked ask) {
    StateIs known = stateAnswers.get(ask);
    if (known != null) {
      return known;
    }
    wantedStates.put(ask, scope.millis());
    refusedStates.replace(ask, scope.millis());
    reviewSoon();
    return new StateIs(ask.job(), ask.batch(), null, "");
  }

  private String asked(long job, long batch) {
    for (Refusal refusal : refusals) {
      if (refusal.job() == job && refusal.firstBatch() <= batch && batch <= refusal.lastBatch()) {
        return refusal.sentence();
      }
    }
    if (running == null || running.job().id() != job || !running.hasMade(batch)) {
      wanted.computeIfAbsent(job, unused -> new TreeMap<>()).put(batch, scope.millis());
      reviewSoon();
    }
    return "It is being made again from the input, under the lead of "
        + recomputeContext.workerId()
        + ".";
  }

  /** The pause also lets a reader's other requests arrive, so that the lowest is known. */
  private void reviewSoon() {
    if (!reviewing) {
      reviewing = true;
      scope.after(Intervals.REVIEW_MS, this::review);
    }
  }

  private void review() {
    reviewing = false;
    long nowMs = scope.millis();
    for (Refusal refusal : List.copyOf(refusals)) {
      if (nowMs >= refusal.untilMs()) {
        refusals.remove(refusal);
        recomputeContext.reasons().clear(refusal.job(), TOPIC);
      }
    }
    wanted
        .values()
        .forEach(
            all -> all.values().removeIf(askedMs -> nowMs - askedMs > RecomputeTuning.WANTED_MS));
    wantedStates.values().removeIf(askedMs -> nowMs - askedMs > RecomputeTuning.WANTED_MS);
    refusedStates.values().removeIf(atMs -> nowMs - atMs > RecomputeTuning.TURN_MS);
    if (running != null && running.makesState()) {
      steerState(running);
    } else if (running != null) {
      steer(running, nowMs);
    }
    wanted.values().removeIf(Map::isEmpty);
    if (running == null && !starting && recomputeContext.seat() >= 0) {
      Optional<Long> state =
          urgentState().or(() -> wantedStates.keySet().stream().findFirst()).map(StateAsked::job);
      Optional<Long> output = wanted.keySet().stream().findFirst();
      boolean isStatesTurn =
          urgentState().isPresent() || output.isEmpty() || (state.isPresent() && !makesState);
      (isStatesTurn ? state : output).ifPresent(job -> start(job, isStatesTurn));
    }
    if (running != null || starting || !refusals.isEmpty()) {
      reviewSoon();
    }
  }

  /** A state that is asked for, and has not been refused before. */
  private Optional<StateAsked> urgentState() {
    return wantedStates.keySet().stream()
        .filter(ask -> !refusedStates.containsKey(ask))
        .findFirst();
  }

  private void steerState(Recomputation run) {
    StateAsked ask = new StateAsked(run.job().id(), run.firstBatch() - 1);
    Recomputation.Failure failure = run.failure();
    if (run.state() != null || failure != null) {
      boolean isOnlyForClients = failure == null && run.makesStateAfterCheckpoint();
      answer(
          ask,
          run.state(),
          failure == null ? "" : failure.why(),
          isOnlyForClients ? RecomputeTuning.LAST_STATE_KNOWN_MS : RecomputeTuning.WANTED_MS);
    }
    if (!wantedStates.containsKey(ask)
        || (refusedStates.containsKey(ask) && urgentState().isPresent())) {
      end(run);
    }
  }

  private void answer(StateAsked ask, @Nullable Checkpoint made, String refusal, long keptMs) {
    wantedStates.remove(ask);
    if (made == null) {
      refusedStates.put(ask, scope.millis());
    } else {
      refusedStates.remove(ask);
    }
    stateAnswers.put(ask, new StateIs(ask.job(), ask.batch(), made, refusal));
    scope.after(keptMs, () -> stateAnswers.remove(ask));
  }

  private void steer(Recomputation run, long nowMs) {
    long job = run.job().id();
    NavigableMap<Long, Long> batches = wanted.getOrDefault(job, new TreeMap<>());
    batches.keySet().removeIf(run::hasMade);
    Recomputation.Failure failure = run.failure();
    if (failure != null) {
      batches.subMap(failure.firstBatch(), true, failure.lastBatch(), true).clear();
      refuse(run, failure);
      end(run);
      return;
    }
    if (batches.keySet().stream().anyMatch(run::makes)) {
      usedAtMs = nowMs;
      batches.keySet().stream().filter(run::makes).forEach(run::want);
    }
    boolean isIdle = usedAtMs < nowMs;
    boolean othersWait = wanted.values().stream().anyMatch(some -> !some.isEmpty());
    boolean stateHasTurn =
        !wantedStates.isEmpty()
            && (nowMs - usedAtMs > RecomputeTuning.WANTED_MS
                || nowMs - startedAtMs > RecomputeTuning.TURN_MS);
    if (nowMs - usedAtMs > (run.isStored() ? RecomputeTuning.IDLE_MS : RecomputeTuning.DESERTED_MS)
        || (run.isStored() && ((isIdle && othersWait) || stateHasTurn))
        || urgentState().isPresent()) {
      end(run);
    }
  }

  private void end(Recomputation run) {
    run.close();
    running = null;
    // The job goes to the back of the queue.
    NavigableMap<Long, Long> left = wanted.remove(run.job().id());
    if (left != null) {
      wanted.put(run.job().id(), left);
    }
  }

  private Refusal addRefusal(long job, Recomputation.Failure failure) {
    Refusal refusal =
        new Refusal(
            job,
            failure.firstBatch(),
            failure.lastBatch(),
            "It cannot be made again, as " + failure.why() + ". " + failure.remedy(),
            scope.millis() + RecomputeTuning.REFUSED_MS);
    refusals.add(refusal);
    return refusal;
  }

  private void refuse(Recomputation run, Recomputation.Failure failure) {
    JobRecord job = run.job();
    Refusal refusal = addRefusal(job.id(), failure);
    LOG.warn(
        "Batch {} of job {} has lost output. {}",
        failure.firstBatch(),
        job.spec().name(),
        refusal.sentence());
    Published.read(
        new MetastoreCalls(
            scope.containing(defect -> RecomputeThread.broken(recomputeContext, defect))),
        job.spec(),
        published -> {
          if (published < failure.firstBatch() && refusals.contains(refusal)) {
            String what =
                "output of batch %d for the sink, which is lost and cannot be made again, as %s"
                    .formatted(failure.firstBatch(), failure.why());
            recomputeContext.reasons().waitsFor(job.id(), TOPIC, what, failure.remedy());
          }
        });
  }

  /** The record is read after the head, so it has every revision and parameter that is needed. */
  private void start(long job, boolean makesState) {
    starting = true;
    this.makesState = makesState;
    startedAtMs = scope.millis();
    MetastoreCalls meta = new MetastoreCalls(scope.containing(defect -> cannotStart(job, defect)));
    meta.latest(
        MetastorePaths.head(job),
        found -> {
          Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
          meta.list(MetastorePaths.JOBS, names -> find(meta, job, names, head));
        });
  }

  /** Refuses all that is asked of a job, so that other jobs get their turns. */
  private void cannotStart(long job, Throwable defect) {
    starting = false;
    String why = RecomputeThread.broken(recomputeContext, defect).why();
    wantedStates.keySet().stream()
        .filter(ask -> ask.job() == job)
        .toList()
        .forEach(ask -> answer(ask, null, why, RecomputeTuning.WANTED_MS));
    wanted.remove(job);
    addRefusal(job, new Recomputation.Failure(0, Long.MAX_VALUE, why, "Read the workers' logs."));
  }

  private void find(MetastoreCalls meta, long job, List<String> names, Head head) {
    if (names.isEmpty()) {
      starting = false;
      wanted.remove(job);
      wantedStates.keySet().removeIf(ask -> ask.job() == job);
      return;
    }
    meta.recent(
        MetastorePaths.job(names.get(0)),
        found ->
            recordIn(found)
                .filter(record -> record.id() == job)
                .ifPresentOrElse(
                    record -> begin(record, head),
                    () -> find(meta, job, names.subList(1, names.size()), head)));
  }

  /** A damaged record may be any job's, and must not hold up the others. */
  private static Optional<JobRecord> recordIn(Metastore.@Nullable Found found) {
    try {
      return Optional.ofNullable(found).map(entry -> JobRecord.FORMAT.decode(entry.data()));
    } catch (DamagedException e) {
      LOG.warn("A recomputation passes over a job's record: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private void begin(JobRecord job, Head head) {
    starting = false;
    wantedStates
        .keySet()
        .removeIf(
            ask ->
                ask.job() == job.id()
                    && ask.batch() != head.checkpoint().batch()
                    && ask.batch() != head.committed());
    Optional<StateAsked> state =
        wantedStates.keySet().stream().filter(ask -> ask.job() == job.id()).findFirst();
    if (makesState && state.isPresent()) {
      running =
          new Recomputation(recomputeContext, parts, job, head, state.get().batch() + 1, true);
      return;
    }
    NavigableMap<Long, Long> batches = wanted.getOrDefault(job.id(), new TreeMap<>());
    // A reader finds out by itself that retention has overtaken it.
    batches.keySet().removeIf(batch -> batch < head.firstKept() || batch > head.committed());
    if (!batches.isEmpty()) {
      usedAtMs = scope.millis();
      running = new Recomputation(recomputeContext, parts, job, head, batches.firstKey(), false);
    }
  }
}
