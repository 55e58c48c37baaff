package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.engine.archive.PackCarrier;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.Reign;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Descent;
import takt.engine.job.EarlierCheckpoints;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.TentativeChange;
import takt.engine.log.Archived;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Heartbeat;

/**
 * Keeps one job's archive up to date, in rounds. A round reads where the job stands, makes sure
 * that the archive is still the job's, writes a description if there is news, and notes in the
 * metastore what the archive now has. Used on the loop.
 *
 * <p>No commit waits for a round. But no attempt runs a batch with {@linkplain JobRecord#decisions
 * decisions} that the archive lacks, so a restored job makes every committed batch as it was.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final String NO_CHANGE = "the job takes no change, as ";
  private static final String NO_OWNERSHIP_RECORD =
      "a change must be noted in the source's topic of cuts, and the leader cannot do that";
  private static final String OUTBID =
      "another job has taken over from a copy of its archive, and goes on in its place; delete this"
          + " one";

  /** A value that is in the job's record, and is confirmed once the archive has it. */
  private record Unconfirmed(long fromBatch, CompletableFuture<Long> done) {
    void confirm() {
      done.complete(fromBatch);
    }
  }

  private final LeaderTerm term;
  private final Scope scope;
  private final ArchiveOwner job;
  private final String address;
  private final String path;
  private final Errands writes;
  private final Errands reads;
  private final Errands trials;
  private final Uploads uploads;
  private final Probation probation;
  private final Drafter drafter;
  private final Rescue rescue;
  private final OwnershipFiler ownershipRecords;
  private final ChangeRequests changes;
  private final Withdrawal withdrawal = new Withdrawal();
  private final TakeoverRequest knock = new TakeoverRequest();
  private final List<Unconfirmed> unconfirmed = new ArrayList<>();

  /** Final changes, whose answers wait one round for a description that says so. */
  private final List<Unconfirmed> unmarking = new ArrayList<>();

  /** As the metastore has it; null until it is read. */
  private @Nullable Archived noted;

  private int notedVersion;
  private ArchiveOwnership.@Nullable Held held;
  private @Nullable Export sweptWith;

  /** The record of a job at rest, of which the archive has all. */
  private @Nullable JobRecord restsAs;

  /** Why the archive is no longer this job's. */
  private @Nullable String lostTo;

  /** Why the last round could not write, or empty. */
  private String obstacle = "";

  private EventLoop.@Nullable Timer pause;

  /** The call of the store that the round waits for, and since when. */
  private @Nullable Scope calling;

  private long calledAtMs;
  private @Nullable JobRecord seen;
  private boolean hasNews;
  private boolean followsItsOriginal;

  /** The decisions for which an attempt was last wanted, and since when, by the loop. */
  private long decided;

  private long decidedAtMs;

  public Archiver(LeaderTerm term, Scope scope, ArchiveOwner job) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    JobSpec spec = job.record().spec();
    address = requireNonNull(spec.archiving()).address();
    path = MetastorePaths.archived(spec.id());
    writes = new Errands(term, scope, spec.id(), address);
    reads = new Errands(term, scope, spec.id(), address);
    trials = new Errands(term, scope, spec.id(), address);
    changes = new ChangeRequests(scope, spec.id(), trials, this::storeRefusal);
    uploads = new Uploads(writes, this::hasten);
    probation = new Probation(term, scope, spec);
    drafter = new Drafter(scope, term, uploads, job, probation, this::hasten);
    rescue = new Rescue(term, scope, spec, reads);
    ownershipRecords = new OwnershipFiler(scope, term.context());
    scope.execute(this::beginRound);
    scope.after(ArchiveTuning.SWEEP_MS, this::sweep);
    scope.every(ArchiveTuning.ROUND_MS, this::maybeWithdraw);
  }

  /** Kept up only for a tolerant jar: whether it must make its original's batches again. */
  public boolean followsItsOriginal() {
    return followsItsOriginal;
  }

  public boolean allowsBatches() {
    return noted != null && lostTo == null && noted.hasDecisionsOf(job.record());
  }

  /**
   * An attempt that runs no batch still publishes, which the archive may be waiting for. Most
   * changes are archived within a round, and need no such attempt.
   */
  public boolean allowsAttempt() {
    long decisions = job.record().decisions();
    if (decisions != decided) {
      decided = decisions;
      decidedAtMs = scope.millis();
    }
    boolean isDue =
        job.record().state() == JobState.STOPPING
            || scope.millis() - decidedAtMs >= ArchiveTuning.ROUND_MS;
    return allowsBatches() || (isDue && noted != null && lostTo == null && noted.serial() > 0);
  }

  /** Begins a request, or refuses it through {@code done}; see {@link ChangeRequests}. */
  public void decide(ChangeRequests.Kind kind, Runnable begin, CompletableFuture<?> done) {
    if (changesFreely(job.record())) {
      begin.run();
    } else {
      changes.add(new ChangeRequests.Request(kind, begin, done), this::hasten);
      hasten();
    }
  }

  /** Answers once the archive has a value that is in the job's record. */
  public void confirm(long fromBatch, CompletableFuture<Long> done) {
    unconfirmed.add(new Unconfirmed(fromBatch, done));
    scope.run(this::hasten);
  }

  /**
   * Runs a task once the archive has the end of a job that has stopped or finished, or refuses it.
   */
  public void afterLastCheckpoint(Runnable task, CompletableFuture<?> done) {
    afterLastCheckpoint(task, done, scope.millis() + ArchiveTuning.CHANGE_PATIENCE_MS);
  }

  private void afterLastCheckpoint(Runnable task, CompletableFuture<?> done, long untilMs) {
    JobRecord now = job.record();
    boolean hasEnd = now.state() == JobState.STOPPED || now.state() == JobState.FINISHED;
    if (!scope.isOpen()
        || !hasEnd
        || lostTo != null
        || !isDescribable(now)
        || now.equals(restsAs)) {
      task.run();
    } else if (scope.millis() < untilMs) {
      // In the term's scope, since another request may delete the job meanwhile.
      term.scope().after(Intervals.QUICK_LOOK_MS, () -> afterLastCheckpoint(task, done, untilMs));
    } else {
      done.completeExceptionally(
          new IllegalArgumentException(
              "the job's archive %s still lacks its last checkpoint; try again later, or add --free-input if nobody will restore it"
                  .formatted(address)));
    }
  }

  /** Whether a job has had the archive, and no restored job will need the input that it holds. */
  public boolean hasOutlived(long other) {
    Export described = held == null ? null : held.description();
    Descent descent = job.record().spec().descent();
    return described != null
        && descent != null
        && described.jobId() == job.record().id()
        && described.descent().checkpointBatch() > descent.checkpointBatch()
        && LongStream.of(requireNonNull(described.growth()).formerOwners())
            .anyMatch(former -> former == other);
  }

  public void recordMayHaveChanged() {
    if (!job.record().equals(seen)) {
      hasten();
    }
  }

  /** Has the next round begin at once. */
  private void hasten() {
    hasNews = true;
    if (pause != null) {
      pause.cancel();
      pause = null;
      scope.execute(this::beginRound);
    }
  }

  public void heard(Heartbeat heartbeat) {
    rescue.missed(heartbeat.missingBlocks());
  }

  public void heard(PackCarrier.Report report) {
    scope.run(() -> List.of(writes, reads, trials).forEach(errands -> errands.heard(report)));
  }

  /** In any other state, a job runs no batch, and its next decisions are not yet known. */
  private static boolean isDescribable(JobRecord job) {
    return job.state() != JobState.IMPORTING && job.originMs() != JobRecord.NO_ORIGIN;
  }

  /**
   * A restored job has no origin for a moment, and its first batches are its original's all the
   * same.
   */
  private static boolean changesFreely(JobRecord job) {
    return job.state() == JobState.IMPORTING
        || (job.originMs() == JobRecord.NO_ORIGIN && !isRestored(job));
  }

  private static boolean isRestored(JobRecord job) {
    return requireNonNull(job.spec().archiving()).originalJob() != null;
  }

  private void beginRound() {
    pause = null;
    boolean isAtRest = !hasNews && changes.all().isEmpty() && job.record().equals(restsAs);
    hasNews = false;
    seen = job.record();
    if (isAtRest || lostTo != null) {
      endRound();
      return;
    }
    restsAs = null;
    new MetastoreCalls(scope)
        .latest(
            path,
            found -> {
              // Without the entry, the job has been deleted.
              if (found != null) {
                noted = Archived.FORMAT.decode(found.data());
                notedVersion = found.version();
                job.archived();
                look(noted);
              }
            });
  }

  private void look(Archived before) {
    if (!isDescribable(job.record())) {
      if (changesFreely(job.record())) {
        changes.all().forEach(changes::begin);
      }
      endRound();
    } else {
      lookAtTitle(before);
    }
  }

  private void lookAtTitle(Archived before) {
    ArchiveOwnership.Held known = held;
    JobSpec spec = job.record().spec();
    call(
        () ->
            known != null && store().versionOf(ExportStore.DESCRIPTION).equals(known.version())
                ? new ArchiveOwnership.Verdict(known, null)
                : ArchiveOwnership.look(
                    term.context().loader(),
                    spec,
                    before,
                    known == null ? null : known.description()),
        verdict -> judge(verdict, before));
  }

  private void judge(ArchiveOwnership.Verdict verdict, Archived before) {
    ArchiveOwnership.Held found = verdict.held();
    if (found == null) {
      lostTo = requireNonNull(verdict.lostTo());
      uploads.want(List.of(), List.of());
      note(before.with(before.serial(), lostTo));
      return;
    }
    Export described = found.description();
    if (held == null || !held.version().equals(found.version())) {
      if (held == null || !found.isDamaged()) {
        drafter.resetTo(described, job.record().id());
      }
      hold(found);
    }
    long serial = described == null ? 0 : requireNonNull(described.growth()).serial();
    if (serial > before.serial()) {
      hasNews = true;
      note(before.with(Math.max(serial, before.serial()), before.trouble()));
    } else if (isRestored(job.record()) && before.fencedAt() == Archived.FENCE_UNKNOWN) {
      fence(before);
    } else {
      JobAtRoundStart.read(
          scope,
          job.record(),
          term.context().clock().millis(),
          now -> {
            if (now.missesPromotion()) {
              endRound();
            } else {
              probation.review(
                  now.head(),
                  () -> weighChanges(now, before, refusal -> draft(now, found, before, refusal)));
            }
          });
    }
  }

  /** Comes before a restored job's first description, and so before its first cut. */
  private void fence(Archived before) {
    JobRecord restoredJob = job.record();
    JobLoader loader = term.context().loader();
    long nowMs = term.context().clock().millis();
    call(
        () ->
            OwnershipRecords.fence(
                loader, restoredJob, ArchiveOwnership.taken(loader, restoredJob.spec()), nowMs),
        batch -> {
          if (batch.isEmpty()) {
            judge(
                new ArchiveOwnership.Verdict(
                    null,
                    "another job has taken over first, from another copy of the archive, or the"
                        + " archived job has just been changed; delete this one, which has written"
                        + " nothing"),
                before);
            return;
          }
          probation.begin(
              restoredJob,
              () -> {
                hasNews = true;
                note(before.withFenceAt(batch.getAsLong()));
              },
              this::giveUp);
        });
  }

  /** Gives why a restored job takes no change, or an empty text. */
  private void weighChanges(JobAtRoundStart now, Archived before, Consumer<String> refusal) {
    boolean runsTolerantly =
        now.job().state() == JobState.RUNNING && now.job().spec().code().isTolerant();
    if (changes.all().isEmpty() && !runsTolerantly) {
      refusal.accept("");
      return;
    }
    Consumer<String> weighed =
        why -> {
          followsItsOriginal = !why.isEmpty() || probation.lasts();
          refusal.accept(why.isEmpty() && probation.lasts() ? Probation.REFUSAL : why);
        };
    new SharedBatches(
            scope, term.context(), now, before.fencedAt(), job.isStuck(), weighed, this::giveUp)
        .look();
  }

  private void draft(
      JobAtRoundStart now,
      ArchiveOwnership.Held found,
      Archived before,
      String restoredJobsRefusal) {
    Export described = found.description();
    Drafter.Draft draft = drafter.next(now, described, before.serial() + 1);
    obstacle = draft == null ? trouble() : "";
    List<ChangeRequests.Request> served =
        changes.ready(now, draft != null && draft.isUpgrading(), restoredJobsRefusal);
    if (draft == null) {
      note(before.with(before.serial(), trouble()));
    } else if (described == null
        || found.isDamaged()
        || requireNonNull(described.growth()).serial() < before.serial()
        || !served.isEmpty()
        || (isMarked() && requireNonNull(described.growth()).decisions() == before.decisions())
        || isAwaited(draft.description(), described)) {
      write(draft, now, found, served);
    } else if (isNews(draft.description(), described)) {
      long nowMs = scope.millis();
      call(
          () -> knock.isHeard(store(), nowMs),
          isHeard -> {
            if (isHeard) {
              giveUp("another job is about to take it over");
            } else {
              write(draft, now, found, served);
            }
          });
    } else {
      register(described, served, () -> note(noteOf(draft, now, before, before.serial())));
    }
  }

  private void write(
      Drafter.Draft draft,
      JobAtRoundStart now,
      ArchiveOwnership.Held found,
      List<ChangeRequests.Request> served) {
    Archived before = requireNonNull(noted);
    Export described = found.description();
    uploads.forget(Sweep.deadBy(draft.description()));
    Export next =
        described != null
            ? EarlierCheckpoints.carriedOver(described, draft.description())
            : draft.description();
    boolean mayBeWithdrawn =
        withdrawal.mayFollow(
            requireNonNull(next.growth()).decisions(),
            now.job(),
            before,
            described != null && term.roster().hasLevel(6));
    call(
        () ->
            ArchiveOwnership.write(
                store(),
                found,
                mayBeWithdrawn && takesOwnershipRecords(now.job().spec())
                    ? TentativeChange.marked(next, before.decisions())
                    : TentativeChange.kept(next),
                before.decisions()),
        written -> {
          hold(written);
          register(next, served, () -> note(noteOf(draft, now, before, before.serial() + 1)));
        });
  }

  /**
   * A change begins, and later counts, only if the source's cuts show that no replica has given a
   * restored job.
   */
  private void register(Export written, List<ChangeRequests.Request> served, Runnable then) {
    Archived before = requireNonNull(noted);
    boolean isChanged =
        before.decisions() != 0
            && before.decisions() != requireNonNull(written.growth()).decisions();
    if (!isChanged && served.isEmpty()) {
      then.run();
      return;
    }
    changes.hinder(
        served,
        NO_OWNERSHIP_RECORD
            + "; the job goes on unchanged, so try again later. If that topic was deleted, resume"
            + " the job first");
    ownershipRecords.contend(
        job.record().spec(),
        written,
        decisions -> decisions == before.decisions(),
        isFirst -> {
          if (isFirst) {
            served.forEach(changes::begin);
            then.run();
          } else if (isChanged) {
            judge(new ArchiveOwnership.Verdict(null, OUTBID), before);
          } else {
            served.forEach(each -> changes.refuse(each, NO_CHANGE + OUTBID));
            then.run();
          }
        },
        why -> giveUp(NO_OWNERSHIP_RECORD + ": " + why));
  }

  /** Takes the place of a round that pauses, or that waits for the store. */
  private void maybeWithdraw() {
    if (noted == null || lostTo != null) {
      return;
    }
    Archived before = noted;
    withdrawal.saw(job.record(), before, scope.millis());
    JobRecord confirmed = withdrawal.dueFor(job.record(), before, scope.millis());
    Export described = held == null ? null : held.description();
    boolean hangs = calling != null && scope.millis() - calledAtMs >= ArchiveTuning.HUNG_CALL_MS;
    boolean hasFailed = !obstacle.isEmpty() && (pause != null || calling != null);
    if (confirmed == null
        || described == null
        || !(hangs || hasFailed)
        || !term.roster().hasLevel(6)) {
      return;
    }
    Optional.ofNullable(pause).ifPresent(EventLoop.Timer::cancel);
    Optional.ofNullable(calling).ifPresent(Scope::close);
    pause = null;
    calling = null;
    // A description that is still on its way has the next serial.
    long serial = before.serial() + 2;
    Growth growth = requireNonNull(described.growth());
    Export standing = described.with(growth.withDecisions(serial, before.decisions()));
    JobSpec spec = job.record().spec();
    StoreCall.run(
        scope,
        () -> takesOwnershipRecords(spec),
        takesOwnershipRecords -> {
          if (!takesOwnershipRecords) {
            withdrawal.giveUp();
            endRound();
            return;
          }
          note(
              before.with(serial, before.trouble()),
              () -> {
                held = growth.decisions() == before.decisions() ? held : null;
                sweptWith = null;
                withdraw(standing, confirmed);
              });
        },
        this::giveUp);
  }

  private boolean takesOwnershipRecords(JobSpec spec) throws IOException {
    return term.context().loader().cutsOf(spec.source()) != null;
  }

  private void withdraw(Export standing, JobRecord confirmed) {
    ownershipRecords.contend(
        job.record().spec(),
        standing,
        decisions -> decisions != confirmed.decisions(),
        isFirst -> {
          if (!isFirst) {
            withdrawal.giveUp();
            endRound();
            return;
          }
          job.takeBack(
              now -> now.state() == JobState.RUNNING && Withdrawal.undoes(confirmed, now),
              confirmed,
              () -> {
                if (allowsBatches()) {
                  var refusal = new IllegalArgumentException(withdrawnRefusal());
                  LOG.warn("Job {}: {}", confirmed.spec().name(), refusal.getMessage());
                  unconfirmed.forEach(each -> each.done().completeExceptionally(refusal));
                }
                endRound();
              });
        },
        why -> giveUp(NO_OWNERSHIP_RECORD + ": " + why));
  }

  private String withdrawnRefusal() {
    return "the change is withdrawn, and no batch has run with it: " + storeRefusal();
  }

  private boolean isMarked() {
    return held != null && TentativeChange.isInDoubt(held.description());
  }

  /** Whether the job's batches or a sink's first rows wait for it. */
  private static boolean isAwaited(Export draft, Export described) {
    return draft.jobId() != described.jobId()
        || requireNonNull(draft.growth()).terms() != requireNonNull(described.growth()).terms();
  }

  /** A sink's progress alone is no news, since a restored job can count on from any. */
  private static boolean isNews(Export draft, Export described) {
    Growth next = requireNonNull(draft.growth());
    Growth last = requireNonNull(described.growth());
    return draft.settled() != described.settled()
        || !draft.code().equals(described.code())
        || !draft.packs().equals(described.packs())
        || !next.settings().equals(last.settings())
        || !Objects.equals(draft.connectors(), described.connectors());
  }

  private Archived noteOf(Drafter.Draft draft, JobAtRoundStart now, Archived before, long serial) {
    JobAtRoundStart asOf = draft.asOf();
    if (asOf != null && asOf.atMs() == now.atMs() && !now.job().state().isActive() && !isMarked()) {
      restsAs = now.job();
    }
    Growth growth = requireNonNull(draft.description().growth());
    boolean awaitsResume =
        draft.isUpgrading() && now.job().upgrade() != null && !now.job().state().isActive();
    return new Archived(
        serial,
        now.head().ended() ? now.job().decisions() : growth.decisions(),
        draft.description().descent().checkpointBatch(),
        now.openedSinks(),
        asOf == null ? before.asOfMs() : asOf.atMs(),
        asOf == null ? before.committedThen() : asOf.head().committed(),
        awaitsResume
            ? "it lacks the job's upgrade, and all changes since, until the job is resumed"
            : trouble(),
        before.fencedAt(),
        growth.revision() + 1,
        now.job().spec().loginHash());
  }

  private String trouble() {
    return Stream.of(writes.trouble(), reads.trouble(), drafter.trouble())
        .filter(why -> !why.isEmpty())
        .findFirst()
        .orElse("");
  }

  private void hold(ArchiveOwnership.Held next) {
    held = next;
    rescue.archiveHas(next.description() == null ? List.of() : next.description().packs());
  }

  /** Stores what the round has shown, and ends it. */
  private void note(Archived next) {
    if (next.equals(noted)) {
      endRound();
    } else {
      note(next, this::endRound);
    }
  }

  /** A failure ends the round. */
  private void note(Archived next, Runnable stored) {
    List<Metastore.Change> write =
        List.of(
            new Metastore.Check(MetastorePaths.LEADER, Reign.leaderVersion(term.epoch())),
            new Metastore.Update(path, notedVersion, Archived.FORMAT.encode(next)));
    new MetastoreCalls(scope)
        .write(
            () -> write,
            applied -> {
              if (applied) {
                noted = next;
                notedVersion++; // A withdrawal writes again before the next round reads it.
                withdrawal.saw(job.record(), next, scope.millis());
                job.archived();
                stored.run();
              } else {
                restsAs = null;
                endRound();
              }
            });
  }

  private void endRound() {
    JobRecord now = job.record();
    if (lostTo != null) {
      changes.all().forEach(each -> changes.refuse(each, NO_CHANGE + lostTo));
      if (now.state().isActive()) {
        job.fail(lostTo);
      }
    } else if (held != null && held.description() != null) {
      ownershipRecords.archiveHas(now, requireNonNull(held.description().growth()));
    }
    unmarking.forEach(Unconfirmed::confirm);
    unmarking.clear();
    if (changesFreely(now) || (noted != null && noted.hasDecisionsOf(now))) {
      unconfirmed.forEach(isMarked() ? this::confirmOnceUnmarked : Unconfirmed::confirm);
      unconfirmed.clear();
    } else if (lostTo != null) {
      var lost = new IllegalArgumentException("the change is not confirmed, as " + lostTo);
      unconfirmed.forEach(each -> each.done().completeExceptionally(lost));
    }
    unconfirmed.removeIf(each -> each.done().isDone());
    pause = scope.after(hasNews ? 0 : ArchiveTuning.ROUND_MS, this::beginRound);
  }

  /** The job already runs with the change, so it is confirmed even if the store fails now. */
  private void confirmOnceUnmarked(Unconfirmed change) {
    unmarking.add(change);
    hasNews = true;
    scope.after(ArchiveTuning.HUNG_CALL_MS, change::confirm);
  }

  private String storeRefusal() {
    String why = obstacle.isEmpty() ? "" : " (" + obstacle + ")";
    return "a change takes effect only once it is in the archive %s, which has taken no write for %d s%s; the job goes on unchanged, so try again later"
        .formatted(address, ArchiveTuning.CHANGE_PATIENCE_MS / 1000, why);
  }

  private void sweep() {
    Export earlier = sweptWith;
    Export latest = held == null || lostTo != null ? null : held.description();
    Runnable again = () -> scope.after(ArchiveTuning.SWEEP_MS, this::sweep);
    if (latest == null) {
      again.run();
      return;
    }
    StoreCall.run(
        scope,
        () -> Sweep.run(store(), earlier, latest),
        lacking -> {
          sweptWith = latest;
          lacking.forEach(uploads::lacks);
          hasNews = true; // A job at rest looks at its description no more often.
          again.run();
        },
        why -> {
          LOG.warn("The archive {} was not swept: {}", address, why);
          again.run();
        });
  }

  private ArchiveStore store() throws IOException {
    return term.context().loader().archive(address);
  }

  /** A failure ends the round. */
  private <T> void call(Callable<T> work, Consumer<T> done) {
    calling = scope.child();
    calledAtMs = scope.millis();
    StoreCall.run(
        calling,
        work,
        result -> {
          calling = null;
          done.accept(result);
        },
        why -> {
          calling = null;
          giveUp(why);
        });
  }

  private void giveUp(String why) {
    Archived before = requireNonNull(noted);
    obstacle = why;
    note(before.with(before.serial(), why));
  }
}
