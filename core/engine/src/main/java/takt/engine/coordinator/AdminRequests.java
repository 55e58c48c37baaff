package takt.engine.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.engine.coordinator.admission.FactsRequest;
import takt.engine.coordinator.admission.JobAdmission;
import takt.engine.coordinator.admission.JobUpgrade;
import takt.engine.coordinator.admission.ParameterChange;
import takt.engine.coordinator.admission.Reconnection;
import takt.engine.coordinator.admission.SinkTurns;
import takt.engine.coordinator.admission.SinkUpkeep;
import takt.engine.coordinator.admission.SkipRequest;
import takt.engine.coordinator.archive.ChangeRequests.Kind;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.MisreadInputException;
import takt.engine.job.Submission;
import takt.engine.migrations.CommittedIteration;
import takt.runtime.Skip;

/** Checks operators' requests on the loop, and hands them to the current term. */
public final class AdminRequests implements Admin {

  private interface JobRequest<T> {
    void begin(LeaderTerm term, JobSupervisor job, CompletableFuture<T> done);
  }

  /** Answers the repeat of a request from the stored {@link JobRecord.Change#result}. */
  private interface Repeat<T> {
    void answer(JobSupervisor job, long result, CompletableFuture<T> done);
  }

  private final EventLoop loop;
  private final Supplier<@Nullable LeadingCoordinator> current;
  private final ChangeToken token;
  private final OptionalLong jobId;
  private final boolean tries;

  AdminRequests(EventLoop loop, Supplier<@Nullable LeadingCoordinator> current) {
    this(loop, current, ChangeToken.NONE, OptionalLong.empty(), false);
  }

  private AdminRequests(
      EventLoop loop,
      Supplier<@Nullable LeadingCoordinator> current,
      ChangeToken token,
      OptionalLong jobId,
      boolean tries) {
    this.tries = tries;
    this.jobId = jobId;
    this.loop = loop;
    this.current = current;
    this.token = token;
  }

  @Override
  public Admin once(ChangeToken its) {
    return new AdminRequests(loop, current, its, jobId, tries);
  }

  @Override
  public Admin about(long id) {
    return new AdminRequests(loop, current, token, OptionalLong.of(id), tries);
  }

  @Override
  public Admin trying() {
    return new AdminRequests(loop, current, token, jobId, true);
  }

  @Override
  public CompletableFuture<Void> submit(Submission submission, Consumer<String> notices) {
    return inTerm(
        (leader, done) -> {
          String name = submission.name();
          boolean mayBeRepeated =
              leader.term().reserved().containsValue(name)
                  || leader.jobs().all().stream()
                      .anyMatch(job -> job.record().spec().name().equals(name));
          if (!mayBeRepeated) {
            leader.term().room().checkForNewJob();
          }
          new JobAdmission(leader.term(), leader.jobs()).submit(submission, notices, done);
        });
  }

  @Override
  public CompletableFuture<Boolean> handOver() {
    return inTerm(LeadingCoordinator::handOver);
  }

  @Override
  public CompletableFuture<Void> imported(String job) {
    return move(job, JobState.RUNNING, JobState.IMPORTING);
  }

  @Override
  public CompletableFuture<Void> cancel(String job) {
    return move(
        job,
        JobState.CANCELLED,
        JobState.RUNNING,
        JobState.STOPPING,
        JobState.STOPPED,
        JobState.FAILED);
  }

  @Override
  public CompletableFuture<Void> stop(String job) {
    return edit(
        job,
        record -> {
          JobStates.requireState(record, JobState.RUNNING, JobState.STOPPING, JobState.STOPPED);
          if (record.upgrade() != null) {
            throw new IllegalArgumentException(
                "job " + job + " is being upgraded; try again once it runs");
          }
          return record.state() == JobState.RUNNING
              ? record.withState(JobState.STOPPING, "")
              : record;
        });
  }

