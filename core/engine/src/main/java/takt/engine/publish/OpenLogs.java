package takt.engine.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.GatedLogs;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.RestorableLogs;
import takt.api.migrations.Rule;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.Archiving;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.runtime.rows.RowFormat;

/** A job's open logs on one worker, and the threads that encode and compress for them. */
final class OpenLogs {
  private static final Logger LOG = LoggerFactory.getLogger(OpenLogs.class);

  final SinkRoute route;
  final Logs logs;
  final int logCount;

  /** The most owners. Each has a log, so that others know their part without opening the sink. */
  final int width;

  /** See {@link Logs#ordersAcrossLogs}. */
  final boolean ordersAcrossLogs;

  final long memoryBytes;
  final PageFiles pageFiles;

  /** Compresses and sends, so that a write never waits behind the encoding of later batches. */
  final SinkThread sender;

  private final Opened opened;
  private final JobRecord job;

  private final List<SinkThread> threads = new ArrayList<>();

  /** The answers that the logs owe, and who waits for each. For any thread. */
  private final Map<Object, Scope> awaited = Collections.synchronizedMap(new LinkedHashMap<>());

  private int turn;

  /** A sink's logs, and what the loop needs to know of them. */
  record Opened(Logs logs, int width, boolean ordersAcrossLogs, String plan) {
    static Opened of(LogSink sink, String plan, @Nullable Archiving archiving) throws IOException {
      Logs logs = sink.open(plan);
      if (archiving != null && logs instanceof RestorableLogs heritable) {
        heritable.writeAs(archiving.generation());
      }
      return new Opened(logs, logs.width(), logs.ordersAcrossLogs(), plan);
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
      World world, JobRecord job, PublisherContext publisherContext, Opened opened, int logCount) {
    this.opened = opened;
    width = Math.max(1, Math.min(opened.width(), logCount - 1));
    ordersAcrossLogs = opened.ordersAcrossLogs();
    this.job = job;

    route = publisherContext.route();
    logs = opened.logs();
    this.logCount = logCount;
    memoryBytes = publisherContext.memoryBytes();
    pageFiles = new PageFiles(world);
    sender = new SinkThread(world.strand("send-" + job.spec().name()), this, publisherContext);
    for (int i = 0; i < publisherContext.threads(); i++) {
      threads.add(
          new SinkThread(
              world.strand("encode-" + job.spec().name() + "-" + i), this, publisherContext));
    }
  }

  /**
   * Null unless rows may be held. A job has semantics V6 only once no node of 0.5.0 publishes it,
   * which would take held rows for lost.
   */
  @Nullable GatedLogs gated() {
    return ordersAcrossLogs
            && Rule.SINKS_MAY_BE_GATED.holdsIn(job.spec().code().semantics())
            && logs instanceof GatedLogs gated
            && gated.gate() != GatedLogs.Gate.ABSENT
        ? gated
        : null;
  }

  ReleaseRule rule(boolean mayHold) {
    GatedLogs gated = gated();
    if (mayHold && gated != null && gated.gate() == GatedLogs.Gate.PRESENT) {
      return ReleaseRule.GATE;
    }
    return ordersAcrossLogs ? ReleaseRule.IN_TURN : ReleaseRule.BY_LOG;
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
  <T> void await(
      Scope scope, CompletableFuture<T> answer, Consumer<T> answered, Consumer<Throwable> failed) {
    Object call = new Object();
    awaited.put(call, scope);
    var unusedToo = answer.whenComplete((result, failure) -> awaited.remove(call));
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
  GatherPlan stageAmong(List<String> workers, int position) {
    int firstOwner = width > 1 && workers.size() > width ? 1 : 0;
    int shares = Math.min(width, workers.size()) + firstOwner;
    String terms =
        opened.plan()
            + route.outputs()
            + shares
            + (job.sinkRules() == 0 ? "" : "/" + job.sinkRules());
    return new GatherPlan(
        route.idOf(job.id()),
        RowFormat.hash(terms.getBytes(UTF_8)),
        workers,
        List.of(),
        new PublisherSlot(position, shares, firstOwner, logCount));
  }

  long mostSplitBytes() {
    return Math.max(
        PublishTuning.LEAST_SPLIT_BYTES, Math.min(PublishTuning.MOST_SPLIT_BYTES, memoryBytes));
  }

  /** How many share the work on these bytes of blocks. Those of several instalments get one. */
  int threadsToSplit(long sizeBytes) {
    long parts = sizeBytes * PublishTuning.PARTS_OF_A_SPLIT / mostSplitBytes();
    return sizeBytes > mostSplitBytes() / 2
        ? 1
        : (int) Math.max(1, Math.min(parts, threads.size()));
  }

  /** One object for each answer that the logs owe, and that is still wanted. */
  List<Object> awaited() {
    awaited.values().removeIf(scope -> !scope.isOpen());
    return List.of(awaited.keySet().toArray());
  }

  List<Strand> strands() {
    return Stream.concat(threads.stream(), Stream.of(sender)).map(each -> each.strand).toList();
  }

  /**
   * Closes the logs without waiting for their calls, which that may free. Not so if they are the
   * sink.
   */
  void abandon(World world) {
    pageFiles.close();
    strands().forEach(Strand::close);
    if (!(logs instanceof LogSink)) {
      Strand once = world.strand("close-" + job.spec().name());
      once.execute(opened::close);
      once.close();
    }
  }

  SinkThread nextThread() {
    turn = (turn + 1) % threads.size();
    return threads.get(turn);
  }

  /**
   * Calls back, on any thread, once all threads have done their last task and the logs are closed.
   */
  void close(Runnable done) {
    pageFiles.close();
    List<SinkThread> all = new ArrayList<>(threads);
    all.add(sender);
    AtomicInteger left = new AtomicInteger(all.size());
    for (SinkThread thread : all) {
      thread.strand.execute(
          () -> {
            if (left.decrementAndGet() == 0) {
              opened.close();
              done.run();
            }
          });
      thread.strand.close();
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
