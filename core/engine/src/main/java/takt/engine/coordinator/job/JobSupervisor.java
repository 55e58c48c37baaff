package takt.engine.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.code.Defects;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.JobStates;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.LedJob;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.coordinator.admission.FactsRequest;
import takt.engine.coordinator.admission.LiveUpgrade;
import takt.engine.coordinator.archive.ArchiveOwner;
import takt.engine.coordinator.archive.Archiver;
import takt.engine.coordinator.archive.ChangeRequests;
import takt.engine.coordinator.balance.Remedy;
import takt.engine.coordinator.balance.SlowWorkers;
import takt.engine.coordinator.membership.DiskRoomWatch;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Heartbeat;
import takt.engine.publish.LogAudit;
import takt.runtime.Program;

/**
 * Leads one job. A lost worker, a move or an operator's request all get the same answer: write the
 * job's record with a higher fence, read where its log stands, and start a new attempt from there.
 * There are three exceptions: a member's partner can go on alone, a new leader can adopt a running
 * attempt, and a {@link LiveUpgrade} needs no new attempt.
 */
public final class JobSupervisor implements LedJob, AttemptOwner, InactiveJobExpiry.Job {
  private final LeaderTerm term;
  private final SupervisorReplacement.Registry jobs;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final JobAttempts attempts;
  private final SlowWorkers slowWorkers;
  private final WorkerLosses losses;
  private final LiveUpgrade upgrades;
  private final InactiveJobCleaner cleaner;
  private final CodeTrimmer codeTrimmer;
  private final CheckpointFallback fallback;
  private final InactiveJobExpiry expiry;
  private final StandstillWatch standstill;
  private final HeldBatch held;
  private final JobLoading loading;
  private final TolerantWait tolerantWait;
  private final RecordEdits edits = new RecordEdits();
  private final JobEntry entry;
  private final ParameterChanges parameters;
  private final ShadowLimits shadowLimits;
  private final @Nullable Archiver archiver;
  private final SlowCatchUp catchUp = new SlowCatchUp();
  private final FailedTries tries = new FailedTries();
  private final OpenRequests requests = new OpenRequests();
  private boolean writing;

  /** Whether its turn to be taken on has come, and waits for a write. */
  private boolean awaitsTakeOn;

  private boolean checking;
  private boolean deleting;
  private boolean onlyPublishes;

  /** Whether the running attempt began during the {@link TolerantWait}. */
  private boolean awaitsUpgrade;

  /** Why a new attempt is wanted; null if none is. */
  private @Nullable RestartRequest request;

  private @Nullable Pause pause;

  JobSupervisor(
      LeaderTerm term, SupervisorReplacement.Registry jobs, JobRecord stored, int version) {
    this.term = term;
    this.jobs = jobs;
    scope = term.scope().containing(this::broke);
    entry = new JobEntry(term, scope, stored, version);
    shadowLimits = new ShadowLimits(term, this::record);
    parameters = new ParameterChanges(entry, new ValueMover(term, scope, this::record));
    readyWorkers = ReadyWorkers.of(term, scope, this::record);
    fallback = new CheckpointFallback(term, scope, record().id(), this::restart);
    attempts = new JobAttempts(term, scope, readyWorkers, this);
    loading = new JobLoading(term, scope, readyWorkers, this, this::record, attempts::hasPrevious);
    upgrades = new LiveUpgrade(term, scope, readyWorkers, this, attempts::current);
    losses = new WorkerLosses(term, this::record);
    slowWorkers = new SlowWorkers(term, scope, readyWorkers, this::record);
    held = new HeldBatch(scope, this::record);
    standstill = new StandstillWatch(term, scope, readyWorkers, this::record, this::cause, held);
    scope.every(Intervals.REVIEW_MS, this::review);
    cleaner = new InactiveJobCleaner(term, scope, record().id());
    codeTrimmer = new CodeTrimmer(term, scope, this::record);
    expiry = new InactiveJobExpiry(term, scope, this);
    archiver =
        stored.spec().archiving() == null ? null : new Archiver(term, scope, new ArchivedJob());
    tolerantWait = new TolerantWait(term, scope, this::record, archiver);
  }

