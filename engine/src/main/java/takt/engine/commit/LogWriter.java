package takt.engine.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Wire;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.log.Holdup;
import takt.engine.log.Manifest;
import takt.engine.log.Segment;
import takt.engine.log.Totals;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.engine.plan.ClusterClock;
import takt.engine.plan.Start;
import takt.runtime.JobFailedException;

/**
 * Writes a job's commit log, one conditional write at a time. Whatever queues up during one write
 * goes into the next. Each write checks the job's record, so none gets through once the fence has
 * been raised.
 */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

  /** Manifests share a write up to this size. A larger one goes alone. */
  private static final int ENTRY_BYTES = 256 << 10;

  /** Leaves room for the head and its edits. */
  private static final int MAX_MANIFEST_BYTES = Metastore.MAX_WRITE_BYTES - 100_000;

  /** At this many tail entries, commits wait for sealing. */
  private static final int MAX_TAIL = 1024;

  /**
   * A batch that is ready to be committed.
   *
   * @param iteration whether it is one of an iterative job's iterations
   * @param readyAtMs by the cluster's clock
   */
  record Entry(Manifest manifest, boolean iteration, boolean last, long readyAtMs) {}

  /** A change to the head that is no commit, with the deletions that go with it. */
  record Edit(UnaryOperator<Head> change, List<Change> also, Runnable done) {}

  /** Hears of each write, with the manifests that it committed. */
  interface Listener {
    void written(List<Manifest> manifests, int sizeBytes);
  }

  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private final int recordVersion;
  private final long pauseMs;
  private final Listener listener;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final List<Edit> edits = new ArrayList<>();
  private Head head;
  private int headVersion;
  private boolean writing;
  private long writingSinceMs;

  LogWriter(Scope scope, ClusterClock clock, JobRecord job, Start.Root root, Listener listener) {
    this.scope = scope;
    this.clock = clock;
    this.job = job;
    this.listener = listener;
    recordVersion = root.recordVersion();
    head = root.head();
    headVersion = root.headVersion();
    pauseMs = pauseMs(job);
  }

  /**
   * Nobody waits on a clock for an unpaced batch, so fewer and larger writes serve it better. Each
   * write also delays an iteration. But a fixed group may wait for its last commit.
   */
  private static long pauseMs(JobRecord job) {
    if (job.traits().iterates()) {
      return job.spec().settings().group() == Settings.AUTOMATIC ? 40 : 10;
    }
    return job.traits().paced() ? 0 : 10;
  }

  Head head() {
    return head;
  }

  long stalledMs() {
    return writing ? scope.millis() - writingSinceMs : 0;
  }

  void append(Entry entry) {
    Manifest manifest = entry.manifest();
    int sizeBytes = upperSizeBytes(manifest) > ENTRY_BYTES ? Wire.encode(manifest).length : 0;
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
    List<Entry> taken = takeEntries();
    List<Edit> applied = List.copyOf(edits);
    if (taken.isEmpty() && applied.isEmpty()) {
      return;
    }
    edits.clear();
    writing = true;
    writingSinceMs = scope.millis();
    new Write(taken, applied).send();
  }

  private List<Entry> takeEntries() {
    List<Entry> taken = new ArrayList<>();
    long sizeBytes = 0;
    while (!entries.isEmpty() && head.tail().length < MAX_TAIL) {
      sizeBytes += upperSizeBytes(entries.element().manifest());
      if (sizeBytes > ENTRY_BYTES && !taken.isEmpty()) {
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
        + 10L * m.replay().work().length;
  }

  /** One write, through all its tries. */
  private final class Write {
    private final List<Entry> taken;
    private final List<Edit> applied;
    private Head next = head;
    private List<Manifest> manifests = List.of();
    private int sizeBytes;
    private int tries;

    Write(List<Entry> taken, List<Edit> applied) {
      this.taken = taken;
      this.applied = applied;
    }

    void send() {
      new Meta(scope)
          .write(
              this::changes,
              Paths.head(job.id()),
              this::shows,
              done -> {
                if (!done) {
                  LOG.info(
                      "Attempt {} of job {} is fenced, and commits no more",
                      job.fence(),
                      job.spec().name());
                } else if (tries > 1 && !taken.isEmpty()) {
                  readBack();
                } else {
                  finish();
                }
              });
    }

    /**
     * Each try has its own time stamp, and any of them may be the one that was stored. An answer
     * has shown the write, so no read can be from before it.
     */
    private void readBack() {
      new Meta(scope)
          .recent(
              Paths.tail(job.id(), taken.get(0).manifest().batch()),
              found -> {
                if (found != null) {
                  manifests = Segment.FORMAT.decode(found.data()).manifests();
                  finish();
                }
              });
    }

    private List<Change> changes() {
      tries++;
      List<Change> changes = new ArrayList<>();
      changes.add(new Metastore.Check(Paths.job(job.spec().name()), recordVersion));
      next = head;
      for (Edit edit : applied) {
        next = edit.change().apply(next);
        changes.addAll(edit.also());
      }
      next = withEntries(next);
      changes.add(
          new Metastore.Update(Paths.head(job.id()), headVersion, Head.FORMAT.encode(next)));
      if (!taken.isEmpty()) {
        long nowMs = clock.millis();
        manifests =
            taken.stream()
                .map(
                    e ->
                        e.manifest()
                            .committedAt(
                                nowMs,
                                new Holdup(
                                    Holdup.Kind.METASTORE, nowMs - e.readyAtMs(), -1, -1, 0)))
                .toList();
        byte[] bytes = Segment.FORMAT.encode(new Segment(manifests, List.of()));
        sizeBytes = bytes.length;
        changes.add(new Metastore.Create(Paths.tail(job.id(), manifests.get(0).batch()), bytes));
      }
      return changes;
    }

    private Head withEntries(Head from) {
      long committed = from.committed();
      long firstIteration = from.firstIteration();
      boolean ended = from.ended();
      Totals totals = from.totals();
      for (Entry entry : taken) {
        if (entry.manifest().batch() != committed + 1) {
          throw new IllegalStateException(
              "batch " + entry.manifest().batch() + " does not follow " + committed);
        }
        committed = entry.manifest().lastBatch();
        firstIteration = firstIteration < 0 && entry.iteration() ? committed : firstIteration;
        ended = entry.last();
        totals = totals.plus(entry.manifest().totals());
      }
      long[] tail = from.tail();
      if (!taken.isEmpty()) {
        tail = Arrays.copyOf(tail, tail.length + 1);
        tail[tail.length - 1] = from.committed() + 1;
      }
      return new Head(
          job.fence(),
          committed,
          ended,
          firstIteration,
          totals,
          from.checkpoint(),
          from.older(),
          from.pages(),
          tail);
    }

    private boolean shows(Metastore.@Nullable Found found) {
      return found != null
          && found.version() == Metastore.versionAfter(headVersion)
          && Head.FORMAT.decode(found.data()).writtenBy().equals(job.fence());
    }

    private void finish() {
      head = next;
      headVersion = Metastore.versionAfter(headVersion);
      applied.forEach(edit -> edit.done().run());
      listener.written(manifests, sizeBytes);
      if (pauseMs == 0) {
        resume();
      } else {
        scope.after(Math.max(0, pauseMs - stalledMs()), this::resume);
      }
    }

    private void resume() {
      writing = false;
      flush();
    }
  }
}