  @Override
  public CompletableFuture<Void> resume(String job, boolean acceptReplay) {
    if (!acceptReplay) {
      return resume(
          job,
          (term, its, done) ->
              its.change(token, record -> resumed(record, UnaryOperator.identity()), done));
    }
    return resume(
        job,
        deciding(
            (term, its, done) ->
                CommittedIteration.findStages(
                    term,
                    its.scope(),
                    its.record(),
                    stages ->
                        its.change(
                            token,
                            record -> resumed(record, now -> accepting(now, stages)),
                            done))));
  }

  private CompletableFuture<Void> resume(String job, JobRequest<Void> request) {
    return change(
        job,
        (term, its, done) -> {
          Runnable begin =
              its.scope().guard(() -> runOrRefuse(() -> request.begin(term, its, done), done));
          SinkTurns turns = new SinkTurns(term, done::completeExceptionally);
          new SinkUpkeep(term, its)
              .beforeResume(() -> turns.beforeResume(its.record(), done, begin));
        });
  }

  /**
   * The record of a job that is resumed. A pending upgrade goes on as for a running job, with a
   * checkpoint by the old code. A stop that is under way is cancelled, since it may wait long for
   * its sink.
   */
  private static JobRecord resumed(JobRecord record, UnaryOperator<JobRecord> change) {
    boolean underWay =
        record.state() == JobState.RUNNING
            || (record.state() == JobState.STOPPING && record.upgrade() != null);
    if (underWay) {
      return record.stopsAfterUpgrade() ? record.withState(JobState.STOPPING, "") : record;
    }
    JobStates.requireState(
        record, JobState.STOPPING, JobState.STOPPED, JobState.FAILED, JobState.CANCELLED);
    if (MisreadInputException.holdsUp(record)) {
      throw new IllegalArgumentException("the job cannot be resumed after " + record.failure());
    }
    JobRecord next = change.apply(record);
    return next.withState(next.upgrade() == null ? JobState.RUNNING : JobState.STOPPING, "");
  }

  /**
   * Replays with the newest code, since the old may be unable to run at all. That needs as many
   * stages as the batches were committed with.
   */
  private static JobRecord accepting(JobRecord record, int iterationStages) {
    Code old = record.spec().code();
    Code latest = record.latestCode();
    return record.withCode(
        latest.canReplay(old, iterationStages) ? latest : old, latest.afterAnyReplay());
  }

  @Override
  public CompletableFuture<Void> upgrade(
      String job, String code, byte[] jar, Map<String, String> options) {
    return change(
        job,
        deciding(
            (term, its, done) ->
                new JobUpgrade(term, its, token, done).apply(code, jar, options, tries)));
  }

  @Override
  public CompletableFuture<Long> promote(String shadow, Map<String, String> options) {
    return inTerm((leader, done) -> leader.shadows().promote(find(leader, shadow), options, done));
  }

  @Override
  public CompletableFuture<Void> retain(String job, long retainMs) {
    return change(job, (term, its, done) -> its.retain(retainMs, token, done));
  }

  @Override
  public CompletableFuture<Void> reconnect(
      String job, Map<String, String> sources, Map<String, String> sinks) {
    return change(
        job, (term, its, done) -> new Reconnection(term, its, token, done).apply(sources, sinks));
  }

  @Override
  public CompletableFuture<Export.Connectors> connectorFacts(String job) {
    return inTerm(
        (leader, done) -> {
          JobSupervisor found = find(leader, job);
          found.track(done);
          new FactsRequest(leader.term(), found.scope(), found.record()).answer(done);
        });
  }

  @Override
  public CompletableFuture<Void> hastenCheckpoint(String job) {
    return inTerm(
        (leader, done) -> {
          find(leader, job).hastenCheckpoint();
          done.complete(null);
        });
  }

