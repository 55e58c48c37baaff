package takt.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.log.HeadWatch;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Turns a job's manifests into the batches that users see, as fast as they are asked for. Used on
 * the loop.
 *
 * <p>An iterative job's load is not shown: its rows, rejects and digests count in iteration 0.
 */
final class LogFollower {
  private static final long UNKNOWN = -1;

  private final Scope scope;
  private final MetastoreCalls meta;
  private final LogReader log;
  private final Reading reading;
  private final Consumer<List<ReadItem>> out;
  private final ShardSeats shardSeats;
  private @Nullable HeadWatch headWatch;
  private Metastore.Watch jobWatch = () -> {};
  private JobRecord job;

  /** The next batch to pass on, as the log counts them; unknown while an iterative job loads. */
  private long next = UNKNOWN;

  /** The batch that users see as batch 0. */
  private long zero;

  /** The last batch to pass on, as far as is known. */
  private long last = Long.MAX_VALUE;

  /** Whether a fresh head has told how far the log goes for this reading. */
  private boolean foundEnd;

  /** Whether the last read passed on all that was committed. */
  private boolean hadAll;

  private boolean wanted;
  private boolean stale = true;
  private boolean ended;
  private @Nullable TaktException failure;
  private long busySinceMs;
  private boolean busy;

  private final List<ReadItem> pieces = new ArrayList<>();
  private long digest;
  private long rejects;

  LogFollower(
      Scope scope, Blocks blocks, JobRecord job, Reading reading, Consumer<List<ReadItem>> out) {
    this.scope = scope;
    this.job = job;
    this.reading = reading;
    this.out = out;
    shardSeats = new ShardSeats(reading.shards());
    meta = new MetastoreCalls(scope);
    log = new LogReader(scope, blocks, job.id());
    if (reading.follow()) {
      Metastore store = scope.world().metastore();
      headWatch = new HeadWatch(scope, blocks, job.id(), this::headChanged);
      jobWatch = store.watch(MetastorePaths.job(job.spec().name()), scope.guard(this::readJob));
      readJob();
    }
  }

  /** Asks for one more list of items. */
  void demand() {
    wanted = true;
    maybeRead();
  }

  /** How long the current read has gone unanswered. */
  long stalledMs() {
    return busy ? scope.millis() - busySinceMs : 0;
  }

  /** Why a batch that the head no longer names cannot be read. */
  TaktException overtaken(Head head) {
    long oldest = head.firstKept() - zero;
    return new NotFoundException(
        "retention has removed batches of job '"
            + job.spec().name()
            + "' that are not read yet; read from batch "
            + (job.mode().iterates() ? Math.max(1, oldest) : oldest)
            + " or later with --from-batch, and submit with a longer --retain to keep more",
        true);
  }

  void close() {
    jobWatch.cancel();
    if (headWatch != null) {
      headWatch.close();
    }
  }

  private void headChanged() {
    stale = true;
    maybeRead();
  }

  private void readJob() {
    meta.recent(MetastorePaths.job(job.spec().name()), this::jobRead);
  }

  private void jobRead(Metastore.@Nullable Found found) {
    JobRecord now = found == null ? null : JobRecord.FORMAT.decode(found.data());
    if (now == null || now.id() != job.id()) {
      end(NotFoundException.deleted(job.spec().name()));
    } else {
      job = now;
      headChanged();
    }
  }

  private void maybeRead() {
    if (!wanted || !stale || busy || ended) {
      return;
    }
    busy = true;
    busySinceMs = scope.millis();
    stale = false;
    if (headWatch != null) {
      headWatch.reads();
    }
    // The write that ended the job fenced its commits, so a head that is read after it is final.
    boolean findsEnd = !foundEnd && (!reading.follow() || hasEnded(job));
    if (findsEnd && reading.follow() && job.state() == JobState.FAILED) {
      failure = JobFailure.of(job);
    }
    long batch =
        next != UNKNOWN ? next : job.mode().iterates() ? Long.MAX_VALUE : reading.fromBatch();
    if (findsEnd) {
      readToEnd(batch);
    } else if (hadAll) {
      log.readNext(batch, result -> answered(result, false));
    } else {
      log.read(batch, result -> answered(result, false));
    }
  }

  /**
   * Asking a quorum is slow, and needless if the last batch that is wanted is known to be there.
   */
  private void readToEnd(long batch) {
    Consumer<LogReader.Result> take = result -> answered(result, true);
    if (reading.throughBatch() == Long.MAX_VALUE) {
      log.readLatest(batch, take);
      return;
    }
    log.read(
        batch,
        result -> {
          if (result instanceof LogReader.Batches batches
              && batches.head().shownCommitted(job.mode()) >= reading.throughBatch()) {
            take.accept(result);
          } else {
            log.readLatest(batch, take);
          }
        });
  }

