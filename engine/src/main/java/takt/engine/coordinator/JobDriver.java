package takt.engine.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.job.Descent;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.meta.Scope;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.runtime.JobFailedException;
import takt.runtime.input.PartitionSet;

/**
 * Leads one job. Whatever happens to it, a lost worker, a new leader, a move or an operator's
 * request, the answer is the same: write its record under a higher fence, read where its log
 * stands, and start a new attempt from there.
 */
final class JobDriver implements SourceWatch.Job, AttemptOwner, Expiry.Job {
  static final int MAX_RECORD_BYTES = 600_000;

  private record Edit(UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {}

  private final Term term;
  private final Scope scope;
  private final Crew crew;
  private final Twins twins;
  private final Stragglers stragglers;
  private final LiveUpgrade upgrades;
  private final Afterlife afterlife;
  private final Fallback fallback;
  private final Expiry expiry;
  private final Standstill standstill;
  private final List<Edit> edits = new ArrayList<>();
  private final JobEntry entry;
  private final ParameterChanges parameters;
  private boolean writing;
  private boolean checking;
  private @Nullable SourceWatch source;
  private int loginHash;
  private long loadingSinceMs;
  private boolean cold;

  /** Why a new attempt is wanted; null if none is. */
  private @Nullable Wish wish;

  private @Nullable Supervision attempt;
  private @Nullable Supervision previous;

  JobDriver(Term term, JobRecord stored, int version) {
    this.term = term;
    scope = term.scope().child();
    entry = new JobEntry(term, scope, stored, version);
    parameters = new ParameterChanges(entry);
    crew = Crew.of(term, this::record);
    twins = new Twins(term, scope, crew, this);
    upgrades = new LiveUpgrade(term, scope, crew, this, this::running);
    stragglers = new Stragglers(term, scope, crew, this::record);
    standstill = new Standstill(term, scope, crew, this::record, this::cause);
    scope.every(Intervals.REVIEW_MS, this::review);
    fallback = new Fallback(term, scope, record().id(), this::restart);
    afterlife = new Afterlife(term, scope, record().id());
    expiry = new Expiry(term, scope, this);
    fitToState();
    scope.execute(this::takeOn);
  }

  @Override
  public JobRecord record() {
    return entry.record();
  }

  String waitingFor() {
    return standstill.sentence();
  }

  Insight.Job insight() {
    String waitingFor = waitingFor();
    Supervision second = twins.second();
    return attempt != null
        ? attempt.insight(
            waitingFor, second == null ? 0 : second.seats().cardinality(), twins.isInStep())
        : new Insight.Job(record(), waitingFor, "", 0, 0, 0, -1, 0, false);
  }

  /** Whether a worker may still have state that only it has. */
  boolean mayNeed(int seat) {
    return record().state().isActive()
        && (attempt == null
            ? previous != null
            : running().stream().anyMatch(one -> one.mayNeed(seat)));
  }

  boolean isLoadingTwinOn(int seat) {
    return twins.isLoadingOn(seat);
  }

  /**
   * Whether the job's code is new to most workers, whose cores then go to the compiler. That ends
   * when it is first on time.
   */
  boolean isCold() {
    return cold
        && record().state().isActive()
        && scope.millis() - loadingSinceMs < FailureTuning.COLD_MS;
  }

  /**
   * Changes the record, once earlier changes are stored. The change may throw {@link
   * IllegalArgumentException}.
   */
  void change(UnaryOperator<JobRecord> change, CompletableFuture<Void> done) {
    edits.add(new Edit(change, done));
    proceed();
  }

  void setParameter(String name, String json, CompletableFuture<Long> done) {
    Requests.requireState(record(), JobState.RUNNING);
    requireNonNull(source)
        .withProgram(
            program -> {
              try {
                if (program == null) {
                  throw new IllegalArgumentException("the job stopped or was upgraded meanwhile");
                }
                program.checkParameter(name, json);
                parameters.add(name, json, done);
                restart(new Wish("parameter " + name + " is set"));
              } catch (IllegalArgumentException | JobFailedException e) {
                done.completeExceptionally(new IllegalArgumentException(e.getMessage(), e));
              }
            });
  }

  LiveUpgrade upgrades() {
    return upgrades;
  }

  void retain(long retainMs, CompletableFuture<Void> done) {
    var unused = done.thenRun(expiry::ask);
    change(now -> now.withSpec(now.spec().with(now.spec().settings().withRetain(retainMs))), done);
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
          afterlife.floorsAre(head.floors(record().id(), entry.spent()));
          done.accept(true);
          proceed();
        });
  }

  /** A pause is an attempt that runs no batch. */
  void roomChanged() {
    if (record().state() == JobState.RUNNING) {
      restart(Room.wish(term.room().pausesJobs()));
    }
  }

  void delete(CompletableFuture<Void> done) {
    if (!scope.isOpen()) {
      done.complete(null);
    } else if (writing) {
      // In the term's scope, since another request may delete the job meanwhile.
      term.scope().after(Intervals.QUICK_LOOK_MS, () -> delete(done));
    } else if (record().state().isActive()) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "job " + record().spec().name() + " is running; cancel it first"));
    } else {
      writing = true;
      afterlife.delete(
          record(),
          () -> {
            term.remove(this);
            done.complete(null);
          });
    }
  }

  void heard(int seat, Heartbeat heartbeat) {
    if (!record().state().isActive()) {
      afterlife.heard(seat, heartbeat);
      return;
    }
    fallback.heard(heartbeat);
    Heartbeat.Job state = crew.stateOn(seat);
    Heartbeat.Trouble trouble = state == null ? null : state.trouble();
    if (trouble != null && trouble.fatal() && trouble.fence().equals(Fence.NONE)) {
      fail(trouble.message());
    } else if (state == null && crew.spares().has(seat)) {
      term.send(seat, new Control.StandBy(term.epoch()));
    } else if (state == null) {
      boolean hasRun = previous != null || (attempt != null && attempt.hasRun());
      boolean warmUp = hasRun && record().traits().onSchedule() && crew.mostTakePart();
      term.send(seat, new Control.Load(term.epoch(), record().spec(), record().originMs(), warmUp));
      if (scope.millis() - loadingSinceMs > FailureTuning.HEARD_WITHIN_MS) {
        term.membership().doubt(seat);
      }
    }
    if (state != null) {
      upgrades.heard(seat, state);
    }
    if (state != null && state.committer() != null) {
      standstill.committed(state.committer().committed());
    }
    if (attempt != null) {
      cold &= !attempt.isOnTime();
    }
    forEachAttempt(one -> one.heard(seat));
  }

  void rosterChanged() {
    forEachAttempt(Supervision::rosterChanged);
  }

  void heldUp(Control.HeldUp report) {
    stragglers.heard(report);
  }

  void layoutIs(Control.LayoutIs answer) {
    forEachAttempt(one -> one.layoutIs(answer));
  }

  void stopped(Control.Stopped answer) {
    forEachAttempt(one -> one.stopped(answer));
  }

  void close() {
    scope.close();
    closeSource();
    edits.forEach(
        edit ->
            edit.done()
                .completeExceptionally(new IllegalArgumentException("the job has been deleted")));
  }

  @Override
  public boolean workersReady() {
    return crew.suffices(previous != null, scope.millis() - loadingSinceMs);
  }

  @Override
  public long leadMs() {
    return crew.leadMs();
  }

  @Override
  public void needsLanes(int lanes) {
    crew.spread().startWith(lanes);
  }

  @Override
  public void inputIs(long sourceOriginMs, PartitionSet partitions) {
    Descent descent = record().spec().descent();
    long originMs = descent == null ? sourceOriginMs : descent.originMs();
    PartitionSet known = record().partitionSet();
    if (record().originMs() == JobRecord.NO_ORIGIN || !known.union(partitions).equals(known)) {
      change(
          now ->
              now.withInput(
                  now.originMs() == JobRecord.NO_ORIGIN ? originMs : now.originMs(),
                  partitions.union(now.partitionSet())));
    }
  }

  @Override
  public void fail(String why) {
    change(now -> now.state().isActive() ? now.withState(JobState.FAILED, why) : now);
  }

  @Override
  public void change(UnaryOperator<JobRecord> change) {
    change(change, new CompletableFuture<>());
  }

  @Override
  public void restart(Wish why) {
    endAttempt();
    wish = why;
    proceed();
  }

  @Override
  public void replace(Supervision which, Wish why) {
    if (which == twins.second()) {
      twins.drop(why);
    } else if (twins.mayTakeOver(which)) {
      attempt = twins.promote(which, why);
    } else {
      restart(why);
    }
    proceed();
  }

  @Override
  public boolean mayRearrange() {
    return attempt != null && !writing && twins.mayRearrange(attempt);
  }

  @Override
  public boolean hasTwin() {
    return twins.second() != null;
  }

  /**
   * The second twin comes first, so that it is not made the first just before its own loss shows.
   */
  private List<Supervision> running() {
    return Stream.of(twins.second(), attempt).filter(Objects::nonNull).toList();
  }

  private void forEachAttempt(Consumer<Supervision> action) {
    for (Supervision one : running()) {
      if (one == attempt || one == twins.second()) {
        action.accept(one);
      }
    }
  }

  private void review() {
    if (record().state().isActive()
        && (crew.maybeExclude()
            || stragglers.review(isCold(), attempt != null && attempt.isOnTime()))) {
      rosterChanged();
    }
    if (attempt != null) {
      twins.review(attempt);
      proceed();
    }
    standstill.review(twins.second() != null);
  }

  private Cause cause() {
    Cause own =
        attempt != null
            ? attempt.cause()
            : writing && entry.storingMs() >= FailureTuning.METASTORE_SLOW_MS
                ? Cause.METASTORE
                : record().originMs() == JobRecord.NO_ORIGIN && workersReady()
                    ? Cause.FIRST_RECORD
                    : crew.isWarmingUp()
                        ? Cause.WARM_UP
                        : new Cause("workers to load the job", Cause.CHECK_WORKERS);
    return fallback
        .cause()
        .or(crew::trouble)
        .or(() -> Optional.ofNullable(source).flatMap(SourceWatch::cause))
        .orElse(own);
  }

  private void takeOn() {
    Wish anew = new Wish("epoch " + term.epoch() + " takes the job on");
    if (record().state().isActive() && !writing && attempt == null) {
      attempt = new Supervision(term, scope.child(), this, crew, record(), null);
      twins.adopt(record());
      attempt.adopt(anew);
    } else if (!writing && attempt == null && record().spec().code().semantics() == Semantics.V1) {
      // The first release stored its records in clear, and they are encrypted as they are written.
      writing = true;
      entry.store(
          record(),
          () -> {
            writing = false;
            proceed();
          });
    }
  }

  private void proceed() {
    if (writing) {
      return;
    }
    JobRecord next = record();
    List<CompletableFuture<Void>> accepted = new ArrayList<>();
    for (Edit edit : edits) {
      try {
        next = edit.change().apply(next);
        accepted.add(edit.done());
      } catch (IllegalArgumentException e) {
        edit.done().completeExceptionally(e);
      }
    }
    edits.clear();
    Runnable stored = () -> accepted.forEach(done -> done.complete(null));
    if (!next.equals(record())) {
      endAttempt();
      wish =
          new Wish(
              !next.partitionSet().equals(record().partitionSet())
                  ? "the source has " + next.partitionSet().size() + " partitions"
                  : "the job is " + Requests.word(next.state()));
      raiseFence(next, stored);
      return;
    }
    stored.run();
    if (wish != null && mayStart()) {
      raiseFence(next, () -> {});
    } else if (attempt != null) {
      if (!maybeAmend()) {
        maybeRenameTwins(attempt);
      }
    } else if (wish != null && record().state().isActive() && !checking) {
      checking = true;
      scope.after(
          Intervals.QUICK_LOOK_MS / 5,
          () -> {
            checking = false;
            proceed();
          });
    }
  }

  private boolean mayStart() {
    return record().state().isActive()
        && record().originMs() != JobRecord.NO_ORIGIN
        && workersReady();
  }

  /** Once this is stored, no earlier attempt can commit, so the head that is read next is final. */
  private void raiseFence(JobRecord next, Runnable stored) {
    writing = true;
    JobRecord before = record();
    entry.store(
        next.withAttempts(entry.newFence(), null),
        () -> {
          if (record().state() != before.state()) {
            String why = record().failure().isEmpty() ? "" : ": " + record().failure();
            term.office()
                .events()
                .add(
                    Insight.Kind.JOB,
                    record().spec().name(),
                    Requests.word(record().state()) + why);
          }
          fitToState();
          stored.run();
          readHead(before, this::fenced);
        });
  }

  /** Stores what an upgrade changes while the attempts go on, and returns whether there is any. */
  private boolean maybeAmend() {
    JobRecord amended = upgrades.amended(record());
    writing = !amended.equals(record());
    if (writing) {
      entry.store(
          amended,
          () -> {
            writing = false;
            upgrades.stored(record());
            fitToState();
            proceed();
          });
    }
    return writing;
  }

  /**
   * Has the record name the twins that run, or one that is to start. The other goes on meanwhile.
   */
  private void maybeRenameTwins(Supervision first) {
    Supervision second = twins.second();
    JobRecord before = record();
    JobRecord named = record().withAttempts(first.fence(), second == null ? null : second.fence());
    boolean starts = named.equals(record()) && !twins.team(record(), first).isEmpty();
    if (named.equals(record()) && !starts) {
      return;
    }
    writing = true;
    entry.store(
        starts ? record().withAttempts(first.fence(), entry.newFence()) : named,
        () ->
            readHead(
                before,
                (head, headVersion) -> {
                  writing = false;
                  if (!starts) {
                    first.outlives(entry.newFence(), head.committed());
                  } else if (first == attempt) {
                    twins.start(record(), entry.version(), head, headVersion, entry.spent(), first);
                  }
                  proceed();
                }));
  }

  private void readHead(JobRecord before, ObjIntConsumer<Head> withVersion) {
    entry.readHead(
        before,
        (head, headVersion) -> {
          standstill.committed(head.committed());
          withVersion.accept(head, headVersion);
        });
  }

  private void fenced(Head head, int headVersion) {
    afterlife.floorsAre(head.floors(record().id(), entry.spent()));
    parameters.store(
        head,
        () -> {
          writing = false;
          Wish why = wish;
          if (edits.isEmpty() && parameters.isEmpty() && why != null && mayStart()) {
            wish = null;
            attempt = new Supervision(term, scope.child(), this, crew, record(), previous);
            attempt.recover(
                new Footing(
                    record(),
                    entry.version(),
                    head,
                    headVersion,
                    entry.spent(),
                    fallback.choose(record(), head),
                    fallback),
                why);
          }
          proceed();
        });
  }

  /** Has the job's code loaded, here and on the workers, or unloaded. */
  private void fitToState() {
    boolean active = record().state().isActive();
    if (source != null
        && (!active
            || source.revision() != record().spec().code().revision()
            || loginHash != record().spec().loginHash())) {
      closeSource();
      fallback.rebuildIsOver();
      previous = active && !record().spec().predecessors().isEmpty() ? previous : null;
    }
    if (active && source == null) {
      source = new SourceWatch(term, this);
      loginHash = record().spec().loginHash();
      loadingSinceMs = scope.millis();
      cold = !crew.mostTakePart();
    }
    for (int seat : term.roster().seats(Roster.Standing::answers)) {
      Heartbeat heartbeat = term.office().sightings().of(term.roster().member(seat));
      if (heartbeat != null) {
        heard(seat, heartbeat);
      }
    }
  }

  private void endAttempt() {
    twins.drop(new Wish("the job starts anew"));
    if (attempt != null) {
      attempt.close();
      previous = attempt.hasRun() ? attempt : previous;
      attempt = null;
    }
  }

  private void closeSource() {
    if (source != null) {
      source.close();
      source = null;
    }
  }
}