  @Override
  public CompletableFuture<Void> delete(String job, Set<DeleteOption> options) {
    return inTerm(
        (leader, done) -> {
          if (leader.term().tombstones().has(job, token)) {
            done.complete(null);
          } else {
            JobSupervisor found = find(leader, job);
            Runnable remove = () -> found.delete(token, options, done);
            SinkTurns turns = new SinkTurns(leader.term(), done::completeExceptionally);
            Runnable delete =
                options.contains(DeleteOption.DROP_UNPUBLISHED)
                    ? () -> turns.beforeDrop(found.record(), remove)
                    : remove;
            found.onceStopIsKnown(
                () ->
                    found
                        .archiver()
                        .filter(its -> !options.contains(DeleteOption.FREE_INPUT))
                        .ifPresentOrElse(its -> its.afterLastCheckpoint(delete, done), delete));
          }
        });
  }

  @Override
  public CompletableFuture<Long> setParameter(String job, String name, String json) {
    return set(job, name, Kind.VALUE, change -> change.setJson(json));
  }

  @Override
  public CompletableFuture<Long> setFile(String job, String name, byte[] file) {
    return set(job, name, Kind.FILE, change -> change.setFile(file));
  }

  @Override
  public CompletableFuture<Findings> tryParameter(String job, String name, String json) {
    return tryValue(job, name, change -> change.setJson(json));
  }

  @Override
  public CompletableFuture<Findings> tryFile(String job, String name, byte[] file) {
    return tryValue(job, name, change -> change.setFile(file));
  }

  private CompletableFuture<Findings> tryValue(
      String job, String name, Consumer<ParameterChange> value) {
    return inTerm(
        (leader, done) -> {
          JobSupervisor its = find(leader, job);
          its.track(done);
          value.accept(ParameterChange.toTry(leader.term(), its, name, done));
        });
  }

  @Override
  public CompletableFuture<Long> skip(String job, String record) {
    return change(
        job,
        AdminRequests::confirm,
        (term, its, done) -> {
          JobStates.requireState(
              its.record(),
              JobState.RUNNING,
              JobState.STOPPED,
              JobState.FAILED,
              JobState.CANCELLED);
          Skip skip = Skip.parse(record);
          decideValue(
              its,
              Kind.VALUE,
              stored -> new SkipRequest(term, its, token, stored).apply(skip),
              done);
        });
  }

  private CompletableFuture<Long> set(
      String job, String name, Kind kind, Consumer<ParameterChange> value) {
    return change(
        job,
        AdminRequests::confirm,
        (term, its, done) -> {
          JobStates.requireState(
              its.record(),
              JobState.RUNNING,
              JobState.STOPPED,
              JobState.FAILED,
              JobState.CANCELLED,
              JobState.IMPORTING);
          requireNonNull(current.get()).shadows().requireOwnParameter(its, name);
          decideValue(
              its,
              kind,
              stored -> value.accept(ParameterChange.toSet(term, its, name, token, tries, stored)),
              done);
        });
  }

  @Override
  public CompletableFuture<Void> retire(String worker) {
    return inTerm((leader, done) -> leader.term().membership().retire(worker, false, done));
  }

  @Override
  public CompletableFuture<Void> retireByForce(String worker) {
    return inTerm((leader, done) -> leader.term().membership().retire(worker, true, done));
  }

  @Override
  public CompletableFuture<Set<Long>> deletedAmong(Set<Long> jobs) {
    return inTerm(
        (leader, done) ->
            leader
                .term()
                .tombstones()
                .findFreed(
                    jobs,
                    deleted -> {
                      for (JobSupervisor job : leader.jobs().all()) {
                        job.archiver()
                            .ifPresent(
                                its ->
                                    jobs.stream().filter(its::hasOutlived).forEach(deleted::add));
                      }
                      leader.jobs().all().forEach(job -> deleted.remove(job.record().id()));
                      done.complete(deleted);
                    }));
  }

  @Override
  public CompletableFuture<Void> setInputTroubles(Map<Long, String> sentences) {
    return inTerm(
        (leader, done) -> {
          leader.setInputTroubles(sentences);
          done.complete(null);
        });
  }

