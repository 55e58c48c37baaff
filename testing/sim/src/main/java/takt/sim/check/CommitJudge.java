package takt.sim.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Wire;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.workload.Row;
import takt.simworld.SimProcess;

/**
 * Watches every write to one job's commit log at the instant it is applied. It checks fence, order
 * and digest, and keeps what each batch must look like to a reader.
 */
public final class CommitJudge {
  /** Longer than any write takes to reach the metastore. */
  private static final long LATE_WRITE_MS = 6_000;

  /** One manifest, with its right rows and the true time of its commit. */
  public record Commit(Manifest manifest, List<Row> rows, long unixMs) {}

  private final SimCluster cluster;
  private final SimJob job;
  private final Oracle oracle;
  private final NavigableMap<Long, Commit> kept = new TreeMap<>();
  private final List<Consumer<Commit>> listeners = new ArrayList<>();
  private final List<Parameter> storedValues = new ArrayList<>();
  private @Nullable JobRecord record;

  /** The attempt that the sender of each write to the log then ran. A write may arrive late. */
  private final Map<List<Metastore.Change>, Fence> senders = new WeakHashMap<>();

  private Head head = Head.EMPTY;
  private long clockErrorMs = 50;

  public CommitJudge(SimCluster cluster, SimJob job) {
    this.cluster = cluster;
    this.job = job;
    oracle = new Oracle(job);
    cluster.sim().metastore().observe((writer, changes) -> applied(changes));
    cluster.sim().metastore().observeSends(this::sent);
  }

  public SimJob job() {
    return job;
  }

  /** The job's entry as it was last written. */
  public @Nullable JobRecord record() {
    return record;
  }

  /**
   * Whether the record has this value, or has had it and has another in its place from the same
   * batch. No batch then runs with it, and the next change removes it.
   */
  public boolean hasOrReplaced(Parameter value) {
    return record != null
        && storedValues.contains(value)
        && (record.parameters().contains(value)
            || record.parameters().stream()
                .anyMatch(
                    other ->
                        other.name().equals(value.name())
                            && other.fromBatch() == value.fromBatch()
                            && storedValues.indexOf(other) > storedValues.indexOf(value)));
  }

  public Head head() {
    return head;
  }

  /** Whether all of the job's input and iterations are committed. */
  public boolean isComplete() {
    return oracle.isComplete();
  }

  public void onCommit(Consumer<Commit> listener) {
    listeners.add(listener);
  }

  /** Says how far the cluster's clock may be off, by which retention may then fall short. */
  public void allowClockError(long ms) {
    clockErrorMs = ms;
  }

  public long clockErrorMs() {
    return clockErrorMs;
  }

  /** Throws unless a reader's view of a manifest is what was committed. */
  void verify(Manifest manifest, List<Row> rows) {
    String what = "batch " + manifest.batch() + " of " + job.name();
    Violation.unless(
        manifest.lastBatch() <= head.committed(), () -> what + " was read before its commit");
    Commit commit = kept.get(manifest.batch());
    if (commit == null) {
      Violation.unless(manifest.batch() < head.firstKept(), () -> what + " was never committed");
      Violation.unless(digest(rows) == manifest.digest(), () -> what + " has wrong rows: " + rows);
      return;
    }
    Violation.unless(
        Arrays.equals(Wire.encode(manifest), Wire.encode(commit.manifest())),
        () -> what + " changed from " + commit.manifest() + " to " + manifest);
    Violation.unless(
        counted(rows).equals(counted(commit.rows())),
        () -> what + " has the rows " + rows + ", not " + commit.rows());
  }

  private void sent(SimProcess writer, List<Metastore.Change> changes) {
    if (record != null
        && Writes.dataByPath(changes).containsKey(MetastorePaths.head(record.id()))) {
      senders.put(changes, cluster.attemptOn(writer.machine(), record.id()));
    }
  }