  /** Loads the job's code, and takes its attempt on. */
  void begin() {
    scope.run(this::fitToState);
    scope.execute(this::takeOn);
    scope.run(tolerantWait::begin);
  }

  @Override
  public JobRecord record() {
    return entry.record();
  }

  /** Ends with the job. An exception in its callbacks fails the job, and not the leader. */
  public Scope scope() {
    return scope;
  }

  @Override
  public String waitingFor() {
    return standstill.sentence();
  }

  @Override
  public boolean standsStill() {
    return standstill.standsStill();
  }

  public ClusterView.Job clusterView() {
    return attempts.clusterView(waitingFor());
  }

  @Override
  public boolean mayNeed(int seat) {
    return record().state().isActive() && attempts.mayNeed(seat);
  }

  @Override
  public boolean canWaitFor(int seat) {
    return !readyWorkers.lag().allows(Remedy.EVICT_SILENT_WORKER);
  }

  @Override
  public int standInFor(int seat) {
    AttemptSupervisor attempt = attempts.current();
    return attempt == null ? -1 : attempt.standInFor(seat);
  }

  @Override
  public boolean goesOnWithout(int seat) {
    return record().state().isActive() && readyWorkers.exclusions().has(seat);
  }

  @Override
  public boolean isCold() {
    return loading.isCold();
  }

