package takt.engine.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.SinkContext;
import takt.base.Disk;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.runtime.OutputSchema;
import takt.runtime.RowSplitter;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/** A job's open logs on one worker, and the threads that encode and compress for them. */
final class OpenLogs {
  private static final Logger LOG = LoggerFactory.getLogger(OpenLogs.class);

  /** A thread that encodes or sends, with its own cursors. */
  final class Bench {
    private final Strand strand;
    private final List<RowCursor> cursors;

    private Bench(Strand strand) {
      this.strand = strand;
      cursors =
          publisherContext.route().outputs().stream().map(publisherContext.cursors()).toList();
    }

    /** Runs a task here. What a sink's code throws must not stop the worker. */
    <T> void run(Scope scope, Callable<T> task, Consumer<T> done, Consumer<Throwable> failed) {
      OpenLogs.run(strand, scope, task, done, failed);
    }

    /**
     * Counts all rows of a piece, and collects those of the logs that {@code isOwn} accepts. This
     * and the methods below are only for the bench's thread.
     */
    RowPile sift(
        long batch, Logs.@Nullable Spread spread, byte[] piece, IntPredicate isOwn, RowPile pile)
        throws IOException {
      for (int output = 0; spread != null && output < cursors.size(); output++) {
        RowCursor row = cursors.get(output).open(piece);
        while (row.next()) {
          int log = logOf(output, row, spread);
          pile.counts[log]++;
          if (isOwn.test(log)) {
            collect(batch, log, output, row, pile);
          }
        }
      }
      return pile;
    }

    /** Collects a section's rows, of which there must be as many as its gatherer has counted. */
    RowPile take(long batch, Stage.Section section, long count, RowPile pile) throws IOException {
      long found = 0;
      for (int output = 0; output < cursors.size(); output++) {
        RowCursor row = cursors.get(output).open(section.rows());
        for (; row.next(); found++) {
          collect(batch, section.log(), output, row, pile);
        }
      }
      if (found != count) {
        throw new IllegalStateException("a section has " + found + " rows, and not " + count);
      }
      return pile;
    }

    /** Gives {@link Split#NONE} if the sections would take too much memory. */
    Split split(Logs.Spread spread, List<byte[]> blocks) {
      long[] counts = new long[logCount];
      RowSplitter splitter = new RowSplitter(logCount);
      for (int output = 0; output < cursors.size(); output++) {
        for (byte[] block : blocks) {
          RowCursor row = cursors.get(output).open(block);
          while (row.next()) {
            int log = logOf(output, row, spread);
            counts[log]++;
            splitter.add(log, row.row);
            if (splitter.sizeBytes() > mostSplitBytes()) {
              return Split.NONE;
            }
          }
        }
      }
      List<Stage.Section> sections = new ArrayList<>();
      splitter.finish().forEach((log, rows) -> sections.add(new Stage.Section(log, rows)));
      return new Split(counts, sections, splitter.sizeBytes() + (long) Long.BYTES * logCount);
    }

    private int logOf(int output, RowCursor row, Logs.Spread spread) {
      Places places = row.row.places();
      long hash =
          places != null
              ? RowOrder.hash(showsOrigin.get(output), places, row.row)
              : RowOrder.byContent(0, shapes.get(output), row).hash();
      return logs.logOf(output, row, spread, hash);
    }

    private void collect(long batch, int log, int output, RowCursor row, RowPile pile)
        throws IOException {
      Places places = row.row.places();
      RowOrder rank =
          places != null
              ? RowOrder.byPlace(log, output, places, row.row.index())
              : RowOrder.byContent(log, shapes.get(output), row);
      if (pile.mayTake(rank)) {
        pile.add(rank, logs.encode(batch, output, row));
      }
    }
  }

  /** The rows of some blocks by log, and how many each of the sink's logs has. */
  record Split(long[] counts, List<Stage.Section> sections, long sizeBytes) {
    static final Split NONE = new Split(new long[0], List.of(), 0);
  }

  final SinkRoute route;
  final Logs logs;
  final int logCount;

  /** The most owners. Each has a log, so that others know their part without opening the sink. */
  final int width;

  final Spills spills;
  final long memoryBytes;

  /** Compresses and sends, so that a write never waits behind the encoding of later batches. */
  final Bench sender;

  private final Opened opened;
  private final JobRecord job;
  private final PublisherContext publisherContext;
  private final List<SinkContext.Output> shapes;
  private final List<Boolean> showsOrigin;
  private final List<Bench> benches = new ArrayList<>();
  private int turn;

  /** A sink's logs, and what the loop needs to know of them. */
  record Opened(Logs logs, int width, String plan) {
    static Opened of(LogSink sink, String plan) throws IOException {
      Logs logs = sink.open(plan);
      return new Opened(logs, logs.width(), plan);
    }

    void close() {
      try {
        logs.close();
      } catch (Throwable e) {
        LOG.warn("Closing a sink's logs failed", e);
      }
    }
  }

