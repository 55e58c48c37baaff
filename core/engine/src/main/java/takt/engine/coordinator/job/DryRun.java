package takt.engine.coordinator.job;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.EarlierAttempt;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.coordinator.recovery.Recovery;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Control;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Members;
import takt.runtime.input.PartitionSet;

/**
 * The leader's side of a new job's {@linkplain DryRounds dry run}. It places the job as a first
 * attempt would, and lets rounds run until one is on time, or no more can be gained. It stores
 * nothing, so a new leader begins anew. See journal/decisions/dry-run.md.
 */
final class DryRun {
  /**
   * What a source offers for it.
   *
   * @param lastsMs about how long the job's input lasts. No job waits for longer than that.
   */
  record Input(PartitionSet partitions, long lastsMs) {}

  private static final Logger LOG = LoggerFactory.getLogger(DryRun.class);

  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final JobRecord job;
  private final Map<Integer, Long> sessions;
  private final long originMs;
  private final int rounds;
  private final NavigableMap<Integer, DryRounds.Report> reports = new TreeMap<>();
  private Map<Integer, AttemptStart> starts = Map.of();
  private @Nullable EarlierAttempt placed;
  private int round;

  /**
   * @param leftMs until it must be over
   */
  DryRun(
      LeaderTerm term,
      Scope ofJob,
      ReadyWorkers readyWorkers,
      JobRecord job,
      Input input,
      long leftMs) {
    this.term = term;
    this.readyWorkers = readyWorkers;
    this.job = job;
    scope = ofJob.child();
    sessions = readyWorkers.sessions();
    long leadMs =
        WarmUpTuning.ROUND_LEAD_MS + WarmUpTuning.FIRST_ROUND_MS_A_WORKER * sessions.size();
    originMs = term.context().clock().millis() + leadMs;
    rounds = (int) (Math.min(leftMs - leadMs, input.lastsMs()) / WarmUpTuning.ROUND_MS);
    if (rounds > 0) {
      place(input.partitions());
      scope.after(leftMs, () -> end("its time is up"));
    } else {
      scope.close();
    }
  }

  /** Whether a job is new, runs by the clock, and has enough batches in a round. */
  static boolean suits(JobRecord job) {
    return job.originMs() == JobRecord.NO_ORIGIN
        && job.mode().onSchedule()
        && job.spec().descent() == null
        && !job.spec().isShadow()
        && batchesOf(job) >= WarmUpTuning.LEAST_ROUND_BATCHES;
  }

  private static long batchesOf(JobRecord job) {
    return WarmUpTuning.ROUND_BATCHES_MS / job.spec().settings().intervalMs();
  }

  boolean isOver() {
    return !scope.isOpen();
  }

  /**
   * Where it ran, without the members that are lost. The first attempt runs there too, since each
   * worker is warm only for what it did. Null if a whole place is lost.
   */
  @Nullable EarlierAttempt placement() {
    EarlierAttempt its = placed;
    if (its == null) {
      return null;
    }
    Members members = its.members();
    for (int seat : its.members().all().filter(this::isLost).toArray()) {
      if (!members.isLive(members.partnerOf(seat))) {
        return null;
      }
      members = members.with(members.slotOf(seat), Members.NONE, false);
    }
    return EarlierAttempt.of(its.fence(), its.layout(), members);
  }

  void heard(DryRounds.Report report) {
    if (!isOver() && report.fence().equals(DryRounds.fenceOf(term.epoch(), round))) {
      reports.put(report.seat(), report);
    }
  }

  void close() {
    if (!isOver()) {
      scope.close();
      starts.keySet().forEach(seat -> term.send(seat, new DryRounds.End(term.epoch(), job.id())));
    }
  }

  private boolean isLost(int seat) {
    return !Long.valueOf(readyWorkers.sessionOn(seat)).equals(sessions.get(seat))
        || term.membership().isLeaving(seat);
  }

  private void place(PartitionSet partitions) {
    JobRecord dry =
        job.withSpec(job.spec().dry())
            .withFence(DryRounds.fenceOf(term.epoch(), 0))
            .withInput(originMs, partitions);
    Scope planning = scope.child();
    CheckpointFallback fallback = new CheckpointFallback(term, planning, dry.id(), why -> {});
    long[] weights = new long[dry.spec().settings().keyGroups()];
    Arrays.fill(weights, 1);
    long last = batchesOf(job) - 1;
    var unused =
        new Recovery(
            term,
            planning,
            new FencedJob(
                dry,
                0,
                Head.EMPTY,
                0,
                List.of(),
                Head.EMPTY.checkpoint(),
                fallback,
                List.of(),
                0,
                null),
            new RestartRequest("it has a dry run"),
            weights,
            readyWorkers,
            sessions,
            null,
            new Control.Plan(
                term.epoch(), dry.id(), dry.fence(), last, last, term.room().tailBytes()),
            (layout, members, all) -> {
              planning.close();
              begin(layout, members, all);
            });
  }

  private void begin(AttemptLayout layout, Members members, Map<Integer, AttemptStart> all) {
    placed = EarlierAttempt.of(DryRounds.fenceOf(term.epoch(), 0), layout, members);
    starts = all;
    event("begins a dry run on " + all.size() + " workers");
    nextRound();
  }

  /** A worker that has not reported may have missed its order. */
  private void nextRound() {
    starts.forEach(
        (seat, start) -> {
          if (!reports.containsKey(seat) && !isLost(seat)) {
            term.send(seat, new DryRounds(job.id(), start, rounds));
          }
        });
    reports.clear();
    long judgedAtMs = DryRounds.endsAtMs(originMs, round) + WarmUpTuning.ROUND_LEAD_MS;
    scope.after(judgedAtMs - term.context().clock().millis(), this::judge);
  }

  /** A member that has not reported counts as late, and as compiling. */
  private void judge() {
    long delayMs = rank(reports.values().stream().mapToLong(DryRounds.Report::delayMs), 50);
    long compilingMs = rank(reports.values().stream().mapToLong(DryRounds.Report::compilingMs), 90);
    long mostCompilingMs =
        delayMs <= WarmUpTuning.ROUND_ON_TIME_MS
            ? WarmUpTuning.ROUND_COMPILING_MS
            : WarmUpTuning.IDLE_COMPILING_MS;
    round++;
    LOG.info(
        "Job {}, dry round {}: {} reports, a delay of {} ms, and {} ms of compiling",
        job.spec().name(),
        round,
        reports.size(),
        delayMs,
        compilingMs);
    if (reports.values().stream().anyMatch(DryRounds.Report::hasFailed)) {
      end("a batch has failed");
    } else if (placement() == null) {
      end("a worker is lost");
    } else if (compilingMs <= mostCompilingMs || round == rounds) {
      end("its slowest batch took " + Math.min(delayMs, WarmUpTuning.ROUND_MS) + " ms");
    } else {
      nextRound();
    }
  }

  private long rank(LongStream reported, int percent) {
    return LongStream.concat(reported.sorted(), LongStream.generate(() -> Long.MAX_VALUE))
        .skip((starts.size() - 1L) * percent / 100)
        .findFirst()
        .orElseThrow();
  }

  private void end(String why) {
    event("ends its dry run after round " + round + ": " + why);
    close();
  }

  private void event(String text) {
    term.context().events().add(ClusterView.Kind.JOB, job.spec().name(), text);
  }
}
