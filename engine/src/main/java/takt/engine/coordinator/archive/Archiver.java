package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
import takt.engine.log.Archived;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Keeps one job's archive up to date, in rounds. A round reads where the job stands, makes sure
 * that the archive is still the job's, writes a description if there is news, and notes in the
 * metastore what the archive now has. Used on the loop.
 *
 * <p>No commit waits for a round. But no attempt runs a batch with {@linkplain JobRecord#decisions
 * decisions} that the archive lacks, so an heir makes every committed batch as it was.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** A request that waits for the archive to take a write. */
  private record Change(Runnable begin, CompletableFuture<?> done) {}

  private final LeaderTerm term;
  private final Scope scope;
  private final ArchiveOwner job;
  private final String address;
  private final String path;
  private final Errands writes;
  private final Errands reads;
  private final Uploads uploads;
  private final Drafter drafter;
  private final Rescue rescue;
  private final DeedFiler deeds;
  private final List<Change> changes = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();

  /** As the metastore has it; null until it is read. */
  private @Nullable Archived noted;

  private int notedVersion;
  private Title.@Nullable Held held;
  private @Nullable Export sweptWith;

  /** The record of a job at rest, of which the archive has all. */
  private @Nullable JobRecord restsAs;

  /** Why the archive is no longer this job's. */
  private @Nullable String lostTo;

  /** Why the last round could not write, or empty. */
  private String obstacle = "";

  private EventLoop.@Nullable Timer pause;
  private @Nullable JobRecord seen;
  private boolean hasNews;

  /** Why an heir took no change when that was last weighed, or empty. */
  private String heirsRefusal = "";

  public Archiver(LeaderTerm term, Scope scope, ArchiveOwner job) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    JobSpec spec = job.record().spec();
    address = requireNonNull(spec.archiving()).address();
    path = MetastorePaths.archived(spec.id());
    writes = new Errands(term, scope, spec.id(), address);
    reads = new Errands(term, scope, spec.id(), address);
    uploads = new Uploads(writes, this::hasten);
    drafter = new Drafter(scope, term.context(), uploads, job, this::hasten);
    rescue = new Rescue(term, scope, spec, reads);
    deeds = new DeedFiler(scope, term.context());
    scope.execute(this::beginRound);
    scope.after(ArchiveTuning.SWEEP_MS, this::sweep);
  }

  /** An attempt that only stops the job runs no batch. */
  public boolean allowsAttempt() {
    JobRecord now = job.record();
    return noted != null
        && lostTo == null
        && (noted.hasDecisionsOf(now) || (now.state() == JobState.STOPPING && noted.serial() > 0));
  }

  /**
   * Carries out a request that may change the job's decisions. The job stands still from that
   * change until the archive has it. So the request begins only once the store has just taken a
   * write, and is refused if that takes long. It is answered once the archive has the change.
   */
  public <T> void decide(Consumer<CompletableFuture<T>> request, CompletableFuture<T> done) {
    if (changesFreely(job.record())) {
      request.accept(done);
      return;
    }
    CompletableFuture<T> stored = new CompletableFuture<>();
    var unused =
        stored.whenComplete(
            (result, refusal) -> {
              if (refusal == null) {
                scope.execute(() -> whenArchived(() -> done.complete(result)));
              } else {
                done.completeExceptionally(refusal);
              }
            });
    Change change = new Change(() -> request.accept(stored), stored);
    changes.add(change);
    scope.after(ArchiveTuning.CHANGE_PATIENCE_MS, () -> refuse(change));
    hasten();
  }

  /** Answers the repeat of a request whose change is in the record. */
  public void confirm(Runnable answer) {
    if (allowsAttempt() || lostTo != null) {
      answer.run();
    } else {
      whenArchived(answer);
    }
  }

  /** Calls back once the archive has the decisions that the job has then. */
  private void whenArchived(Runnable answer) {
    answers.add(answer);
    hasten();
  }

  /** Whether a job has had the archive, and no heir will need the input that it holds. */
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
    scope.run(() -> List.of(writes, reads).forEach(errands -> errands.heard(report)));
  }

  /** In any other state, a job runs no batch, and its next decisions are not yet known. */
  private static boolean isDescribable(JobRecord job) {
    return job.state() != JobState.IMPORTING
        && job.originMs() != JobRecord.NO_ORIGIN
        && job.upgrade() == null;
  }

  /** An heir has no origin for a moment, and its first batches are its forebear's all the same. */
  private static boolean changesFreely(JobRecord job) {
    return job.state() == JobState.IMPORTING
        || job.upgrade() != null
        || (job.originMs() == JobRecord.NO_ORIGIN && !isHeir(job));
  }

  private static boolean isHeir(JobRecord job) {
    return requireNonNull(job.spec().archiving()).forebear() != null;
  }

  private void beginRound() {
    pause = null;
    boolean isAtRest = !hasNews && changes.isEmpty() && job.record().equals(restsAs);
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
        List.copyOf(changes).forEach(this::begin);
      }
      lookIfASinkWaits(before);
    } else {
      lookAtTitle(before);
    }
  }

  /** An upgrade waits for the sinks, and a sink for the archive to have its opening. */
  private void lookIfASinkWaits(Archived before) {
    if (!isDescribable(beforeUpgrade())) {
      endRound();
      return;
    }
    readStanding(
        now -> {
          if (now.openedSinks().equals(before.openedSinks())) {
            endRound();
          } else {
            lookAtTitle(before);
          }
        });
  }

  /** The job without an upgrade that is pending, under which no batch has run. */
  private JobRecord beforeUpgrade() {
    JobRecord now = job.record();
    return now.upgrade() == null ? now : now.withCode(now.spec().code(), null);
  }

  private void readStanding(Consumer<JobAtRoundStart> answer) {
    JobAtRoundStart.read(scope, beforeUpgrade(), term.context().clock().millis(), answer);
  }

  private void lookAtTitle(Archived before) {
    Title.Held known = held;
    JobSpec spec = job.record().spec();
    call(
        () ->
            known != null && store().versionOf(ExportStore.DESCRIPTION).equals(known.version())
                ? new Title.Verdict(known, null)
                : Title.look(term.context().loader(), spec, before.serial()),
        verdict -> judge(verdict, before));
  }

  private void judge(Title.Verdict verdict, Archived before) {
    Title.Held found = verdict.held();
    if (found == null) {
      lostTo = requireNonNull(verdict.lostTo());
      uploads.want(List.of(), List.of());
      note(before.with(before.serial(), lostTo));
      return;
    }
    Export described = found.description();
    if (held == null || !held.version().equals(found.version())) {
      drafter.resetTo(described, job.record().id());
      hold(found);
    }
    long serial = described == null ? 0 : requireNonNull(described.growth()).serial();
    if (serial > before.serial() || !isDescribable(beforeUpgrade())) {
      hasNews = true;
      note(before.with(Math.max(serial, before.serial()), before.trouble()));
    } else if (isHeir(job.record()) && before.fencedAt() == Archived.FENCE_UNKNOWN) {
      fence(before);
    } else {
      readStanding(now -> weighChanges(now, before, served -> draft(now, found, before, served)));
    }
  }

  /** Comes before an heir's first description, and so before its first cut. */
  private void fence(Archived before) {
    JobRecord heir = job.record();
    JobLoader loader = term.context().loader();
    long nowMs = term.context().clock().millis();
    call(
        () -> Deeds.fence(loader, heir, Title.taken(loader, heir.spec()), nowMs),
        batch -> {
          hasNews = true;
          note(before.withFenceAt(batch));
        });
  }

  /** Gives the waiting changes that may begin. */
  private void weighChanges(JobAtRoundStart now, Archived before, Consumer<List<Change>> served) {
    if (changes.isEmpty()) {
      heirsRefusal = "";
      served.accept(List.of());
      return;
    }
    Consumer<String> weighed =
        why -> {
          heirsRefusal = why;
          served.accept(why.isEmpty() ? List.copyOf(changes) : List.of());
        };
    new SharedBatches(
            scope, term.context(), now, before.fencedAt(), job.isStuck(), weighed, this::giveUp)
        .look();
  }

  private void draft(JobAtRoundStart now, Title.Held found, Archived before, List<Change> served) {
    Export described = found.description();
    Drafter.Draft draft = drafter.next(now, described, before.serial() + 1);
    obstacle = draft == null ? trouble() : "";
    if (draft == null) {
      note(before.with(before.serial(), trouble()));
    } else if (described != null && served.isEmpty() && !isNews(draft.description(), described)) {
      note(noteOf(draft, now, before, before.serial()));
    } else {
      uploads.forget(Sweep.deadBy(draft.description()));
      Export next =
          described != null && term.roster().hasLevel(5)
              ? EarlierCheckpoints.carriedOver(described, draft.description())
              : draft.description();
      call(
          () -> Title.write(store(), found, next),
          written -> {
            hold(written);
            served.forEach(this::begin);
            note(noteOf(draft, now, before, before.serial() + 1));
          });
    }
  }

  /** A sink's progress alone is no news, since an heir can count on from any. */
  private static boolean isNews(Export draft, Export described) {
    Growth next = requireNonNull(draft.growth());
    Growth last = requireNonNull(described.growth());
    return draft.jobId() != described.jobId()
        || next.terms() != last.terms()
        || draft.settled() != described.settled()
        || !draft.packs().equals(described.packs())
        || !next.settings().equals(last.settings())
        || !Objects.equals(draft.connectors(), described.connectors());
  }

  private Archived noteOf(Drafter.Draft draft, JobAtRoundStart now, Archived before, long serial) {
    JobAtRoundStart asOf = draft.asOf();
    if (asOf != null && asOf.atMs() == now.atMs() && !now.job().state().isActive()) {
      restsAs = now.job();
    }
    return new Archived(
        serial,
        now.job().decisions(),
        draft.description().descent().checkpointBatch(),
        now.openedSinks(),
        asOf == null ? before.asOfMs() : asOf.atMs(),
        asOf == null ? before.committedThen() : asOf.head().committed(),
        trouble(),
        before.fencedAt());
  }

  private String trouble() {
    return Stream.of(writes.trouble(), reads.trouble(), drafter.trouble())
        .filter(why -> !why.isEmpty())
        .findFirst()
        .orElse("");
  }

  private void hold(Title.Held next) {
    held = next;
    rescue.archiveHas(next.description() == null ? List.of() : next.description().packs());
  }

  /** Stores what the round has shown, and ends it. */
  private void note(Archived next) {
    if (next.equals(noted)) {
      endRound();
      return;
    }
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
                job.archived();
              } else {
                restsAs = null;
              }
              endRound();
            });
  }

  private void endRound() {
    JobRecord now = job.record();
    if (lostTo != null) {
      List.copyOf(changes).forEach(this::refuse);
      if (now.state().isActive()) {
        job.fail(lostTo);
      }
    } else if (held != null && held.description() != null) {
      deeds.archiveHas(now, requireNonNull(held.description().growth()));
    }
    if (!isDescribable(now) || (noted != null && noted.hasDecisionsOf(now))) {
      answers.forEach(Runnable::run);
      answers.clear();
    }
    pause = scope.after(hasNews ? 0 : ArchiveTuning.ROUND_MS, this::beginRound);
  }

  private void begin(Change change) {
    try {
      if (changes.remove(change)) {
        change.begin().run();
      }
    } catch (IllegalArgumentException refusal) {
      change.done().completeExceptionally(refusal);
    }
  }

  private void refuse(Change change) {
    if (changes.remove(change)) {
      change.done().completeExceptionally(new IllegalArgumentException(refusal()));
    }
  }

  private String refusal() {
    if (lostTo != null) {
      return "the job takes no change, as " + lostTo;
    }
    if (!heirsRefusal.isEmpty()) {
      return heirsRefusal;
    }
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
          hasNews |= !lacking.isEmpty();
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
    StoreCall.run(scope, work, done, this::giveUp);
  }

  private void giveUp(String why) {
    Archived before = requireNonNull(noted);
    obstacle = why;
    note(before.with(before.serial(), why));
  }
}