  OpenLogs(
      World world,
      JobRecord job,
      PublisherContext publisherContext,
      Opened opened,
      int logCount,
      Disk disk) {
    this.opened = opened;
    width = Math.max(1, Math.min(opened.width(), logCount - 1));
    spills = new Spills(disk, world.random().nextLong());
    this.job = job;
    this.publisherContext = publisherContext;
    route = publisherContext.route();
    logs = opened.logs();
    shapes = publisherContext.route().outputs().stream().map(OutputSchema::forSink).toList();
    showsOrigin = shapes.stream().map(SinkContext.Output::hasOrigin).toList();
    this.logCount = logCount;
    memoryBytes = publisherContext.memoryBytes();
    sender = new Bench(world.strand("send-" + job.spec().name()));
    for (int i = 0; i < publisherContext.threads(); i++) {
      benches.add(new Bench(world.strand("encode-" + job.spec().name() + "-" + i)));
    }
  }

  /** Runs a task of a sink's on a strand, and passes its result or failure to the loop. */
  static <T> void run(
      Strand strand, Scope scope, Callable<T> task, Consumer<T> done, Consumer<Throwable> failed) {
    strand.execute(
        () -> {
          try {
            if (scope.isOpen()) {
              T result = task.call();
              scope.execute(() -> done.accept(result));
            }
          } catch (Throwable e) {
            scope.execute(() -> failed.accept(e));
          }
        });
  }

  /** Asks the logs on the sender's thread, and passes their answer or failure to the loop. */
  <T> void ask(
      Scope scope,
      Callable<CompletableFuture<T>> question,
      Consumer<T> answered,
      Consumer<Throwable> failed) {
    sender.run(
        scope,
        () -> {
          await(scope, question.call(), answered, failed);
          return true;
        },
        asked -> {},
        failed);
  }

  /** Passes an answer of the logs, or its failure, to the loop. For any thread. */
  static <T> void await(
      Scope scope, CompletableFuture<T> answer, Consumer<T> answered, Consumer<Throwable> failed) {
    var unused =
        answer.whenComplete(
            (result, failure) ->
                scope.execute(
                    () -> {
                      if (failure != null) {
                        Throwable cause = failure.getCause();
                        boolean wraps = failure instanceof CompletionException;
                        failed.accept(wraps && cause != null ? cause : failure);
                      } else if (result == null) {
                        failed.accept(new NullPointerException("the sink has answered null"));
                      } else {
                        answered.accept(result);
                      }
                    }));
  }

  /** The stage as the worker of a position sees it. */
  Stage stageAmong(List<String> workers, int position) {
    int shares = Math.min(width, workers.size());
    String terms = opened.plan() + route.outputs() + shares;
    return new Stage(
        route.idOf(job.id()),
        RowFormat.hash(terms.getBytes(UTF_8)),
        workers,
        new PublisherSlot(position, shares, logCount));
  }

  long mostSplitBytes() {
    return Math.min(PublishTuning.MOST_SPLIT_BYTES, memoryBytes);
  }

  /** Up to this many different threads, taken in turn. */
  List<Bench> benches(long wanted) {
    List<Bench> taken = new ArrayList<>();
    while (taken.size() < Math.min(wanted, benches.size())) {
      turn = (turn + 1) % benches.size();
      taken.add(benches.get(turn));
    }
    return taken;
  }

  /**
   * Calls back, on any thread, once all threads have done their last task and the logs are closed.
   */
  void close(Runnable done) {
    List<Bench> all = new ArrayList<>(benches);
    all.add(sender);
    AtomicInteger left = new AtomicInteger(all.size());
    for (Bench bench : all) {
      bench.strand.execute(
          () -> {
            if (left.decrementAndGet() == 0) {
              opened.close();
              done.run();
              spills.sweep();
            }
          });
      bench.strand.close();
    }
  }

  /** Not for the loop. */
  List<SizedChunk> pack(int log, List<Logs.Entry> entries) {
    List<SizedChunk> chunks = logs.pack(log, entries).stream().map(SizedChunk::of).toList();
    if (chunks.stream().mapToLong(SizedChunk::count).sum() != entries.size()) {
      throw new IllegalStateException("the sink has packed other entries than it was given");
    }
    return chunks;
  }

  /** Frees the disk of sorted rows that nobody wants any more. */
  void sweepSpills() {
    if (spills.isInUse()) {
      benches.get(0).strand.execute(spills::sweep);
    }
  }

  /**
   * Which logs a batch's rows are spread over. Iterations come fast and have few rows, so theirs
   * all go to one. A width is a power of two, so that it seldom changes and can be guessed before
   * the commit.
   */
  Logs.Spread usualSpread(long batch, long records) {
    if (job.mode().iterates()) {
      return new Logs.Spread(0, 1);
    }
    long batchesATurn = Math.max(1, PublishTuning.TURN_MS / job.spec().settings().intervalMs());
    long width = 2 * Long.highestOneBit(records / PublishTuning.RECORDS_A_LOG);
    return new Logs.Spread(batch / batchesATurn, Math.max(1, Math.min(width, logCount)));
  }
}