  /** A job that stops only to be upgraded goes on. */
  static boolean hasEnded(JobRecord job) {
    return !job.state().isActive() && !(job.state() == JobState.STOPPED && job.upgrade() != null);
  }

  private void answered(LogReader.Result result, boolean findsEnd) {
    if (job.mode().paced()
        && job.originMs() == JobRecord.NO_ORIGIN
        && result instanceof LogReader.Batches) {
      // The origin was stored before any batch, so the record has it by now.
      meta.recent(
          MetastorePaths.job(job.spec().name()),
          found -> {
            jobRead(found);
            take(result, findsEnd);
          });
    } else {
      take(result, findsEnd);
    }
  }

  private void take(LogReader.Result result, boolean findsEnd) {
    busy = false;
    if (result instanceof LogReader.Batches batches) {
      take(batches.head(), batches.manifests(), findsEnd);
    } else if (result instanceof LogReader.NotYet notYet) {
      take(notYet.head(), List.of(), findsEnd);
    } else if (result instanceof LogReader.Trimmed trimmed) {
      end(overtaken(trimmed.head()));
    } else {
      end(NotFoundException.deleted(job.spec().name()));
    }
    maybeRead();
  }

  private void take(Head head, List<Manifest> manifests, boolean findsEnd) {
    if (findsEnd || head.ended()) {
      foundEnd = true;
      last = Math.min(last, head.committed());
    }

    if (next == UNKNOWN && head.shownCommitted(job.mode()) >= reading.fromBatch()) {
      zero = head.shownZero(job.mode());
      next = reading.fromBatch() == 0 ? 0 : zero + reading.fromBatch();
      last = Math.min(last, zero + Math.min(reading.throughBatch(), Long.MAX_VALUE - zero));
    }
    List<ReadItem> items = new ArrayList<>();
    for (Manifest manifest : manifests) {
      if (next <= last) {
        add(manifest, items);
      }
    }
    stale |= next != UNKNOWN && next <= head.committed();
    hadAll = next == head.committed() + 1;
    if (headWatch != null && reading.rows() && isNextOf(head)) {
      headWatch.expectRows(shardSeats);
    }
    if (!items.isEmpty() && !ended) {
      wanted = false;
      out.accept(items);
    }
    if (next == UNKNOWN ? foundEnd : next > last) {
      end(failure);
    }
  }

  private boolean isNextOf(Head head) {
    return next == UNKNOWN
        ? head.shownCommitted(job.mode()) + 1 == reading.fromBatch()
        : next == head.committed() + 1;
  }

  private void add(Manifest manifest, List<ReadItem> items) {
    long first = Math.max(next, zero);
    long through = Math.min(manifest.lastBatch(), last);
    next = through + 1;
    digest += manifest.digest();
    rejects += manifest.totals().rejects();
    if (reading.rows()) {
      List<BlockRef> blocks = manifest.blocksToRead();
      List<BlockRef> own = new ArrayList<>();
      for (int i = reading.shard(); i < blocks.size(); i += reading.shards()) {
        own.add(blocks.get(i));
      }
      own.forEach(block -> pieces.add(new ReadItem.Stored(block, manifest.batch())));
      if (!blocks.isEmpty()) {
        shardSeats.had(own);
      }
      if (manifest.rows().length > 0 && reading.shard() == 0) {
        pieces.add(new ReadItem.Rows(manifest.rows(), null));
      }
    }
    if (through < zero) {
      return;
    }
    boolean scheduled = job.mode().onSchedule();
    Batch batch =
        new Batch(
            first - zero,
            manifest.totals().records(),
            rejects,
            manifest.totals().lateForWindows(),
            digest,
            scheduled ? job.closesAtMs(first) : manifest.closedAtMs(),
            manifest.committedAtMs(),
            manifest.holdup());
    long stepMs = scheduled ? job.spec().settings().intervalMs() : 0;
    long piecesBytes = pieces.stream().mapToLong(ReadItem::weightBytes).sum();
    long nowNanos = scope.world().loop().nanos();
    items.add(
        new ReadItem.Start(
            batch, through - first + 1, stepMs, pieces.size(), piecesBytes, nowNanos));
    items.addAll(pieces);
    pieces.clear();
    digest = 0;
    rejects = 0;
  }

  private void end(@Nullable TaktException cause) {
    if (!ended) {
      ended = true;
      close();
      out.accept(List.of(new ReadItem.End(cause)));
    }
  }
}
