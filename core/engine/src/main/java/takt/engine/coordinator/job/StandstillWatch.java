package takt.engine.coordinator.job;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.policy.ClockTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.WaitReason;
import takt.engine.protocol.WaitReasons;

/**
 * Notices that a job or its sink makes no progress, and says why in a sentence. It prefers a reason
 * that a node has given. It also watches progress itself, so that a part which stops silently is
 * noticed too.
 */
final class StandstillWatch {
  private record Finding(String subject, String what, long sinceMs, String remedy) {}

  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final Supplier<JobRecord> job;
  private final Supplier<WaitCause> cause;
  private final HeldBatch held;
  private long committed = Long.MIN_VALUE;

  /** This and the times below are by the loop, since the cluster's clock may be put right. */
  private long movedAtMs;

  private long published = Long.MIN_VALUE;

  /** When the sink last moved, or had nothing to take. */
  private long sinkMovedAtMs;

  private long askSinkAtMs = Long.MIN_VALUE;
  private @Nullable Finding finding;

  /**
   * @param cause what the coordinator would blame if the job stood still now
   */
  StandstillWatch(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      Supplier<JobRecord> job,
      Supplier<WaitCause> cause,
      HeldBatch held) {
    this.held = held;
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.job = job;
    this.cause = cause;
    movedAtMs = scope.millis();
    sinkMovedAtMs = movedAtMs;
  }

  /** Empty while the job and its sink move. */
  String sentence() {
    if (finding == null || !job.get().state().isActive()) {
      return "";
    }
    Instant since = Instant.ofEpochMilli(finding.sinceMs()).truncatedTo(ChronoUnit.SECONDS);
    return "%s for %s, since %s. %s"
        .formatted(finding.subject(), finding.what(), since, finding.remedy());
  }

  boolean standsStill() {
    return finding != null && isStill(job.get());
  }

  /** Hears the last committed batch. The first call does not count as progress. */
  void committed(long batch) {
    held.committed(batch);
    if (batch > committed) {
      movedAtMs = committed == Long.MIN_VALUE ? movedAtMs : scope.millis();
      committed = batch;
    }
  }

  /**
   * Looks again, and logs what has changed.
   *
   * @param isPaired whether the job may move although some of its workers wait
   */
  void review(boolean isPaired) {
    JobRecord record = job.get();
    Finding before = finding;
    if (!record.state().isActive()) {
      movedAtMs = scope.millis();
      sinkMovedAtMs = movedAtMs;
      finding = null;
      return;
    }
    maybeAskSink(record);
    finding = find(record, isPaired);
    if (finding != null && (before == null || !before.what().equals(finding.what()))) {
      term.context().events().add(ClusterView.Kind.JOB, record.spec().name(), sentence());
    } else if (finding == null && before != null) {
      term.context().events().add(ClusterView.Kind.JOB, record.spec().name(), "no longer waits");
    }
  }

  private @Nullable Finding find(JobRecord record, boolean isPaired) {
    Finding given = given();
    Finding seen = watch(record);
    if (isStill(record) && held.cause().isPresent()) {
      // Whatever the workers then wait for follows from it.
      return seen(held.cause().get(), stillSinceMs(record));
    }
    return given != null && (seen != null || !isPaired || isSinkBehind(record)) ? given : seen;
  }

  /** Partners share the sink, so neither makes up for its pace. */
  private boolean isSinkBehind(JobRecord record) {
    long dueMs =
        PublishTuning.SINK_STILL_MS + term.context().loader().gatheringMs(record.spec().sink());
    return published != Long.MIN_VALUE
        && (committed - published - 1) * record.spec().settings().intervalMs() >= dueMs;
  }

  private @Nullable Finding watch(JobRecord record) {
    if (committed >= 0
        && dueAtMs(record) != Long.MIN_VALUE
        && record.closesAtMs(committed) - nowMs() > ClockTuning.TOLERATED_MS) {
      return seen(
          new WaitCause(
              "the cluster's clock to reach its last batch, which closed at "
                  + Instant.ofEpochMilli(record.closesAtMs(committed)),
              "Check the machines' clocks. If they are right, the job has run ahead, and goes on then;"
                  + " else correct them, stop all coordinators together and start them again."),
          asClusterMs(movedAtMs));
    }
    if (isStill(record)) {
      return seen(cause.get(), stillSinceMs(record));
    }
    long overdueMs = scope.millis() - sinkMovedAtMs - PublishTuning.SINK_STILL_MS;
    return overdueMs >= 0
            && (record.state() != JobState.RUNNING
                || overdueMs >= term.context().loader().gatheringMs(record.spec().sink()))
        ? seen(WaitCause.SINK, asClusterMs(sinkMovedAtMs))
        : null;
  }

  private long stillSinceMs(JobRecord record) {
    return Math.max(asClusterMs(movedAtMs), dueAtMs(record));
  }

  private boolean isStill(JobRecord record) {
    // Allows for the age of the committer's last heartbeat.
    return nowMs() - stillSinceMs(record)
        >= WaitReasons.LASTING_MS + Heartbeat.intervalMs(term.roster().members().size());
  }

  private static Finding seen(WaitCause cause, long sinceMs) {
    return new Finding("The job waits", cause.what(), sinceMs, cause.remedy());
  }

  /** The oldest reason that a node has given, which is the likeliest to have caused the others. */
  private @Nullable Finding given() {
    Map<String, List<WaitReason>> all = readyWorkers.reasons();
    Map.Entry<String, WaitReason> oldest =
        all.entrySet().stream()
            .flatMap(node -> node.getValue().stream().map(one -> Map.entry(node.getKey(), one)))
            .min(Comparator.comparingLong(given -> given.getValue().sinceMs()))
            .orElse(null);
    if (oldest == null) {
      return null;
    }
    WaitReason reason = oldest.getValue();
    long alike =
        all.values().stream()
            .filter(its -> its.stream().anyMatch(one -> one.remedy().equals(reason.remedy())))
            .count();
    String subject =
        oldest.getKey() + (alike == 1 ? " waits" : " and " + (alike - 1) + " more wait");
    return new Finding(subject, reason.what(), reason.sinceMs(), reason.remedy());
  }

  /**
   * When the next batch closes. Before that, a job that runs by the clock does not count as
   * waiting.
   */
  private long dueAtMs(JobRecord record) {
    boolean scheduled =
        record.hasSchedule() && record.state() == JobState.RUNNING && committed != Long.MIN_VALUE;
    return scheduled ? record.closesAtMs(committed + 1) : Long.MIN_VALUE;
  }

  private void maybeAskSink(JobRecord record) {
    if (!record.spec().sink().isOutside() || published >= committed) {
      sinkMovedAtMs = scope.millis();
    } else if (scope.millis() >= askSinkAtMs) {
      askSinkAtMs = Long.MAX_VALUE;
      Published.readSettled(
          new MetastoreCalls(scope),
          record,
          through -> {
            askSinkAtMs = scope.millis() + Intervals.UPKEEP_MS;
            if (through > published) {
              published = through;
              sinkMovedAtMs = scope.millis();
            }
          });
    }
  }

  private long asClusterMs(long loopMs) {
    return term.context().clock().millisAt(loopMs);
  }

  private long nowMs() {
    return term.context().clock().millis();
  }
}