  private void applied(List<Metastore.Change> changes) {
    Map<String, byte[]> written = Writes.dataByPath(changes);
    byte[] nextRecord = written.get(MetastorePaths.job(job.name()));
    if (nextRecord != null) {
      recorded(JobRecord.FORMAT.decode(nextRecord));
    }
    JobRecord now = record;
    byte[] nextHead = now == null ? null : written.get(MetastorePaths.head(now.id()));
    if (now == null || nextHead == null) {
      return;
    }
    List<Manifest> manifests = new ArrayList<>();
    written.forEach(
        (path, data) -> {
          if (path.startsWith(MetastorePaths.head(now.id()) + "/")
              && !path.equals(MetastorePaths.archived(now.id()))) {
            List<Manifest> entry = LogSegment.FORMAT.decode(data).manifests();
            if (changes.contains(new Metastore.Delete(path))) {
              packed(entry, Head.FORMAT.decode(nextHead));
            } else {
              manifests.addAll(entry);
            }
          }
        });
    try {
      Head next = Head.FORMAT.decode(nextHead);
      fenced(now, next, changes, manifests.isEmpty(), nextRecord != null);
      committed(now, next, manifests);
    } catch (Violation e) {
      throw new Violation(job.name() + ", after batch " + head.committed() + ": " + e.getMessage());
    }
  }

  private void recorded(JobRecord next) {
    JobRecord before = record;
    if (before != null) {
      Violation.unless(next.id() == before.id(), () -> job.name() + " was submitted twice");
      Violation.unless(
          !next.fence().isBelow(before.fence()), () -> "the fence of " + job.name() + " fell");
      Violation.unless(
          before.originMs() == JobRecord.NO_ORIGIN || next.originMs() == before.originMs(),
          () -> "the schedule of " + job.name() + " moved");
      Violation.unless(
          Parameter.valuesAt(next.parameters(), head.committed())
              .equals(Parameter.valuesAt(before.parameters(), head.committed())),
          () -> "a parameter of " + job.name() + " changed for a committed batch");
    }
    record = next;
    next.parameters().stream()
        .filter(one -> !storedValues.contains(one))
        .forEach(storedValues::add);
  }

  /**
   * A write must come from an attempt that the job's record names, and depend on that record. One
   * that commits nothing may keep the name of the head's last writer. The leader may shorten the
   * log in a write of the record.
   */
  private void fenced(
      JobRecord now,
      Head next,
      List<Metastore.Change> changes,
      boolean commitsNothing,
      boolean withRecord) {
    String path = MetastorePaths.job(job.name());
    Metastore.Found current = cluster.sim().metastore().peek(path);
    boolean checksRecord =
        current != null && changes.contains(new Metastore.Check(path, current.version()));
    Fence sender = senders.getOrDefault(changes, Fence.NONE);
    boolean keepsWriter = commitsNothing && next.writtenBy().equals(head.writtenBy());
    if (!commitsNothing || !withRecord) {
      Violation.unless(
          checksRecord && now.fence().equals(sender),
          () -> "a write under the stale fence " + sender + "; it is " + now.fence());
      Violation.unless(
          keepsWriter || next.writtenBy().equals(sender),
          () -> "attempt " + sender + " wrote in the name of " + next.writtenBy());
    }
  }

  private void committed(JobRecord now, Head next, List<Manifest> manifests) {
    Violation.unless(
        manifests.isEmpty() || (now.state().isActive() && !head.ended()),
        () -> "a commit after the job's end");
    long expected = head.committed() + 1;
    for (Manifest manifest : manifests) {
      Violation.unless(
          manifest.batch() == expected, () -> "batch " + manifest.batch() + " is out of order");
      expected = manifest.lastBatch() + 1;
      accept(now, next, manifest);
    }
    Violation.unless(
        next.committed() == expected - 1, () -> "the head jumped to batch " + next.committed());
    Violation.unless(!next.ended() || isComplete(), () -> "the job ended with work left");
    Violation.unless(
        next.checkpoint().batch() <= next.committed()
            && next.checkpoint().batch() >= head.checkpoint().batch(),
        () -> "a checkpoint of batch " + next.checkpoint().batch() + " was made to count");
    if (next.checkpoint().batch() >= next.firstKept() - 1) {
      OwnersCheck.require(kept.tailMap(next.checkpoint().batch(), false).values());
    }
    trimmed(next);
    Fallbacks.require(
        head,
        next,
        now.spec().earliestBaseOf(next.committed() + 1),
        batch -> hasExpired(Objects.requireNonNull(kept.floorEntry(batch)).getValue().manifest()));
    sealed(now, next);
    head = next;
  }