  /**
   * Makes a request's change once earlier ones are stored, unless the record shows that it has been
   * made. The change may throw {@link IllegalArgumentException}.
   */
  public void change(
      ChangeToken token, UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {
    edits.add(token, now -> shadowLimits.allowing(change.apply(now)), done);
    scope.run(this::proceed);
  }

  /** Empty for a job without an archive. */
  public Optional<Archiver> archiver() {
    return Optional.ofNullable(archiver);
  }

  /** For a request that changes the job's results; see {@link ChangeRequests}. */
  public void decide(ChangeRequests.Kind kind, Runnable begin, CompletableFuture<?> done) {
    archiver().ifPresentOrElse(its -> its.decide(kind, begin, done), begin);
  }

  /** Refuses a request if the job is deleted before it is answered, at whatever step it is. */
  public void track(CompletableFuture<?> request) {
    requests.add(request);
  }

  /**
   * Begins a request once no other try of it is under way, or refuses it as that one is refused. So
   * no try is refused while another may yet take effect.
   */
  public void beginAlone(ChangeToken token, Runnable begin, CompletableFuture<?> done) {
    BiConsumer<@Nullable Object, @Nullable Throwable> follow =
        (answer, refusal) -> {
          if (refusal == null) {
            scope.execute(begin);
          } else {
            done.completeExceptionally(refusal);
          }
        };
    Optional<CompletableFuture<?>> earlier = requests.earlierTry(token, done);
    if (earlier.isPresent()) {
      var unused = earlier.get().whenComplete(follow);
    } else {
      begin.run();
    }
  }

  /** Stores a value that has been checked. */
  public void setParameter(ParameterChanges.Change change) {
    Runnable set =
        () -> {
          parameters.add(change);
          restartFor("parameter " + change.name() + " is set");
        };
    AttemptSupervisor attempt = attempts.current();
    if (attempt == null) {
      set.run();
    } else {
      attempt.afterRebuild(set);
    }
  }

  /** A client may read that the job has stopped before the write's answer is here. */
  public void onceStopIsKnown(Runnable task) {
    if (record().state() == JobState.STOPPING) {
      entry.afterWrite(() -> term.scope().execute(task));
    } else {
      task.run();
    }
  }

  /** Stores a skip, as a parameter. */
  public void skip(SkipChange change) {
    parameters.add(change);
    restartFor(change.skip().text() + " is skipped");
  }

  /** Stores values of a shadow's live job. */
  public void follow(FollowedValues change) {
    parameters.add(change);
    restartFor("it takes its live job's parameters");
  }

  public ShadowLimits shadowLimits() {
    return shadowLimits;
  }

  /** Lets a shadow run up to this batch. */
  public void allowThrough(long batch) {
    shadowLimits.allowThrough(batch);
    attempts.ifRunning(AttemptSupervisor::allowMore);
  }

  /** Has a shadow begin anew, with no batch allowed yet. */
  public void takeAllowanceBack(RestartRequest why) {
    shadowLimits.allowNothing();
    scope.run(() -> restart(why));
  }

  /** The last batch that its attempt is known to have committed; empty if it has no attempt. */
  public OptionalLong attemptsLastBatch() {
    AttemptSupervisor attempt = attempts.current();
    return attempt == null || !attempt.knowsItsStart()
        ? OptionalLong.empty()
        : OptionalLong.of(attempt.committed());
  }

  /** Whether it is late, and would gain from more of the cores. A held batch would not. */
  public boolean runsLate() {
    AttemptSupervisor attempt = attempts.current();
    return held.cause().isEmpty() && attempt != null && attempt.lagMs() > 0;
  }

  @Override
  public long allowedThrough() {
    return shadowLimits.allowedThrough();
  }

  /** Fences the job, and starts no attempt until the pause is ended. */
  public void beginPause(Pause its, RestartRequest why) {
    pause = its;
    scope.run(() -> restart(why));
  }

  /** Has the job go on as it was. */
  public void endPause(RestartRequest why) {
    pause = null;
    scope.run(() -> restart(why));
  }

  /**
   * Ends the pause with one write of the record and the log. Returns false, and does nothing, while
   * other changes of the record go first.
   *
   * @param change may throw {@link IllegalArgumentException}
   */
  public boolean endPauseWith(
      UnaryOperator<JobRecord> change,
      List<Metastore.Change> log,
      RestartRequest why,
      Runnable stored) {
    if (writing || !edits.isEmpty() || !parameters.isEmpty() || !scope.isOpen()) {
      return false;
    }
    JobRecord next = change.apply(record());
    pause = null;
    request = why;
    held.mayBeMended();
    raiseFence(next, log, stored);
    return true;
  }

  /** Whether its record is being written. */
  public boolean isWriting() {
    return writing;
  }

  /** Stores a change of a pinned sink. */
  public void amend(SinkChange change) {
    parameters.add(change);
    restartFor(change.amendment().why());
  }

  private void restartFor(String change) {
    held.mayBeMended();
    scope.run(() -> restart(new RestartRequest(change)));
  }

  /** The program of this code, if it is loaded here. */
  public @Nullable Program programOf(Code code) {
    return loading.programOf(code.revision());
  }

  /** Asks for a checkpoint that the latest code has written, without a pause. */
  public void hastenCheckpoint() {
    Control.CheckpointWanted wish = new Control.CheckpointWanted(term.epoch(), record().id());
    attempts.ifRunning(one -> one.tellCommitter(wish));
  }

  public LiveUpgrade upgrades() {
    return upgrades;
  }

  public void retain(long retainMs, ChangeToken token, CompletableFuture<Void> done) {
    var unused = done.thenRun(expiry::ask);
    change(
        token,
        now ->
            now.expiringOnRequest()
                .withSpec(now.spec().with(now.spec().settings().withRetain(retainMs))),
        done);
  }

  @Override
  public void shortenLog(
      JobRecord seen, Head head, List<Metastore.Change> changes, Consumer<Boolean> done) {
    if (writing || !record().equals(seen)) {
      done.accept(false);
      return;
    }
    writing = true;
    entry.storeLog(
        changes,
        head,
        () -> {
          writing = false;
          cleaner.trimMarksAre(head.trimMarks(record().id(), entry.spent()));
          done.accept(true);
          proceed();
        });
  }

  /**
   * Pauses or resumes the job as the disks' room changes. A pause is an attempt that runs no batch.
   */
  public void roomChanged() {
    if (record().state() == JobState.RUNNING) {
      restart(DiskRoomWatch.request(term.room().pausesJobs()));
    }
  }

  public void delete(ChangeToken token, Set<DeleteOption> options, CompletableFuture<Void> done) {
    delete(token, options, null, done);
  }

  /**
   * @param published the job's last attempt when its sinks were found to have all rows
   */
  private void delete(
      ChangeToken token,
      Set<DeleteOption> options,
      @Nullable Fence published,
      CompletableFuture<Void> done) {
    if (!scope.isOpen()
        && term.jobs().stream().noneMatch(job -> job.record().id() == record().id())) {
      done.complete(null);
    } else if (!scope.isOpen()) {
      done.completeExceptionally(new NotLeaderException());
    } else if (writing) {
      // In the term's scope, since another request may delete the job meanwhile.
      term.scope().after(Intervals.QUICK_LOOK_MS, () -> delete(token, options, published, done));
    } else if (shadowLimits.refusal().isPresent()) {
      done.completeExceptionally(new IllegalArgumentException(shadowLimits.refusal().get()));
    } else if (record().state().isActive()) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "job " + record().spec().name() + " is running; cancel it first"));
    } else if (!options.contains(DeleteOption.DROP_UNPUBLISHED)
        && !record().lastAttempt().equals(published)) {
      Fence last = record().lastAttempt();
      // In the term's scope too. What it finds in the log of a deleted job means nothing.
      new UnpublishedRows(
              term.scope(),
              term.context().blocks(),
              record(),
              refusal -> {
                if (refusal.isPresent() && scope.isOpen() && !deleting) {
                  done.completeExceptionally(new IllegalArgumentException(refusal.get()));
                } else {
                  delete(token, options, refusal.isEmpty() ? last : null, done);
                }
              })
          .find();
    } else {
      writing = true;
      deleting = true;
      cleaner.delete(
          token.addedTo(record(), 0),
          options.contains(DeleteOption.FREE_INPUT),
          () -> {
            jobs.remove(record().id());
            done.complete(null);
          });
    }
  }

  public void heard(int seat, Heartbeat heartbeat) {
    scope.run(() -> hear(seat, heartbeat));
  }

  private void hear(int seat, Heartbeat heartbeat) {
    codeTrimmer.heard(seat, heartbeat);
    archiver().ifPresent(its -> its.heard(heartbeat));
    if (!record().state().isActive()) {
      if (!shadowLimits.staysLoaded()) {
        cleaner.heard(seat, heartbeat);
      }
      return;
    }
    fallback.heard(heartbeat);
    losses.heard(heartbeat);
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    Heartbeat.Trouble trouble = state == null ? null : state.trouble();
    if (trouble != null && trouble.fatal() && trouble.fence().equals(Fence.NONE)) {
      failUnlessMemoryCanBeFreed(seat, trouble);
    } else if (state == null) {
      loading.lacksJob(seat, attempts.anyHasRun());
    }
    if (state != null) {
      upgrades.heard(seat, state);
    }
    if (state != null && state.committer() != null) {
      standstill.committed(state.committer().committed());
      catchUp.committed(state.committer().committed());
    }
    AttemptSupervisor attempt = attempts.current();
    if (attempt != null && attempt.isOnTime()) {
      loading.wasOnTime();
    }
    attempts.heard(seat);
  }

  /** The job that a worker gives up need not be the one that has filled its heap. */
  private void failUnlessMemoryCanBeFreed(int seat, Heartbeat.Trouble trouble) {
    boolean mayPass = false;
    if (trouble.lacksMemory() && term.roster().hasLevel(6)) {
      for (LedJob job : term.jobs()) {
        mayPass |= job.slowDownFor(seat);
      }
    }
    if (mayPass) {
      catchUp.excuse(trouble.message(), scope.millis());
      // It is then loaded again, as on any worker that lacks it.
      term.send(seat, new Control.Unload(term.epoch(), record().id()));
    } else {
      fail(
          trouble.lacksMemory()
              ? catchUp.failure(trouble.message(), scope.millis())
              : trouble.message());
    }
  }

  @Override
  public boolean slowDownFor(int seat) {
    if (record().state() == JobState.RUNNING
        && readyWorkers.stateOn(seat) != null
        && held.cause().isEmpty()
        && catchUp.maybeBegin(record(), term.context().clock().millis(), scope.millis())) {
      String why =
          "the heap of %s was full, so it catches up one batch at a time"
              .formatted(term.roster().member(seat).id());
      scope.execute(() -> restart(new RestartRequest(why)));
    }
    return catchUp.hasJustBegun(scope.millis());
  }

  @Override
  public long singlyBefore() {
    return Math.max(catchUp.singlyBefore(), tries.singlyBefore());
  }

  @Override
  public FailedTries tries() {
    return tries;
  }

  public void rosterChanged() {
    attempts.ifRunning(AttemptSupervisor::rosterChanged);
  }

  public void heldUp(Control.HeldUp report) {
    scope.run(() -> slowWorkers.heard(report));
  }

  public void heard(DryRounds.Report report) {
    loading.heard(report);
  }

  public void copied(CopyAhead.Ready answer) {
    attempts.ifRunning(one -> one.heard(answer));
  }

  public void audited(LogAudit.Passed answer) {
    attempts.ifRunning(one -> one.heard(answer));
  }

  public void layoutIs(Control.LayoutIs answer) {
    attempts.ifRunning(one -> one.layoutIs(answer));
  }

  public void stopped(Control.Stopped answer) {
    attempts.ifRunning(one -> one.stopped(answer));
  }

  public void close() {
    term.takeStateAnswer(record().id());
    scope.close();
    loading.unload();
    // A term that has ended answers its requests itself.
    if (term.scope().isOpen()) {
      requests.refuseAll(new IllegalArgumentException("the job has been deleted"));
    }
  }

  private void broke(Throwable defect) {
    SupervisorReplacement.log(record(), defect);
    boolean isAtWork = record().state().isActive() || writing;
    // A deletion goes on: it needs only the record, and nothing is written after it.
    if (scope.isOpen() && !deleting && (isAtWork || !requests.isEmpty())) {
      // Clients ask again, as after a change of leader, unless no change can have been stored.
      RuntimeException again = new NotLeaderException();
      String why = Defects.describe(term.context().config().id(), defect);
      requests.refuseAll(isAtWork ? again : new IllegalArgumentException(why), again);
      scope.close();
      loading.unload();
      entry.afterWrite(() -> new SupervisorReplacement(term, jobs, record()).begin(defect));
    }
  }

  @Override
  public void fail(String why) {
    change(now -> now.state().isActive() ? now.withState(JobState.FAILED, why) : now);
  }

  @Override
  public void change(UnaryOperator<JobRecord> change) {
    edits.add(change);
    scope.run(this::proceed);
  }

  @Override
  public void restart(RestartRequest why) {
    attempts.end();
    request = why;
    proceed();
  }

  @Override
  public void replace(Fence attempt, RestartRequest why) {
    AttemptSupervisor current = attempts.current();
    if (current != null && current.fence().equals(attempt)) {
      losses.ends(current);
      restart(why);
    }
  }

  @Override
  public boolean mayRearrange() {
    return !writing && !slowWorkers.hasSuspect();
  }

  @Override
  public boolean onlyPublishes() {
    return onlyPublishes || awaitsUpgrade;
  }

  @Override
  public HeldBatch held() {
    return held;
  }

  private void review() {
    if (attempts.current() != null && awaitsUpgrade != tolerantWait.lasts()) {
      restart(tolerantWait.request());
    }
    if (record().state().isActive()
        && (readyWorkers.maybeExclude() || slowWorkers.review(isCold(), attempts.current()))) {
      rosterChanged();
    }
    if (attempts.review(isCold())) {
      proceed();
    }
    AttemptSupervisor attempt = attempts.current();
    standstill.review(attempt != null && attempt.isPaired());
  }

  private WaitCause cause() {
    if (tolerantWait.lasts()) {
      return tolerantWait.cause();
    }
    if (pause != null) {
      return pause.cause();
    }
    AttemptSupervisor attempt = attempts.current();
    WaitCause own =
        attempt != null && !onlyPublishes
            ? shadowLimits.causeAfter(attempt.committed()).orElseGet(attempt::cause)
            : writing && entry.storingMs() >= FailureTuning.METASTORE_SLOW_MS
                ? WaitCause.METASTORE
                : awaitsArchive() && loading.mayStartAttempt()
                    ? WaitCause.ARCHIVE
                    : loading.cause();
    return fallback.cause().or(readyWorkers::trouble).or(loading::sourceTrouble).orElse(own);
  }

  private boolean awaitsArchive() {
    return archiver != null && !archiver.allowsBatches();
  }

  private boolean mayStartAttempt() {
    return pause == null
        && loading.mayStartAttempt()
        && (archiver == null || archiver.allowsAttempt());
  }

  private void takeOn() {
    awaitsTakeOn = writing;
    // A request brings its own attempt.
    boolean isIdle = !writing && attempts.current() == null && request == null;
    if (isIdle && tolerantWait.lasts()) {
      restart(tolerantWait.request());
    } else if (isIdle && record().state().isActive()) {
      attempts.adopt();
    } else if (isIdle
        && scope.world().metastore().needsRewrite(MetastorePaths.job(record().spec().name()))) {
      // An active job's record is written anyway, with its next attempt.
      storeInPlace(record(), () -> {});
    }
  }

  private void proceed() {
    if (awaitsTakeOn) {
      takeOn();
    }
    if (writing || !scope.isOpen()) {
      return;
    }
    archiver().ifPresent(Archiver::recordMayHaveChanged);
    RecordEdits.Applied edited = edits.applyTo(record());
    JobRecord next = AttemptEnding.unlessBegun(edited.next());
    if (!next.differsOnlyInTokensFrom(record())) {
      attempts.end();
      held.mayBeMended();
      request =
          new RestartRequest(
              !next.partitionSet().equals(record().partitionSet())
                  ? "the source has " + next.partitionSet().size() + " partitions"
                  : "the job is " + JobStates.word(next.state()));
      raiseFence(next, List.of(), edited::stored);
      return;
    }
    if (!edited.granted().isEmpty()) {
      // Also with nothing to change, since only a write shows that no later leader has changed it.
      storeInPlace(next, edited::stored);
    } else if (!parameters.isEmpty()
        || (pause != null && pause.point() == null)
        || (request != null && mayStartAttempt())) {
      raiseFence(next, List.of(), () -> {});
    } else if (attempts.current() != null) {
      maybeAmend();
    } else if (request != null && record().state().isActive() && !checking) {
      checking = true;
      scope.after(
          Intervals.QUICK_LOOK_MS / 5,
          () -> {
            checking = false;
            proceed();
          });
    }
  }

  /**
   * Stores the record with a new fence. After that no earlier attempt can commit, so the head that
   * is read next is final.
   */
  private void raiseFence(JobRecord next, List<Metastore.Change> also, Runnable stored) {
    writing = true;
    JobRecord before = record();
    entry.store(
        next.withFence(entry.newFence()),
        also,
        () -> {
          fitToState();
          stored.run();
          entry.readHead(before, this::fenced);
        });
  }

  /** Stores what an upgrade changes while the attempt goes on. */
  private void maybeAmend() {
    JobRecord amended = upgrades.amended(record());
    if (amended.equals(record())) {
      return;
    }
    Runnable stored =
        () -> {
          upgrades.stored(record());
          fitToState();
        };
    OptionalLong lastBatch = upgrades.lastBatchToCheck();
    if (lastBatch.isEmpty()) {
      storeInPlace(amended, stored);
      return;
    }
    writing = true;
    entry.storeWithin(
        amended,
        lastBatch.getAsLong(),
        isStored -> {
          writing = false;
          if (isStored) {
            stored.run();
          } else {
            upgrades.giveUp();
          }
          proceed();
        });
  }

  /** Writes the record and fences no attempt. */
  private void storeInPlace(JobRecord next, Runnable stored) {
    writing = true;
    entry.store(
        next,
        () -> {
          writing = false;
          stored.run();
          proceed();
        });
  }

  private void fenced(Head head, int headVersion) {
    standstill.committed(head.committed());
    losses.fenced(head.committed());
    catchUp.committed(head.committed());
    losses.verdict(head.committed()).ifPresent(this::fail);
    cleaner.trimMarksAre(head.trimMarks(record().id(), entry.spent()));
    parameters.store(
        head,
        () -> {
          if (loading.isOutdated()) {
            fitToState();
          }
          writing = false;
          if (pause != null) {
            pause.reached(new Pause.Point(record().fence(), head, headVersion));
          }
          RestartRequest why = request;
          if (edits.isEmpty() && parameters.isEmpty() && why != null && mayStartAttempt()) {
            request = null;
            onlyPublishes = record().state() == JobState.RUNNING && awaitsArchive();
            awaitsUpgrade = tolerantWait.lasts();
            attempts.start(
                new FencedJob(
                    record(),
                    entry.version(),
                    head,
                    headVersion,
                    entry.spent(),
                    fallback.choose(record(), head),
                    fallback,
                    losses.suspects(head.committed()),
                    singlyBefore(),
                    loading.dryPlacement()),
                why);
          }
          proceed();
        });
  }

  private final class ArchivedJob implements ArchiveOwner {
    @Override
    public JobRecord record() {
      return JobSupervisor.this.record();
    }

    @Override
    public CompletableFuture<Export.Connectors> connectorFacts() {
      CompletableFuture<Export.Connectors> done = new CompletableFuture<>();
      track(done);
      new FactsRequest(term, scope, record()).answer(done);
      return done;
    }

    @Override
    public boolean isStuck() {
      return record().state() == JobState.FAILED || held.cause().isPresent();
    }

    @Override
    public void archived() {
      if (onlyPublishes && !awaitsArchive()) {
        onlyPublishes = false;
        restart(new RestartRequest("its archive has its code and parameters"));
      }
      proceed();
    }

    @Override
    public void takeBack(Predicate<JobRecord> fits, JobRecord confirmed, Runnable done) {
      CompletableFuture<Void> stored = new CompletableFuture<>();
      var unused = stored.whenComplete((none, refusal) -> scope.run(done));
      change(
          ChangeToken.NONE,
          now -> fits.test(now) ? parameters.takenBack(now, confirmed) : now,
          stored);
    }

    @Override
    public void fail(String why) {
      JobSupervisor.this.fail(why);
    }
  }

  /** Has the job's code loaded, here and on the workers, or unloaded. */
  private void fitToState() {
    boolean active = record().state().isActive();
    if (loading.isOutdated()) {
      loading.unload();
      fallback.rebuildIsOver();
      if (!active || record().spec().predecessors().isEmpty()) {
        attempts.forgetPrevious();
      }
    }
    loading.loadIfActive();
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      Heartbeat heartbeat = term.context().heartbeatTable().of(term.roster().member(seat));
      if (heartbeat != null) {
        heard(seat, heartbeat);
      }
    }
  }
}
