package takt.engine.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Wire;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Budgets;
import takt.engine.log.Head;
import takt.engine.log.Holdup;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.migrations.Twins;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.LagTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;
import takt.runtime.Counts;
import takt.runtime.JobFailedException;

/**
 * Writes a job's commit log, one conditional write at a time. Whatever queues up during one write
 * goes into the next. Each write checks the job's record, so none gets through once that no longer
 * names the attempt.
 *
 * <p>Both members of a paired attempt's root write the same log. The second writes only what the
 * first is late with. Each takes the other's commits as they are, since the partners of every place
 * compare their digests.
 */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

  /** Leaves room for the head and its edits. */
  private static final int MAX_MANIFEST_BYTES = Metastore.MAX_WRITE_BYTES - 100_000;

  /**
   * A batch that is ready to be committed.
   *
   * @param added to the job's counters. Only the write sums them, since a partner may be behind the
   *     head.
   * @param iteration whether it is one of an iterative job's iterations
   * @param readyAtMs by the cluster's clock
   * @param basis see {@link Head#basis}
   */
  record Entry(
      Manifest manifest,
      Counts added,
      Budgets budgets,
      boolean iteration,
      boolean last,
      long readyAtMs,
      long basis) {
    Entry(
        Manifest manifest,
        Counts added,
        Budgets budgets,
        boolean iteration,
        boolean last,
        long readyAtMs) {
      this(manifest, added, budgets, iteration, last, readyAtMs, 0);
    }

    /** What is left of a run of empty batches after this batch. */
    Entry after(long batch) {
      return new Entry(
          manifest.empty(batch + 1, manifest.lastBatch()),
          added,
          budgets,
          false,
          false,
          readyAtMs,
          basis);
    }

    Entry with(Manifest other) {
      return new Entry(other, added, budgets, iteration, last, readyAtMs, basis);
    }

    Entry withBasis(long its) {
      return new Entry(manifest, added, budgets, iteration, last, readyAtMs, its);
    }
  }

  /** A change to the head that is no commit, with the changes of the tail that go with it. */
  record Edit(UnaryOperator<Head> change, List<Change> also, Runnable done) {
    /** Whether it writes an entry, and so may leave no room for another. */
    boolean isLarge() {
      return also.stream().anyMatch(Metastore.Create.class::isInstance);
    }
  }

  /** Hears of each change to the log, or to this attempt's place in it. */
  interface Listener {
    /**
     * @param logged the manifests that are new in the log, whoever wrote them
     * @param confirmed this attempt's batches that are now known to be committed
     */
    void written(List<Manifest> logged, List<Manifest> confirmed);
  }

  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private final LogReader reader;
  private final OwnerNotes owners;
  private final Committer.Host host;
  private final long pauseMs;
  private final boolean isPaired;
  private final Hedge hedge = new Hedge();
  private final Listener listener;

  /** Hears that the edits which waited are dropped, since they may no longer fit the head. */
  private final Runnable dropped;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final List<Edit> edits = new ArrayList<>();
  private final List<Metastore.Watch> watches = new ArrayList<>();
  private JobRecord record;
  private int recordVersion;
  private boolean isFirst;
  private long confirmed;

  /** The last batch whose manifest is not needed any more, or has been read or written here. */
  private long known;

  private long mostTailBytes;
  private boolean recordIsStale;
  private boolean headIsStale;

  /**
   * Whether the next manifest must name this attempt's owners, because it is the first since
   * another attempt's commit.
   */
  private boolean owesOwners = true;

  private Head head;
  private int headVersion;
  private @Nullable Holdup lastHoldup;
  private boolean writing;
  private long writingSinceMs;

  /** Whether this committer has committed since its partner was last heard of. */
  private boolean isAhead;

  private EventLoop.Timer hedging = EventLoop.Timer.NONE;

  LogWriter(
      Scope scope,
      ClusterClock clock,
      AttemptStart start,
      LogReader reader,
      OwnerNotes owners,
      Committer.Host host,
      Listener listener,
      Runnable dropped) {
    this.dropped = dropped;
    this.scope = scope;
    this.clock = clock;
    this.listener = listener;
    this.reader = reader;
    this.owners = owners;
    this.host = host;
    mostTailBytes = host.tailBytes();
    job = start.job();
    record = job;
    isPaired = start.members() != null;
    isFirst = host.members().isFirst();
    AttemptStart.Root root = Objects.requireNonNull(start.root());
    confirmed = start.joins() ? root.head().committed() : start.committed().batch();
    // One that joins learns the cuts and the carry from the last manifest.
    known = start.joins() ? confirmed - 1 : confirmed;
    recordVersion = root.recordVersion();
    head = root.head();
    headVersion = root.headVersion();
    pauseMs = pauseMs(job);
    if (isPaired) {
      watch(MetastorePaths.job(job.spec().name()), () -> recordIsStale = true);
      watch(MetastorePaths.head(job.id()), () -> headIsStale = true);
    }
    recordIsStale = isPaired;
    scope.execute(this::flush);
  }

  private static long pauseMs(JobRecord job) {
    ModeTuning tuning = ModeTuning.of(job.mode());
    return job.spec().settings().group() == Settings.AUTOMATIC
        ? tuning.writePauseMs()
        : tuning.fixedBatchGroupWritePauseMs();
  }

  /** A member that becomes the first reads the head anew, and so sees all that the other wrote. */
  void membersChanged() {
    if (host.members().isFirst() != isFirst) {
      recordIsStale = true;
      flush();
    }
  }

  void heardOfPartner() {
    isAhead = false;
  }

  Head head() {
    return head;
  }

  /** Whether it may edit the head. */
  boolean isFirst() {
    return isFirst;
  }

  /** The last batch that this attempt has run and that is committed. */
  long confirmed() {
    return confirmed;
  }

  /**
   * Commits wait at this size. It changes only as the listener is told, so that a seal can begin.
   */
  long mostTailBytes() {
    return mostTailBytes;
  }

  void close() {
    watches.forEach(Metastore.Watch::cancel);
    watches.clear();
  }

  long stalledMs() {
    return writing ? scope.millis() - writingSinceMs : 0;
  }

  void append(Entry entry) {
    Manifest manifest = entry.manifest();
    int sizeBytes =
        upperSizeBytes(manifest) > CommitTuning.ENTRY_BYTES ? Wire.encode(manifest).length : 0;
    if (sizeBytes > MAX_MANIFEST_BYTES) {
      throw new JobFailedException(
          "batch %d needs %d KB in the commit log, and the limit is %d KB; %d KB are its carry and the rows made of it, so make those smaller or use fewer partitions"
              .formatted(
                  manifest.batch(),
                  sizeBytes / 1000,
                  MAX_MANIFEST_BYTES / 1000,
                  (manifest.carry().length + manifest.rows().length) / 1000));
    }
    entries.add(entry);
  }

  void edit(Edit edit) {
    edits.add(edit);
    flush();
  }

  void flush() {
    if (writing) {
      return;
    }
    // A batch that is ready is written without reading the head first, since the watch may have
    // fired only for this attempt's own last write.
    if (recordIsStale || (headIsStale && !hasEntryToWrite())) {
      writing = true;
      writingSinceMs = scope.millis();
      catchUp(null);
      return;
    }
    List<Edit> applied = List.copyOf(edits);
    List<Entry> taken = applied.stream().anyMatch(Edit::isLarge) ? List.of() : takeEntries();
    if (taken.isEmpty() && applied.isEmpty()) {
      return;
    }
    edits.clear();
    writing = true;
    writingSinceMs = scope.millis();
    new Write(taken, applied).send();
  }

  /** Sets a timer if the next one is left to the partner for now. */
  private boolean hasEntryToWrite() {
    if (entries.isEmpty() || !isPaired) {
      return !entries.isEmpty();
    }
    if (!hasRecordedRevision(entries.element().manifest())) {
      return false;
    }
    long nowMs = clock.millis();
    long waitMs = hedge.waitMs(job.isBehind(confirmed, nowMs - LagTuning.BEHIND_MS));
    long waitedMs = Math.abs(nowMs - entries.element().readyAtMs());
    if (isFirst || isAhead || waitedMs >= waitMs) {
      return true;
    }
    hedging.cancel();
    hedging = scope.after(waitMs - waitedMs, this::flush);
    return false;
  }

  /** Members that have promised no hold may have run on with the code before an upgrade. */
  private boolean hasRecordedRevision(Manifest manifest) {
    return LongStream.of(manifest.batch(), manifest.lastBatch())
        .allMatch(batch -> record.spec().revisionAt(batch) == manifest.revision());
  }

  /** Drops the entries of batches that the head has. */
  private void dropCommitted() {
    while (!entries.isEmpty() && entries.element().manifest().batch() <= head.committed()) {
      Entry entry = entries.remove();
      if (entry.manifest().lastBatch() > head.committed()) {
        entries.addFirst(entry.after(head.committed()));
      } else if (entries.isEmpty()) {
        hedge.took(Math.max(0, clock.millis() - entry.readyAtMs()));
      }
    }
  }

  private static List<Manifest> manifestsOf(List<Entry> some) {
    return some.stream().map(Entry::manifest).toList();
  }

  private void tell(List<Manifest> logged, List<Manifest> own) {
    logged.forEach(manifest -> lastHoldup = manifest.isSkipped() ? lastHoldup : manifest.holdup());
    if (!own.isEmpty()) {
      confirmed = own.get(own.size() - 1).lastBatch();
    }
    mostTailBytes = host.tailBytes();
    listener.written(logged, own);
  }

  private void watch(String path, Runnable changed) {
    watches.add(
        scope
            .metastore()
            .watch(
                path,
                scope.guard(
                    () -> {
                      changed.run();
                      flush();
                    })));
  }

  /**
   * Reads what others have written. The head is read after the record, so a member that has become
   * the first sees all that the former first one wrote.
   *
   * @param refused a write of which an earlier try may still have been applied
   */
  private void catchUp(@Nullable Write refused) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    headIsStale = false;
    if (refused == null && !recordIsStale) {
      meta.recent(MetastorePaths.head(job.id()), found -> readUpTo(found, isFirst, null));
      return;
    }
    recordIsStale = false;
    unlessFenced(
        stored -> {
          boolean willBeFirst = host.members().isFirst();
          record = JobRecord.FORMAT.decode(stored.data());
          recordVersion = stored.version();
          meta.recent(
              MetastorePaths.head(job.id()), found -> readUpTo(found, willBeFirst, refused));
        });
  }

  /** Reads the job's record, and goes on with it if it still names this attempt. */
  private void unlessFenced(Consumer<Metastore.Found> goOn) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    meta.latest(
        MetastorePaths.job(job.spec().name()),
        stored -> {
          JobRecord now = stored == null ? job : JobRecord.FORMAT.decode(stored.data());
          if (stored == null
              || now.id() != job.id()
              || !now.fence().equals(job.fence())
              || !now.state().isActive()) {
            LOG.info(
                "Attempt {} of job {} is fenced, and commits no more",
                job.fence(),
                job.spec().name());
            close();
          } else {
            goOn.accept(stored);
          }
        });
  }

  private void readUpTo(
      Metastore.@Nullable Found found, boolean willBeFirst, @Nullable Write refused) {
    if (found == null) {
      return; // The job is deleted.
    }
    boolean isKnown = found.version() == headVersion && known == head.committed();
    if (isKnown && willBeFirst == isFirst && refused == null) {
      resume();
      return;
    }
    Head next = Head.FORMAT.decode(found.data());
    Runnable adopt = () -> adopt(next, found.version(), willBeFirst, refused);
    if (!isPaired && Twins.hasOvertaken(job.fence(), head, next)) {
      unlessFenced(stored -> host.startOver(Twins.OVERTAKEN));
    } else if (!isFirst || next.continues(head)) {
      adopt.run();
    } else {
      // A successor may have edited it, and then the edits that wait here do not fit.
      unlessFenced(stored -> adopt.run());
    }
  }

  private void adopt(Head next, int version, boolean willBeFirst, @Nullable Write refused) {
    reader.readAll(
        next,
        known + 1,
        next.committed(),
        manifests -> {
          owesOwners |= !manifests.isEmpty();
          boolean isEdited =
              !next.continues(head) && (refused == null || !next.continues(refused.next));
          head = next;
          headVersion = version;
          known = head.committed();
          isFirst = willBeFirst;
          if (refused != null) {
            refused.settle();
          }
          isAhead &= manifests.isEmpty();
          dropCommitted();
          if (isPaired && (isEdited || !isFirst)) {
            edits.clear();
            dropped.run();
          }
          tell(manifests, manifests);
          resume();
        });
  }

  private void resume() {
    writing = false;
    flush();
  }

  private List<Entry> takeEntries() {
    List<Entry> taken = new ArrayList<>();
    long sizeBytes = 0;
    while (hasEntryToWrite()
        && head.tail().length < CommitTuning.MAX_TAIL
        && head.tailBytes() < mostTailBytes) {
      sizeBytes += upperSizeBytes(entries.element().manifest());
      sizeBytes +=
          15L * Math.max(head.counts().ids().length, entries.element().added().ids().length);
      long mostBytes =
          taken.size() < CommitTuning.MANY_MANIFESTS
              ? CommitTuning.ENTRY_BYTES
              : CommitTuning.ENTRY_BYTES_OF_MANY;
      if (sizeBytes > mostBytes && !taken.isEmpty()) {
        break;
      }
      taken.add(entries.remove());
    }
    return taken;
  }

  private static long upperSizeBytes(Manifest m) {
    return 256
        + 48L * m.blocks().size()
        + 24L * m.cuts().size()
        + m.rows().length
        + m.carry().length
        + m.owners().length
        + 10L * m.splitKeys().length
        + 10L * m.replay().work().length;
  }

  /** One write, through all its tries. */
  private final class Write {
    private final List<Entry> taken;
    private final List<Edit> applied;
    private Head next = head;
    private List<Manifest> manifests = List.of();

    Write(List<Entry> taken, List<Edit> applied) {
      this.taken = taken;
      this.applied = applied;
    }

    void send() {
      new MetastoreCalls(scope)
          .write(
              this::changes,
              done -> {
                if (done) {
                  finish();
                } else {
                  catchUp(this);
                }
              });
    }

    /**
     * Requeues a refused write, once the head has been read. If an earlier try was applied after
     * all, its batches are then confirmed as if a partner had committed them. Only this attempt
     * makes edits, so the head shows whether those were applied.
     */
    void settle() {
      for (int i = taken.size() - 1; i >= 0; i--) {
        entries.addFirst(taken.get(i));
      }
      if (head.continues(next)) {
        applied.forEach(edit -> edit.done().run());
      } else {
        edits.addAll(0, applied);
      }
    }

    private List<Change> changes() {
      List<Change> changes = new ArrayList<>();
      changes.add(new Metastore.Check(MetastorePaths.job(job.spec().name()), recordVersion));
      next = head;
      for (Edit edit : applied) {
        next = edit.change().apply(next);
        changes.addAll(edit.also());
      }
      TailEntry entry =
          TailEntry.of(
              taken, head, job.fence(), clock.millis(), lastHoldup, owesOwners ? owners : null);
      manifests = entry.manifests();
      boolean keepsWriter = taken.isEmpty() && isPaired;
      next =
          entry.appendedTo(
              next,
              keepsWriter ? next.writtenBy() : job.fence(),
              !taken.isEmpty() && host.mayBeOnOneHost());
      changes.add(
          new Metastore.Update(
              MetastorePaths.head(job.id()), headVersion, Head.FORMAT.encode(next)));
      if (!taken.isEmpty()) {
        changes.add(
            new Metastore.Create(
                MetastorePaths.tail(job.id(), manifests.get(0).batch()), entry.bytes()));
      }
      return changes;
    }

    private void finish() {
      head = next;
      headVersion = Metastore.versionAfter(headVersion);
      known = head.committed();
      owesOwners &= manifests.stream().allMatch(Manifest::isSkipped);
      applied.forEach(edit -> edit.done().run());
      isAhead |= !taken.isEmpty();
      tell(manifests, manifestsOf(taken));
      if (pauseMs == 0) {
        resume();
      } else {
        scope.after(Math.max(0, pauseMs - stalledMs()), LogWriter.this::resume);
      }
    }
  }
}