  /** An entry that replaces others must have just the manifests that they had. */
  private void packed(List<Manifest> entry, Head next) {
    long expected = entry.get(0).batch();
    int at = Arrays.binarySearch(next.tail(), expected);
    for (Manifest manifest : entry) {
      Commit commit = kept.get(manifest.batch());
      Violation.unless(
          manifest.batch() == expected
              && (commit == null
                  ? expected < head.firstKept()
                  : Arrays.equals(Wire.encode(manifest), Wire.encode(commit.manifest()))),
          () -> "batch " + manifest.batch() + " of " + job.name() + " changed as it was packed");
      expected = manifest.lastBatch() + 1;
    }
    Violation.unless(
        at >= 0 && at + 1 < next.tail().length && next.tail()[at + 1] == expected,
        () -> "the head of " + job.name() + " does not fit the entry that was packed");
  }

  /** A head that was written over a later one names entries that sealing has removed. */
  private void sealed(JobRecord now, Head next) {
    if (next.tail().length > 0) {
      long first = next.tail()[0];
      Violation.unless(
          cluster.sim().metastore().peek(MetastorePaths.tail(now.id(), first)) != null,
          () -> "the head names a removed entry, of batch " + first);
      Violation.unless(
          next.pages().isEmpty()
              || next.pages().get(next.pages().size() - 1).lastBatch() + 1 == first,
          () -> "the head's pages do not end just before batch " + first);
    }
  }

  private void accept(JobRecord now, Head next, Manifest manifest) {
    boolean iteration = next.firstIteration() >= 0 && manifest.batch() >= next.firstIteration();
    List<Row> rows = oracle.check(manifest, next.firstIteration(), now);
    Violation.unless(
        !now.mode().paced()
            || iteration
            || now.closesAtMs(manifest.lastBatch()) <= cluster.sim().unixMs() + clockErrorMs,
        () -> "batch " + manifest.lastBatch() + " was committed before it closed");
    Violation.unless(
        Math.abs(manifest.committedAtMs() - cluster.sim().unixMs()) <= LATE_WRITE_MS + clockErrorMs,
        () ->
            "batch "
                + manifest.batch()
                + " is stamped "
                + manifest.committedAtMs()
                + " at "
                + cluster.sim().unixMs());
    Commit commit = new Commit(manifest, rows, cluster.sim().unixMs());
    kept.put(manifest.batch(), commit);
    listeners.forEach(listener -> listener.accept(commit));
  }

  private void trimmed(Head next) {
    Violation.unless(next.firstKept() >= head.firstKept(), () -> "trimmed batches came back");
    Violation.unless(
        next.firstKept() == head.firstKept()
            || next.firstKept() > next.shownZero(Objects.requireNonNull(record).mode()),
        () -> "a load was trimmed before the iteration that shows it");
    while (!kept.isEmpty() && kept.firstKey() < next.firstKept()) {
      Manifest gone = Objects.requireNonNull(kept.pollFirstEntry()).getValue().manifest();
      long ageMs = cluster.sim().unixMs() - gone.committedAtMs();
      Violation.unless(
          hasExpired(gone),
          () -> "batch " + gone.batch() + " was trimmed after only " + ageMs + " ms");
      Violation.unless(
          gone.batch() <= next.checkpoint().batch() || needsOnlyLineage(next),
          () -> "batch " + gone.batch() + " was trimmed, though a recovery needs it");
    }
  }

  /** A finished job never recovers. It keeps its last batch, and the means to replay the others. */
  private boolean needsOnlyLineage(Head next) {
    return Objects.requireNonNull(record).state() == JobState.FINISHED
        && record.expiresOnRequest()
        && next.firstKept() <= next.committed()
        && next.firstLineage() <= next.checkpoint().batch() + 1;
  }

  private boolean hasExpired(Manifest manifest) {
    long ageMs = cluster.sim().unixMs() - manifest.committedAtMs();
    return ageMs + clockErrorMs >= Objects.requireNonNull(record).spec().settings().retainMs();
  }

  static long digest(List<Row> rows) {
    return rows.stream().mapToLong(Row::digest).sum();
  }

  private static Map<Row, Long> counted(List<Row> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