  @Override
  public CompletableFuture<ClusterView> clusterView() {
    return inTerm(
        (leader, done) -> {
          CoordinatorContext context = leader.term().context();
          done.complete(
              new ClusterView(
                  leader.term().epoch(),
                  context.clock().millis(),
                  leader.term().roster(),
                  context.heartbeatTable().all(),
                  leader.jobs().all().stream().map(JobSupervisor::clusterView).toList(),
                  context.events().list(),
                  context.messenger().sent(),
                  context.messenger().received()));
        });
  }

  /**
   * Changes a job's state. One that is in the target state already is left alone, so a repeated
   * request is harmless.
   */
  private CompletableFuture<Void> move(String job, JobState to, JobState... from) {
    return edit(
        job,
        record -> {
          if (record.state() == to) {
            return record;
          }
          JobStates.requireState(record, from);
          return record.withState(to, "");
        });
  }

  /** For a change of the code. It is answered once it is stored, and is done only later. */
  private static <T> JobRequest<T> deciding(JobRequest<T> request) {
    return (term, job, done) -> job.decide(Kind.CODE, () -> request.begin(term, job, done), done);
  }

  private static void decideValue(
      JobSupervisor job,
      Kind kind,
      Consumer<CompletableFuture<Long>> request,
      CompletableFuture<Long> done) {
    CompletableFuture<Long> stored = new CompletableFuture<>();
    var unused =
        stored.whenComplete(
            (fromBatch, refusal) -> {
              if (refusal == null) {
                confirm(job, fromBatch, done);
              } else {
                done.completeExceptionally(refusal);
              }
            });
    job.decide(kind, () -> request.accept(stored), done);
  }

  /** Answers for a value that is in the job's record, once its archive has it too. */
  private static void confirm(JobSupervisor job, long fromBatch, CompletableFuture<Long> done) {
    job.archiver()
        .ifPresentOrElse(its -> its.confirm(fromBatch, done), () -> done.complete(fromBatch));
  }

  private CompletableFuture<Void> edit(String job, UnaryOperator<JobRecord> edit) {
    return change(job, (term, its, done) -> its.change(token, edit, done));
  }

  private CompletableFuture<Void> change(String job, JobRequest<Void> request) {
    return change(job, (its, result, done) -> done.complete(null), request);
  }

  private <T> CompletableFuture<T> change(String name, Repeat<T> repeat, JobRequest<T> request) {
    return inTerm(
        (leader, done) -> {
          JobSupervisor job = find(leader, name);
          job.track(done);
          Runnable begin =
              () ->
                  token
                      .resultIn(job.record())
                      .ifPresentOrElse(
                          result -> repeat.answer(job, result, done),
                          () -> request.begin(leader.term(), job, done));
          job.beginAlone(token, () -> job.onceStopIsKnown(() -> runOrRefuse(begin, done)), done);
        });
  }

  private JobSupervisor find(LeadingCoordinator leader, String name) {
    JobSupervisor found =
        leader.jobs().all().stream()
            .filter(job -> job.record().spec().name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "there is no job " + name + "; `takt status` lists them"));
    if ((jobId.isPresent() && jobId.getAsLong() != found.record().id())
        || leader.term().tombstones().has(name, token)) {
      throw new IllegalArgumentException(
          "job " + name + " has been deleted, and another job has its name now");
    }
    return found;
  }

  private <T> CompletableFuture<T> inTerm(
      BiConsumer<LeadingCoordinator, CompletableFuture<T>> action) {
    CompletableFuture<T> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          LeadingCoordinator leader = current.get();
          if (leader == null || !leader.term().isReady()) {
            done.completeExceptionally(new NotLeaderException());
            return;
          }
          leader.track(done);
          runOrRefuse(() -> action.accept(leader, done), done);
        });
    return done;
  }

  private static void runOrRefuse(Runnable step, CompletableFuture<?> done) {
    try {
      step.run();
    } catch (IllegalArgumentException e) {
      done.completeExceptionally(e);
    }
  }
}
